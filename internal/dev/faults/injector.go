package faults

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/dev/netfault"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/voter/wal"
)

// DefaultDiskDelay is added to every write and sync of a slow disk.
const DefaultDiskDelay = 100 * time.Millisecond

// Injector applies a plan to one node. It is that node's dialer and clock, the
// source of its file system, and the handler of ControlPath.
type Injector struct {
	clock.System
	planPath  string
	self      Peer
	isVoter   bool
	fs        *faultfs.FS
	clockSkew atomic.Int64

	mutex sync.Mutex
	plan  Plan
	links map[Peer]*netfault.Link
}

// NewInjector applies the plan file at planPath to the node self.
func NewInjector(planPath string, self Peer, isVoter bool) (*Injector, error) {
	i := &Injector{planPath: planPath, self: self, isVoter: isVoter, fs: faultfs.NewOS(rand.Uint64()), links: map[Peer]*netfault.Link{}}
	return i, i.executeCommand(CommandReload)
}

// GetFS returns the file system that the node must use.
func (i *Injector) GetFS() vfs.FS { return i.fs }

// GetWallTime implements clock.Clock. As on a real machine, a step of the clock leaves GetElapsed alone.
func (i *Injector) GetWallTime() time.Time {
	return i.System.GetWallTime().Add(time.Duration(i.clockSkew.Load()))
}

// DialContext implements transport.Dialer.
func (i *Injector) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	link, err := i.findLink(address)
	if err != nil {
		return nil, err
	}
	if link == nil {
		// gRPC sets its socket options only on a connection without a wrapper.
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	return link.DialContext(ctx, network, address)
}

// WrapPacketConn applies the links of DialContext to the datagrams of socket. A socket on a
// node's own address stays as it is, because the node at the other end applies both directions.
func (i *Injector) WrapPacketConn(socket net.PacketConn) net.PacketConn {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if _, isListener := i.plan.Peers[socket.LocalAddr().String()]; isListener || len(i.plan.Peers) == 0 {
		return socket
	}
	return netfault.WrapPacketConn(socket, func(address net.Addr) *netfault.Link {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		return i.links[i.plan.Peers[address.String()]]
	})
}

// findLink returns nil for an address that the plan does not list.
func (i *Injector) findLink(address string) (*netfault.Link, error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	peer, isKnown := i.plan.Peers[address]
	if !isKnown {
		// The peer may have joined since the plan was last read.
		if err := i.reloadPlan(); err != nil {
			return nil, err
		}
		if peer, isKnown = i.plan.Peers[address]; !isKnown {
			return nil, nil
		}
	}
	if i.links[peer] == nil {
		i.links[peer] = netfault.NewLink(i.plan.Topology.GetDelay(i.self.Region, peer.Region))
		i.configureLink(peer)
	}
	return i.links[peer], nil
}

func (i *Injector) reloadPlan() error {
	plan, err := loadPlan(i.planPath)
	if err != nil {
		return err
	}
	i.plan = plan
	for peer := range i.links {
		i.configureLink(peer)
	}
	faults := plan.Nodes[i.self.Name]
	i.clockSkew.Store(int64(faults.ClockSkew))
	i.fs.SetFull(faults.DiskFull)
	var diskDelay time.Duration
	if faults.DiskSlow {
		diskDelay = cmp.Or(faults.DiskDelay, DefaultDiskDelay)
	}
	i.fs.SetDelay(diskDelay)
	return nil
}

func (i *Injector) configureLink(peer Peer) {
	i.links[peer].SetBlocked(i.plan.isBlocked(i.self, peer), i.plan.isBlocked(peer, i.self))
	i.links[peer].SetConditions(i.plan.getConditions(i.self, peer))
}

// ServeHTTP executes the Command that the path names.
func (i *Injector) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.Method != http.MethodPut {
		http.Error(writer, "fault commands use PUT", http.StatusMethodNotAllowed)
	} else if err := i.executeCommand(Command(strings.TrimPrefix(request.URL.Path, ControlPath))); err != nil {
		http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
	}
}

func (i *Injector) executeCommand(command Command) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	switch command {
	case CommandReload:
		return i.reloadPlan()
	case CommandHeal:
		i.fs.Heal()
		return i.reloadPlan()
	case CommandFailSync:
		// A replica syncs in the background, so any of its syncs qualifies.
		var filter faultfs.WriteFilter
		if i.isVoter {
			filter = func(_ string, data []byte) bool { return wal.HasDataChange(data) }
		}
		// The hardest case for P2: recovery finds the refused write intact on the device.
		i.fs.FailNextSync(faultfs.OutcomePersist, filter)
		return nil
	case CommandCutPower:
		return i.fs.CutPower(faultfs.OutcomeVanish)
	}
	return fmt.Errorf("unknown fault command %q", command)
}
