package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/testing/bench/workload"
	"github.com/dosmark/tidemark/internal/testing/packetnet"
)

// Bandwidths are multiples of the rate that the journal uses without a limit, headers and parity included.
const (
	sharedLinkFactor = 1.5
	narrowLinkFactor = 0.5
	calibrationTime  = 3 * time.Second
)

// limitedLink is a path from the writer's region to another with voters.
type limitedLink struct {
	*packetnet.Path
	journalRate float64
}

// limitWriterLinks measures the journal's rate on the paths that a quorum needs, and limits each to factor times that.
func (r *Run) limitWriterLinks(ctx context.Context, factor float64) (links []limitedLink, err error) {
	if r.Network == nil {
		return nil, fmt.Errorf("%w: a bandwidth limit needs the emulated network", errors.ErrUnsupported)
	}
	statistics, err := r.collectPathStatistics(func() error { return waitForDuration(ctx, calibrationTime) })
	for index, counters := range statistics {
		if path := r.Network.Paths[index]; path.Source == getWriterRegion(r.Topology) && slices.Contains(r.Topology.Voters, path.Target) {
			link, conditions := limitedLink{path, float64(counters.SentBytes) / calibrationTime.Seconds()}, r.NetworkOptions.Conditions
			conditions.BandwidthMbit = factor * link.journalRate * 8 / 1e6
			link.SetConditions(conditions)
			links = append(links, link)
		}
	}
	return links, err
}

// measureSharedLink runs a TCP flow with unlimited data beside the journal.
func measureSharedLink(ctx context.Context, run *Run) error {
	load := run.StartLoad(ctx, RequestTimeout)
	defer load.Stop()
	links, err := run.limitWriterLinks(ctx, sharedLinkFactor)
	if err != nil {
		return err
	}
	from, flowRates, flows := workload.GetTime(), make([]float64, len(links)), errgroup.Group{}
	for index, link := range links {
		flows.Go(func() (err error) {
			flowRates[index], err = run.measureTCPFlow(ctx, link.Path)
			return err
		})
	}
	if err := run.trackNetwork(flows.Wait); err != nil {
		return err
	}
	load.Stop()
	table := run.Report.AddTable("link", "journal_mb_per_s", "tcp_mb_per_s", "tcp_percent_of_remainder")
	for index, link := range links {
		table.AddRow("to "+link.Target, link.journalRate/1e6, flowRates[index]/1e6, 100*flowRates[index]/((sharedLinkFactor-1)*link.journalRate))
	}
	run.Report.AddFigure("ack_over_floor_p99_ms", load.getWorstExcess(from, load.stoppedAt))
	load.AddFigures()
	return nil
}

// measureTCPFlow returns the bytes per second that one connection carries over path during the run's duration.
func (r *Run) measureTCPFlow(ctx context.Context, path *packetnet.Path) (float64, error) {
	var hosts [2]*packetnet.Host
	for index, region := range []string{path.Source, path.Target} {
		host, err := r.Network.AddHost(region)
		if err != nil {
			return 0, err
		}
		defer host.Close()
		hosts[index] = host
	}
	var listener net.Listener
	if err := hosts[1].RunInNamespace(func() (err error) {
		listener, err = net.Listen("tcp", netip.AddrPortFrom(hosts[1].GetAddress(), 0).String())
		return err
	}); err != nil {
		return 0, err
	}
	defer listener.Close()
	sender, err := hosts[0].DialContext(ctx, "tcp", listener.Addr().String())
	if err != nil {
		return 0, err
	}
	defer sender.Close()
	receiver, err := listener.Accept()
	if err != nil {
		return 0, err
	}
	go func() {
		for data, err := make([]byte, 64<<10), error(nil); err == nil; {
			_, err = sender.Write(data)
		}
	}()
	time.AfterFunc(r.Duration, func() { receiver.Close() })
	size, _ := io.Copy(io.Discard, receiver) // It ends with that Close.
	return float64(size) / r.Duration.Seconds(), nil
}

// measureNarrowLink offers twice what the links to the quorum carry, and then lifts the limit.
func measureNarrowLink(ctx context.Context, run *Run) error {
	load := run.StartLoad(ctx, RequestTimeout)
	defer load.Stop()
	links, err := run.limitWriterLinks(ctx, narrowLinkFactor)
	if err != nil {
		return err
	}
	limitedAt := workload.GetTime()
	if err := run.trackUsage(ctx, func() error { return waitForDuration(ctx, run.Duration) }); err != nil {
		return err
	}
	liftedAt := workload.GetTime()
	for _, link := range links {
		link.SetConditions(run.NetworkOptions.Conditions)
	}
	if err := waitForDuration(ctx, run.Duration); err != nil {
		return err
	}
	load.Stop()
	// The backlog has ended once every write that was sent under the limit has its outcome.
	savedCount, backlogEndedAt := 0.0, liftedAt
	for write := range load.GetWrites() {
		if write.Outcome == workload.Saved && limitedAt <= write.CompletedAt && write.CompletedAt < liftedAt {
			savedCount++
		}
		if write.ScheduledAt < liftedAt {
			backlogEndedAt = max(backlogEndedAt, write.CompletedAt)
		}
	}
	run.Report.AddFigure("goodput_percent_of_link", 100*savedCount/(liftedAt-limitedAt).Seconds()/(narrowLinkFactor*float64(run.Rate)))
	run.Report.AddFigure("backlog_s", (backlogEndedAt - liftedAt).Seconds())
	run.Report.AddFigure("initial_ack_over_floor_p99_ms", load.getWorstExcess(load.MeasuredFrom, limitedAt-time.Second))
	run.Report.AddFigure("recovered_ack_over_floor_p99_ms", load.getWorstExcess(backlogEndedAt+recoveryTime, load.stoppedAt))
	load.AddFigures()
	return nil
}
