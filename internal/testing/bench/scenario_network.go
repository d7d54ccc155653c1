package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/dev/netfault"
	"github.com/dosmark/tidemark/internal/dev/topology"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

// limitedPathMbit is several times the journal's rate, and below that of a join.
const limitedPathMbit = 200

// networkCondition is a property of every path between regions, in both directions.
type networkCondition struct {
	name, summary string
	route         netfault.Route
	bandwidthMbit float64
	// isChange makes the condition begin during the measured interval. Others begin with the load's warm-up.
	isChange bool
}

var networkConditions = []networkCondition{
	{name: "clean", summary: "no impairment, for comparison"},
	{name: "jitter", summary: "jitter of 0-25 ms", route: netfault.Route{MaxJitter: 25 * time.Millisecond}},
	{name: "reordering", summary: "each packet reordered by 0-30 ms", route: netfault.Route{MaxReorderDelay: 30 * time.Millisecond}},
	{name: "policer", summary: "a policer of 200 Mbit/s and a TCP flow", route: netfault.Route{PolicerMbit: limitedPathMbit}},
	{
		name: "small-buffer", summary: "200 Mbit/s, a buffer of 5 ms and a TCP flow",
		route: netfault.Route{BufferDuration: 5 * time.Millisecond}, bandwidthMbit: limitedPathMbit,
	},
	{name: "route-change", summary: "round trips that grow by 50 ms", route: netfault.Route{AddedDelay: 25 * time.Millisecond}, isChange: true},
	{name: "mtu", summary: "an MTU for UDP that shrinks to 1,280", route: netfault.Route{UDPMTU: 1280}, isChange: true},
	{name: "throttled-udp", summary: "UDP policed to 2 Mbit/s", route: netfault.Route{UDPPolicerMbit: 2}},
	{name: "blocked-udp", summary: "all UDP dropped", route: netfault.Route{BlocksUDP: true}},
	{name: "throttling-begins", summary: "a policer of 2 Mbit/s for UDP that appears", route: netfault.Route{UDPPolicerMbit: 2}, isChange: true},
}

func listNetworkScenarios() (scenarios []Scenario) {
	for _, condition := range networkConditions {
		scenarios = append(scenarios, Scenario{
			Name: "network-" + condition.name, Summary: "T14: main at 5,000 writes/s and a join across regions, with " + condition.summary,
			RequiresTidemark: true, Dataset: workload.Dataset{KeyCount: 200_000, ValueSize: 1 << 10}, Rates: []int{5_000}, Duration: time.Minute,
			Measure: condition.measureMainJob,
		})
	}
	return scenarios
}

// measureMainJob imports on an unimpaired network. The main job's joiners copy from a replica
// in their own region, so one more joins a region that has none.
func (c networkCondition) measureMainJob(ctx context.Context, run *Run) error {
	if run.Network == nil {
		return fmt.Errorf("%w: %s needs the emulated network", errors.ErrUnsupported, c.summary)
	}
	emptyRegion := getLastRegion(run.Topology)
	if replica, isFound := run.removeGateway(emptyRegion); isFound {
		if err := run.Cluster.RemoveReplica(ctx, replica); err != nil {
			return err
		}
	}
	var joinSeconds, tcpPercent float64
	var tasks errgroup.Group
	err := measureShapedMainJob(ctx, run, nil, func(measuring context.Context) {
		if c.isChange {
			clock.Sleep(measuring, warmUp+run.Duration/8)
		}
		c.applyToNetwork(run)
		if !c.isChange {
			clock.Sleep(measuring, warmUp)
		}
		tasks.Go(func() (err error) {
			tcpPercent, err = c.measureCompetingFlow(ctx, run)
			return err
		})
		tasks.Go(func() (err error) {
			clock.Sleep(measuring, run.Duration/8)
			joinSeconds, err = run.measureRemoteJoin(measuring, emptyRegion)
			return err
		})
	})
	if err := errors.Join(err, tasks.Wait()); err != nil {
		return err
	}
	if math.IsInf(joinSeconds, 1) {
		run.Report.AddFigure("incomplete_remote_joins", 1)
	} else {
		run.Report.AddFigure("remote_join_complete_s", joinSeconds)
	}
	if tcpPercent > 0 {
		run.Report.AddFigure("tcp_percent_of_remainder", tcpPercent)
	}
	return nil
}

// applyToNetwork also raises the floors by the longest delay that the condition adds to each path.
func (c networkCondition) applyToNetwork(run *Run) {
	layout := addPathDelay(run.Topology, c.route.AddedDelay+c.route.MaxJitter+c.route.MaxReorderDelay)
	run.outage.Store(&outage{floors: newFloorTable(layout), startsAt: workload.GetTime(), endsAt: math.MaxInt64})
	conditions, route := run.NetworkOptions.Conditions, c.route
	conditions.BandwidthMbit = cmp.Or(c.bandwidthMbit, conditions.BandwidthMbit)
	route.BlocksUDP = route.BlocksUDP || run.NetworkOptions.BlocksUDP
	for _, path := range run.Network.Paths {
		path.SetConditions(conditions)
		path.SetRoute(route)
	}
}

func addPathDelay(layout topology.Topology, delay time.Duration) topology.Topology {
	roundTrips := map[string]map[string]*float64{}
	for source, targets := range layout.RoundTripMS {
		roundTrips[source] = map[string]*float64{}
		for target, roundTripMS := range targets {
			roundTrips[source][target] = new(*roundTripMS + convertToMilliseconds(2*delay))
		}
	}
	layout.RoundTripMS = roundTrips
	return layout
}

// measureCompetingFlow returns the percentage of what the journal leaves of a limited path
// to the quorum that a TCP flow gets. It returns 0 if the condition has no such limit.
func (c networkCondition) measureCompetingFlow(ctx context.Context, run *Run) (float64, error) {
	pathRate := cmp.Or(c.bandwidthMbit, c.route.PolicerMbit) * 1e6 / 8
	if pathRate == 0 {
		return 0, nil
	}
	path := run.Network.GetPath(getWriterRegion(run.Topology), getRemoteVoterRegion(run.Topology))
	initialSize := path.GetDeliveredSize()
	tcpRate, err := run.measureTCPFlow(ctx, path)
	journalRate := float64(path.GetDeliveredSize()-initialSize)/run.Duration.Seconds() - tcpRate
	return 100 * tcpRate / (pathRate - journalRate), err
}

// measureRemoteJoin returns the seconds until a new replica in region is complete, or +Inf if ctx ends first.
func (r *Run) measureRemoteJoin(ctx context.Context, region string) (float64, error) {
	joiner, err := r.StartJoiner(ctx, region)
	if err == nil {
		err = errors.Join(joiner.WaitUntilComplete(ctx), joiner.Client.Close())
	}
	switch {
	case err == nil:
		return joiner.CompleteAfter.Seconds(), nil
	case ctx.Err() != nil:
		return math.Inf(1), nil
	}
	return 0, err
}
