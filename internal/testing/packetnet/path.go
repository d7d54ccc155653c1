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
	// maxBatchLength bounds the packets that are written before the captured ones are read.
	maxBatchLength = 64
	// A path reads the captured packets twice within its delay, so it knows each before it is due. These bound that interval.
	minWaitTime, maxWaitTime = 100 * time.Microsecond, 10 * time.Millisecond
	maxLateness              = time.Minute
)

// Path carries the packets from the hosts of one region to those of another.
type Path struct {
	Source, Target string

	tunnel     *netlink.Tuntap
	isStopped  atomic.Bool
	forwarding errgroup.Group

	mutex    sync.Mutex
	capture  *captureRing
	model    *netfault.Path
	lateness *hdrhistogram.Histogram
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

// createTunnel returns a TUN device that transmits the packets from one region to another.
// It has no queue, and so drops them once they are captured.
func createTunnel(sourceRegionID, targetRegionID int) (*netlink.Tuntap, error) {
	tunnel := &netlink.Tuntap{
		LinkAttrs: netlink.LinkAttrs{Name: fmt.Sprintf("path%d-%d", sourceRegionID, targetRegionID)},
		Mode:      netlink.TUNTAP_MODE_TUN, Flags: netlink.TUNTAP_NO_PI, Queues: 1, NonPersist: true,
	}
	if err := netlink.LinkAdd(tunnel); err != nil {
		return nil, err
	}
	route := &netlink.Route{LinkIndex: tunnel.Index, Dst: newSubnet(getHostAddress(targetRegionID, 0), 16), Table: sourceRegionID}
	noQueue := &netlink.GenericQdisc{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: tunnel.Index, Parent: netlink.HANDLE_ROOT}, QdiscType: "noqueue"}
	err := errors.Join(netlink.LinkSetMTU(tunnel, mtu), netlink.LinkSetTxQLen(tunnel, 1), netlink.QdiscReplace(noQueue), netlink.LinkSetUp(tunnel), netlink.RouteAdd(route))
	if err != nil {
		return nil, errors.Join(err, tunnel.Fds[0].Close())
	}
	return tunnel, nil
}

func (p *Path) startForwarding(sourceRegionID, targetRegionID int, delay time.Duration) (err error) {
	p.tunnel, err = createTunnel(sourceRegionID, targetRegionID)
	if err != nil {
		return err
	}
	p.capture, err = openCaptureRing(p.tunnel.Index)
	if err != nil {
		return errors.Join(err, p.tunnel.Fds[0].Close())
	}
	p.forwarding.Go(func() error { return p.forwardPackets(min(max(delay/2, minWaitTime), maxWaitTime)) })
	return nil
}

func newLatenessHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, maxLateness.Microseconds(), 2)
}

// forwardPackets waits in nanosleep, because the runtime's timers can be a millisecond late.
func (p *Path) forwardPackets(readInterval time.Duration) error {
	descriptor := int(p.tunnel.Fds[0].Fd())
	for !p.isStopped.Load() {
		p.mutex.Lock()
		p.readPackets()
		waitTime, err := p.writeDuePackets(descriptor)
		p.mutex.Unlock()
		if err != nil {
			return fmt.Errorf("path from %s to %s: %w", p.Source, p.Target, err)
		}
		if waitTime > 0 {
			timeout := unix.NsecToTimespec(min(waitTime, readInterval).Nanoseconds())
			_ = unix.Nanosleep(&timeout, nil) // After EINTR the loop computes the time again.
		}
	}
	return nil
}

// readPackets gives the model every packet that has been sent. It requires mutex.
func (p *Path) readPackets() {
	const ipVersion, protocolOffset = 4, 9
	if p.isStopped.Load() {
		return
	}
	p.capture.readPackets(func(packet []byte, sentAt time.Time) {
		if packet[0]>>4 == ipVersion {
			p.model.SendPacket(sentAt, packet, packet[protocolOffset] == unix.IPPROTO_UDP)
		}
	})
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
			return -lateness, nil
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
	p.readPackets()
	p.model.Conditions = conditions
}

// SetRoute applies route to the packets that are sent from now on.
func (p *Path) SetRoute(route netfault.Route) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.readPackets()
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
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.readPackets()
	dropCount, err := p.capture.takeDropCount()
	statistics := Statistics{Counters: p.model.Counters, Lateness: p.lateness, UnreadPackets: dropCount}
	p.reportedSize += statistics.DeliveredBytes
	p.model.Counters, p.lateness = netfault.Counters{}, newLatenessHistogram()
	return statistics, err
}

func (p *Path) stopForwarding() error {
	p.isStopped.Store(true)
	forwardingError := p.forwarding.Wait()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return errors.Join(forwardingError, p.capture.closeRing(), p.tunnel.Fds[0].Close())
}
