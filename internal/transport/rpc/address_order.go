package rpc

import (
	"net"
	"slices"
	"sync"
)

// addressOrder tries last the IP addresses of a host that have failed most recently. The zero value keeps the resolver's order.
type addressOrder struct {
	mutex sync.Mutex
	// histories has only the host:port addresses with several IP addresses.
	histories map[string]*dialHistory
}

type dialHistory struct {
	ipCount int
	// failedIPs is in the order of the latest failures.
	failedIPs []string
	// acceptedIP accepted the latest dial as its first choice. It is empty if that dial has changed the order already.
	acceptedIP string
}

// sortIPs returns the IP addresses of address in the order in which to dial them.
func (o *addressOrder) sortIPs(address string, ipAddresses []net.IPAddr) (ips []string) {
	for _, ipAddress := range ipAddresses {
		ips = append(ips, ipAddress.String())
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(ips) == 1 {
		delete(o.histories, address)
		return ips
	}
	if o.histories == nil || len(o.histories) >= maxCachedHosts {
		o.histories = map[string]*dialHistory{}
	}
	if o.histories[address] == nil {
		o.histories[address] = &dialHistory{}
	}
	history := o.histories[address]
	history.ipCount = len(ips)
	history.failedIPs = slices.DeleteFunc(history.failedIPs, func(ip string) bool { return !slices.Contains(ips, ip) })
	slices.SortStableFunc(ips, func(a, b string) int { return slices.Index(history.failedIPs, a) - slices.Index(history.failedIPs, b) })
	return ips
}

// recordDial records a dial of ips whose result was the one at acceptedIndex, or none if that is negative.
func (o *addressOrder) recordDial(address string, ips []string, acceptedIndex int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	history := o.histories[address]
	if history == nil {
		return
	}
	history.acceptedIP = ""
	if acceptedIndex == 0 {
		history.acceptedIP = ips[0]
		return
	}
	for _, ip := range ips[:max(acceptedIndex, 1)] {
		history.addFailure(ip)
	}
}

// demoteAcceptedIP reports whether address has several IP addresses.
func (o *addressOrder) demoteAcceptedIP(address string) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	history := o.histories[address]
	if history != nil && history.acceptedIP != "" {
		history.addFailure(history.acceptedIP)
		history.acceptedIP = ""
	}
	return history != nil
}

func (o *addressOrder) countIPs(address string) int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if history := o.histories[address]; history != nil {
		return history.ipCount
	}
	return 1
}

func (h *dialHistory) addFailure(ip string) {
	h.failedIPs = append(slices.DeleteFunc(h.failedIPs, func(other string) bool { return other == ip }), ip)
}
