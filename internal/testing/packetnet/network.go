// Package packetnet emulates the network between regions at the level of IP packets, so that
// unmodified programs run on the kernel's own TCP and UDP, at an MTU of 1,500.
//
// Each host is a network namespace with one veth device. The namespace of this process is the
// router between them. It forwards directly inside a region, and otherwise through one TUN device
// for each ordered pair of regions, whose packets a child process captures, delays, drops and writes back:
//
//	host ── veth ── router ── TUN ── netfault.Path ── TUN ── router ── veth ── host
//
// This process itself reaches every host without delay or loss. See journal/packet-network.md.
package packetnet

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/vishvananda/netlink"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/dosmark/tidemark/internal/dev/netfault"
	"github.com/dosmark/tidemark/internal/dev/topology"
)

const mtu = 1500

// The priorities of the router's policy rules. A packet for the router itself matches before all of them.
const (
	priorityFromRouter = 10 + iota
	priorityPartition
	priorityRegion
)

// firstRegionID is the second address byte, and the routing table, of the region with index 0.
const firstRegionID = 100

// RouterAddress is the address at which hosts reach this process.
var RouterAddress = netip.MustParseAddr("10.99.0.1")

// Options describes the paths between regions.
type Options struct {
	// Conditions apply to each direction of each path.
	netfault.Conditions
	// BlocksUDP drops all UDP between regions, as a firewall would.
	BlocksUDP bool `json:"blocks_udp,omitempty"`
	// CongestionControl is the TCP algorithm with which the hosts' connections start, such as cubic or bbr.
	CongestionControl string `json:"congestion_control"`
}

// DefaultCongestionControl is the default of most Linux distributions.
const DefaultCongestionControl = "cubic"

// String lists the options that differ from a clean path with DefaultCongestionControl.
func (o Options) String() string {
	var parts []string
	for name, value := range map[string]float64{
		"loss": o.LossPercent, "loss-burst": o.MeanBurstLength, "reorder": o.ReorderPercent, "duplicate": o.DuplicatePercent, "bandwidth": o.BandwidthMbit,
	} {
		if value != 0 {
			parts = append(parts, fmt.Sprintf("%s=%g", name, value))
		}
	}
	slices.Sort(parts)
	if o.BlocksUDP {
		parts = append(parts, "block-udp")
	}
	if o.CongestionControl != DefaultCongestionControl {
		parts = append(parts, o.CongestionControl)
	}
	return strings.Join(parts, ",")
}

// Network is a running emulation. A process has at most one at a time.
type Network struct {
	// Paths holds one path for each ordered pair of regions.
	Paths []*Path

	regions []string
	options Options
	process *pathProcess

	mutex      sync.Mutex
	hosts      []*Host
	lastHostID uint16
}

// New starts a network without hosts. The process must have called IsolateProcess.
func New(layout topology.Topology, options Options, seed uint64) (*Network, error) {
	if err := errors.Join(options.Validate(), configureRouter()); err != nil {
		return nil, err
	}
	process, err := startPathProcess()
	if err != nil {
		return nil, err
	}
	n := &Network{regions: layout.Regions, options: options, process: process}
	var starts errgroup.Group
	for sourceIndex, source := range n.regions {
		for targetIndex, target := range n.regions {
			if source == target {
				continue
			}
			path, settings := &Path{Source: source, Target: target, process: process}, PathSettings{
				SourceRegionID: firstRegionID + sourceIndex, TargetRegionID: firstRegionID + targetIndex,
				Delay: layout.GetDelay(source, target), Seed: seed + uint64(len(n.Paths)), Options: options,
			}
			n.Paths = append(n.Paths, path)
			starts.Go(func() error { return path.callService("StartPath", settings, &path.index) })
		}
	}
	if err := starts.Wait(); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

var configureRouter = sync.OnceValue(func() error {
	if !isIsolated() {
		return errors.New("the emulated network needs a call of IsolateProcess")
	}
	loopback, err := netlink.LinkByName("lo")
	if err != nil {
		return err
	}
	// Packets return through another TUN device than the one that leads to their source.
	for name, value := range map[string]string{"ip_forward": "1", "conf/all/rp_filter": "0", "conf/default/rp_filter": "0"} {
		err = errors.Join(err, os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0))
	}
	return errors.Join(err,
		netlink.LinkSetUp(loopback),
		netlink.AddrAdd(loopback, &netlink.Addr{IPNet: newSubnet(RouterAddress, 32)}),
		netlink.RuleAdd(newLookupRule(priorityFromRouter, "lo", unix.RT_TABLE_MAIN)),
		// A machine that is gone answers nothing.
		netlink.RouteAdd(&netlink.Route{Dst: newSubnet(RouterAddress, 8), Type: unix.RTN_BLACKHOLE}))
})

func newLookupRule(priority int, inputDevice string, table int) *netlink.Rule {
	rule := netlink.NewRule()
	rule.Priority, rule.IifName, rule.Table = priority, inputDevice, table
	return rule
}

func newSubnet(address netip.Addr, bitCount int) *net.IPNet {
	mask := net.CIDRMask(bitCount, address.BitLen())
	return &net.IPNet{IP: net.IP(address.AsSlice()).Mask(mask), Mask: mask}
}

func getHostAddress(regionID int, hostID uint16) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(regionID), byte(hostID >> 8), byte(hostID)})
}

// GetPath returns the path from source to target, which must be different regions of the topology.
func (n *Network) GetPath(source, target string) *Path {
	return n.Paths[slices.IndexFunc(n.Paths, func(path *Path) bool { return path.Source == source && path.Target == target })]
}

// GetProcessID returns that of the process that forwards the packets between regions.
func (n *Network) GetProcessID() int { return n.process.command.Process.Pid }

// Close deletes all hosts and paths.
func (n *Network) Close() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	// The kernel takes tens of milliseconds to delete a device, and deletes many as fast as one.
	var deletions errgroup.Group
	for _, host := range n.hosts {
		deletions.Go(host.Close)
	}
	deletions.Go(n.process.stopProcess)
	return deletions.Wait()
}
