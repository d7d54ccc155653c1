package packetnet

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/vishvananda/netlink"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/dosmark/tidemark/internal/dev/netfault"
)

const (
	tunnelDevicePath = "/dev/net/tun"
	// tunnelQueueLength packets wait in the kernel for the thread. That is more than any TCP window holds.
	tunnelQueueLength = 30_000
	// maxBatchLength bounds the packets that are read, or written, before the other direction has a turn.
	maxBatchLength = 64
	// maxWaitTime bounds the time for which an idle thread does not notice stopForwarding.
	maxWaitTime = 50 * time.Millisecond
	maxLateness = time.Minute
)

// Path carries the packets from the hosts of one region to those of another.
type Path struct {
	Source, Target string

	tunnel     *netlink.Tuntap
	isStopped  atomic.Bool
	forwarding errgroup.Group

	mutex    sync.Mutex
	model    *netfault.Path
	lateness *hdrhistogram.Histogram
	// reportedDropCount is the device's count of dropped packets at the last TakeStatistics.
	reportedDropCount uint64
	// reportedSize is the sum of the DeliveredBytes that TakeStatistics has returned.
	reportedSize int64
}

// Statistics describes an interval of one path.
type Statistics struct {
	netfault.Counters
	// The other fields are the errors of the emulation. Lateness holds the microseconds by which
	// each packet was delivered too late, and UnreadPackets were dropped before the thread read them.
	Lateness      *hdrhistogram.Histogram
	UnreadPackets int64
}

// createTunnel returns a TUN device that receives the packets from one region to another.
func createTunnel(sourceRegionID, targetRegionID int) (*netlink.Tuntap, error) {
	tunnel := &netlink.Tuntap{
		LinkAttrs: netlink.LinkAttrs{Name: fmt.Sprintf("path%d-%d", sourceRegionID, targetRegionID)},
		Mode:      netlink.TUNTAP_MODE_TUN, Flags: netlink.TUNTAP_NO_PI, Queues: 1, NonPersist: true,
	}
	if err := netlink.LinkAdd(tunnel); err != nil {
		return nil, err
	}
	route := &netlink.Route{LinkIndex: tunnel.Index, Dst: newSubnet(getHostAddress(targetRegionID, 0), 16), Table: sourceRegionID}
	if err := errors.Join(netlink.LinkSetMTU(tunnel, mtu), netlink.LinkSetTxQLen(tunnel, tunnelQueueLength), netlink.LinkSetUp(tunnel), netlink.RouteAdd(route)); err != nil {
		return nil, errors.Join(err, tunnel.Fds[0].Close())
	}
	return tunnel, nil
}

func startPath(source, target string, tunnel *netlink.Tuntap, model *netfault.Path) *Path {
	path := &Path{Source: source, Target: target, tunnel: tunnel, model: model, lateness: newLatenessHistogram()}
	path.forwarding.Go(path.forwardPackets)
	return path
}

func newLatenessHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, maxLateness.Microseconds(), 2)
}

// forwardPackets waits in ppoll, because the runtime's timers can be a millisecond late.
func (p *Path) forwardPackets() error {
	descriptor := int(p.tunnel.Fds[0].Fd())
	if err := unix.SetNonblock(descriptor, true); err != nil {
		return err
	}
	buffer, readable := make([]byte, mtu), []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}
	for !p.isStopped.Load() {
		p.mutex.Lock()
		if readable[0].Revents != 0 {
			p.readPackets(descriptor, buffer)
		}
		waitTime, err := p.writeDuePackets(descriptor)
		p.mutex.Unlock()
		if err == nil {
			timeout := unix.NsecToTimespec(waitTime.Nanoseconds())
			_, err = unix.Ppoll(readable, &timeout, nil)
		}
		if err != nil && !errors.Is(err, unix.EINTR) {
			return fmt.Errorf("path from %s to %s: %w", p.Source, p.Target, err)
		}
	}
	return nil
}

func (p *Path) readPackets(descriptor int, buffer []byte) {
	const ipVersion, protocolOffset = 4, 9
	for range maxBatchLength {
		size, err := unix.Read(descriptor, buffer)
		if err != nil { // The device's queue is empty.
			return
		}
		if buffer[0]>>4 == ipVersion {
			p.model.SendPacket(time.Now(), buffer[:size], buffer[protocolOffset] == unix.IPPROTO_UDP)
		}
	}
}

// writeDuePackets returns the time until the next packet is due.
func (p *Path) writeDuePackets(descriptor int) (time.Duration, error) {
	for range maxBatchLength {
		dueAt, hasPacket := p.model.GetNextDueTime()
		if !hasPacket {
			return maxWaitTime, nil
		}
		lateness := time.Since(dueAt)
		if lateness < 0 {
			return min(-lateness, maxWaitTime), nil
		}
		_ = p.lateness.RecordValue(min(lateness, maxLateness).Microseconds()) // It fails only out of range.
		if _, err := unix.Write(descriptor, p.model.ReceivePacket()); err != nil {
			return 0, err
		}
	}
	return 0, nil
}

// SetConditions applies conditions to the packets that are sent from now on.
func (p *Path) SetConditions(conditions netfault.Conditions) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.model.Conditions = conditions
}

// SetRoute applies route to the packets that are sent from now on.
func (p *Path) SetRoute(route netfault.Route) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.model.Route = route
}

// GetDeliveredSize returns the bytes that the path has delivered since its start.
func (p *Path) GetDeliveredSize() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.reportedSize + p.model.Counters.DeliveredBytes
}

// TakeStatistics returns the statistics since the previous call.
func (p *Path) TakeStatistics() (Statistics, error) {
	device, err := netlink.LinkByIndex(p.tunnel.Index)
	if err != nil {
		return Statistics{}, err
	}
	dropCount := device.Attrs().Statistics.TxDropped
	p.mutex.Lock()
	defer p.mutex.Unlock()
	statistics := Statistics{Counters: p.model.Counters, Lateness: p.lateness, UnreadPackets: int64(dropCount - p.reportedDropCount)}
	p.reportedSize += statistics.DeliveredBytes
	p.model.Counters, p.lateness, p.reportedDropCount = netfault.Counters{}, newLatenessHistogram(), dropCount
	return statistics, nil
}

func (p *Path) stopForwarding() error {
	p.isStopped.Store(true)
	return errors.Join(p.forwarding.Wait(), p.tunnel.Fds[0].Close())
}
