package devcluster

import "net/netip"

// The ports of a node that has a Host.
const (
	hostPort     = 7460
	hostHTTPPort = 7461
)

// Host is a network namespace in which one node runs, instead of on this machine's loopback address.
type Host interface {
	GetAddress() netip.Addr
	// EnterNamespace moves the calling thread to the host.
	EnterNamespace() error
	Close() error
}

// assignHost moves m, which has not started, to host.
func (m *member) assignHost(host Host) {
	m.host = host
	m.Address = netip.AddrPortFrom(host.GetAddress(), hostPort).String()
	m.HTTPAddress = netip.AddrPortFrom(host.GetAddress(), hostHTTPPort).String()
}
