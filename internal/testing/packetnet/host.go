package packetnet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"github.com/dosmark/tidemark/internal/platform/timeslice"
)

// DeviceName is the name of each host's network device.
const DeviceName = "eth0"

// Host is the network namespace of one emulated machine.
type Host struct {
	address   netip.Addr
	namespace netns.NsHandle

	mutex    sync.Mutex
	isClosed bool
	// device is the router's end of the veth pair, and regionRule sends its packets to the region's paths.
	device         netlink.Link
	regionRule     *netlink.Rule
	partitionRules []*netlink.Rule
}

// AddHost creates a host in region, with an address that no earlier host had.
func (n *Network) AddHost(region string) (*Host, error) {
	regionIndex := slices.Index(n.regions, region)
	if regionIndex < 0 {
		return nil, fmt.Errorf("unknown region %q, expected one of %v", region, n.regions)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.lastHostID++
	deviceName := fmt.Sprint("host", n.lastHostID)
	host := &Host{
		address:    getHostAddress(firstRegionID+regionIndex, n.lastHostID),
		regionRule: newLookupRule(priorityRegion, deviceName, firstRegionID+regionIndex),
	}
	err := runOnTemporaryThread(func() (err error) {
		host.namespace, err = netns.New()
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("create a network namespace: %w", err)
	}
	veth := netlink.NewVeth(netlink.NewLinkAttrs())
	veth.Name, veth.MTU, veth.PeerName, veth.PeerNamespace = deviceName, mtu, DeviceName, netlink.NsFd(host.namespace)
	host.device, n.hosts = veth, append(n.hosts, host)
	if err := netlink.LinkAdd(veth); err != nil {
		return nil, fmt.Errorf("create the veth device %s: %w", deviceName, err)
	}
	return host, errors.Join(
		netlink.LinkSetUp(veth),
		netlink.RouteAdd(&netlink.Route{LinkIndex: veth.Index, Dst: newSubnet(host.address, 32), Src: RouterAddress.AsSlice()}),
		netlink.RuleAdd(host.regionRule),
		host.RunInNamespace(func() error { return host.configureDevices(n.options.CongestionControl) }))
}

func (h *Host) configureDevices(congestionControl string) error {
	loopback, loopbackError := netlink.LinkByName("lo")
	device, deviceError := netlink.LinkByName(DeviceName)
	if err := errors.Join(loopbackError, deviceError); err != nil {
		return err
	}
	err := errors.Join(netlink.LinkSetUp(loopback), netlink.LinkSetUp(device), netlink.AddrAdd(device, &netlink.Addr{IPNet: newSubnet(h.address, 32)}))
	if err != nil {
		return err
	}
	// The sysctl of a namespace accepts only the algorithms that the machine allows to unprivileged
	// sockets, and a route accepts any. The route's replaces one that a socket selects before it connects.
	route := &netlink.Route{LinkIndex: device.Attrs().Index, Gw: RouterAddress.AsSlice(), Flags: int(netlink.FLAG_ONLINK), Congctl: congestionControl}
	if err := netlink.RouteAdd(route); err != nil {
		return fmt.Errorf("add a default route with the congestion control %q: %w", congestionControl, err)
	}
	return nil
}

// runOnTemporaryThread calls run on a thread that ends afterwards, so run may change its namespaces.
func runOnTemporaryThread(run func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		result <- run()
	}()
	return <-result
}

// GetAddress returns the host's IP address.
func (h *Host) GetAddress() netip.Addr { return h.address }

// EnterNamespace moves the calling thread to the host. The caller has locked that thread, and never unlocks it.
func (h *Host) EnterNamespace() error {
	timeslice.ResetSlice() // A program on the host must not inherit that of IsolateProcess.
	return netns.Set(h.namespace)
}

// RunInNamespace calls run on the host. The sockets that its goroutine opens stay there.
func (h *Host) RunInNamespace(run func() error) error {
	return runOnTemporaryThread(func() error {
		if err := h.EnterNamespace(); err != nil {
			return err
		}
		return run()
	})
}

// DialContext connects from the host to an IP address and port.
func (h *Host) DialContext(ctx context.Context, network, address string) (connection net.Conn, err error) {
	err = h.RunInNamespace(func() (err error) {
		connection, err = new(net.Dialer).DialContext(ctx, network, address)
		return err
	})
	return connection, err
}

// SetBlocked drops what the host sends to other hosts, what they send to it, or both. This process still reaches it.
func (h *Host) SetBlocked(outbound, inbound bool) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	err := h.deletePartitionRules()
	addRule := func(source, destination *net.IPNet) {
		rule := netlink.NewRule()
		rule.Priority, rule.Type, rule.Src, rule.Dst = priorityPartition, unix.RTN_BLACKHOLE, source, destination
		h.partitionRules = append(h.partitionRules, rule)
		err = errors.Join(err, netlink.RuleAdd(rule))
	}
	if outbound {
		addRule(newSubnet(h.address, 32), nil)
	}
	if inbound {
		addRule(nil, newSubnet(h.address, 32))
	}
	return err
}

func (h *Host) deletePartitionRules() (err error) {
	for _, rule := range h.partitionRules {
		err = errors.Join(err, netlink.RuleDel(rule))
	}
	h.partitionRules = nil
	return err
}

// Close disconnects the host. Later calls do nothing.
func (h *Host) Close() error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isClosed {
		return nil
	}
	h.isClosed = true
	return errors.Join(netlink.LinkDel(h.device), netlink.RuleDel(h.regionRule), h.deletePartitionRules(), h.namespace.Close())
}
