package packetnet

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/vishvananda/netlink"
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

// pathForwarder delays and drops the packets of one Path, on a thread of its own.
type pathForwarder struct {
	tunnel       *netlink.Tuntap
	readInterval time.Duration

	mutex    sync.Mutex
	capture  *captureRing
	model    *netfault.Path
	lateness *hdrhistogram.Histogram
	// reportedSize is the sum of the DeliveredBytes that TakeStatistics has returned.
	reportedSize int64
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
	return tunnel, errors.Join(netlink.LinkSetMTU(tunnel, mtu), netlink.LinkSetTxQLen(tunnel, 1), netlink.QdiscReplace(noQueue), netlink.LinkSetUp(tunnel), netlink.RouteAdd(route))
}

func openPathForwarder(settings PathSettings) (*pathForwarder, error) {
	tunnel, err := createTunnel(settings.SourceRegionID, settings.TargetRegionID)
	if err != nil {
		return nil, err
	}
	capture, err := openCaptureRing(tunnel.Index)
	if err != nil {
		return nil, err
	}
	model := netfault.NewPath(settings.Delay, settings.Seed)
	model.Conditions, model.Route.BlocksUDP = settings.Options.Conditions, settings.Options.BlocksUDP
	readInterval := min(max(settings.Delay/2, minWaitTime), maxWaitTime)
	return &pathForwarder{tunnel: tunnel, readInterval: readInterval, capture: capture, model: model, lateness: newLatenessHistogram()}, nil
}

func newLatenessHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, maxLateness.Microseconds(), 2)
}

// forwardPackets waits in nanosleep, because the runtime's timers can be a millisecond late.
func (p *pathForwarder) forwardPackets() error {
	descriptor := int(p.tunnel.Fds[0].Fd())
	for {
		p.mutex.Lock()
		p.readPackets()
		waitTime, err := p.writeDuePackets(descriptor)
		p.mutex.Unlock()
		if err != nil {
			return fmt.Errorf("write to %s: %w", p.tunnel.Name, err)
		}
		if waitTime > 0 {
			timeout := unix.NsecToTimespec(min(waitTime, p.readInterval).Nanoseconds())
			_ = unix.Nanosleep(&timeout, nil) // After EINTR the loop computes the time again.
		}
	}
}

// readPackets gives the model every packet that has been sent. It requires mutex.
func (p *pathForwarder) readPackets() {
	const ipVersion, protocolOffset = 4, 9
	p.capture.readPackets(func(packet []byte, sentAt time.Time) {
		if packet[0]>>4 == ipVersion {
			p.model.SendPacket(sentAt, packet, packet[protocolOffset] == unix.IPPROTO_UDP)
		}
	})
}

// writeDuePackets returns the time until the next packet is due.
func (p *pathForwarder) writeDuePackets(descriptor int) (time.Duration, error) {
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

// updateModel calls update once the model has every packet that has been sent.
func (p *pathForwarder) updateModel(update func(*netfault.Path)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.readPackets()
	update(p.model)
}

// closeDevices leaves the mutex locked, which stops forwardPackets.
func (p *pathForwarder) closeDevices() error {
	p.mutex.Lock()
	return errors.Join(p.capture.closeRing(), p.tunnel.Fds[0].Close())
}
