package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/forward"
)

const (
	recordSize = 15 << 10
	// overloadCapacity is that of the bottleneck in most tests, in bytes per second.
	overloadCapacity = 24e6
)

// openClient offers rate bytes per second to one gateway, whatever the results.
type openClient struct {
	loadClient
	rate           float64
	refusedCount   int
	slowestRefusal time.Duration
}

// startOpenClient requires each write to be saved, or to be refused as overload. Its writes are the saved ones, dated by their results.
func (c *loadCluster) startOpenClient(g *loadGateway, name string, valueSize int, rate float64) *openClient {
	c.shedsLoad = true
	client := &openClient{loadClient: loadClient{name: name, value: make([]byte, valueSize)}, rate: rate}
	submit := func() {
		startTime, put := c.now, txn.NewPut(fmt.Append(nil, c.random.IntN(1000)), client.value)
		g.session.Submit(forward.Request{Transaction: txn.New(put), Client: identity.Client{Name: name}}, func(result forward.Result) {
			if result.Outcome == forward.Saved {
				client.writes = append(client.writes, loadWrite{c.now, c.now, c.now - startTime - 2*(g.link.delay+loadVoterDelay+loadSyncDuration)})
				return
			}
			if result.Outcome != forward.Refused || result.Err != forward.ErrBacklog { //nolint:errorlint // It is not wrapped.
				c.t.Fatalf("a write of %s is %v: %v", name, result.Outcome, result.Err)
			}
			client.refusedCount, client.slowestRefusal = client.refusedCount+1, max(client.slowestRefusal, c.now-startTime)
		}, c.now)
	}
	var submitNext func()
	submitNext = func() {
		c.updateSession(g, submit)
		c.scheduleEvent(time.Duration(c.random.ExpFloat64()*float64(getTransferDuration(valueSize, client.rate))), submitNext)
	}
	submitNext()
	return client
}

type openClients []*openClient

// startRegionClients divides rate among one client for each gateway.
func (c *loadCluster) startRegionClients(valueSize int, rate float64) (clients openClients) {
	for index, g := range c.gateways {
		clients = append(clients, c.startOpenClient(g, fmt.Sprint(index), valueSize, rate/float64(len(c.gateways))))
	}
	return clients
}

func (clients openClients) setRate(rate float64) {
	for _, client := range clients {
		client.rate = rate / float64(len(clients))
	}
}

// overloadSummary describes an interval. leastShare is a fraction of an equal one.
type overloadSummary struct {
	savedRate, leastShare float64
	p99, slowestRefusal   time.Duration
	refusedCount          int
}

// measureClients runs the cluster for duration. The refusals are those since the start.
func (c *loadCluster) measureClients(clients openClients, duration time.Duration) (summary overloadSummary) {
	from := c.now
	to := c.runFor(duration)
	var rates []float64
	for _, client := range clients {
		rates = append(rates, client.getSavedRate(from, to))
		summary.savedRate += rates[len(rates)-1]
		summary.p99 = max(summary.p99, client.getP99(from, to))
		summary.slowestRefusal, summary.refusedCount = max(summary.slowestRefusal, client.slowestRefusal), summary.refusedCount+client.refusedCount
	}
	summary.leastShare = slices.Min(rates) * float64(len(rates)) / summary.savedRate
	c.t.Logf("%.1f MB/s, least share %.2f, p99 %v, %d refusals within %v", summary.savedRate/1e6, summary.leastShare, summary.p99, summary.refusedCount, summary.slowestRefusal)
	return summary
}

// startHiccups delays the syncs by up to 40 ms for a third of the time, as on a busy machine.
func (c *loadCluster) startHiccups() {
	c.syncDelay = 0
	if c.random.IntN(3) == 0 {
		c.syncDelay = time.Duration(c.random.Int64N(int64(40 * time.Millisecond)))
	}
	c.scheduleEvent(time.Duration(c.random.Int64N(int64(200*time.Millisecond))), c.startHiccups)
}

// T18.
func TestOverloadKeepsTheSavedRateAndRefusesTheExcess(t *testing.T) {
	for name, narrowPath := range map[string]func(*loadCluster){
		"quorum": func(c *loadCluster) { c.setQuorumRate(overloadCapacity) },
		"quorum with hiccups": func(c *loadCluster) {
			c.setQuorumRate(overloadCapacity)
			c.startHiccups()
		},
		"every feed": func(c *loadCluster) {
			for _, g := range c.gateways {
				g.link.rate = overloadCapacity
			}
		},
		"one region": func(c *loadCluster) {
			c.gateways[3].link.rate, c.gateways[4].link.rate, c.gateways[3].region = overloadCapacity, overloadCapacity, c.gateways[4].region
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startLoadCluster(t, gigabitRate)
			narrowPath(c)
			clients := c.startRegionClients(recordSize, overloadCapacity)
			c.runFor(time.Second)
			for _, factor := range []float64{1.5, 3} {
				clients.setRate(factor * overloadCapacity)
				c.measureClients(clients, 5*time.Second)
				summary := c.measureClients(clients, 5*time.Second)
				assert.Greater(t, summary.savedRate, 0.9*overloadCapacity)
				assert.Greater(t, summary.leastShare, 0.5)
				assert.Less(t, summary.p99, 3*time.Second)
				assert.Positive(t, summary.refusedCount)
			}
			clients.setRate(overloadCapacity / 2)
			c.runFor(3 * time.Second)
			before := c.measureClients(clients, time.Second)
			after := c.measureClients(clients, time.Second)
			assert.Equal(t, before.refusedCount, after.refusedCount)
			assert.Less(t, after.p99, 150*time.Millisecond)
			assert.Less(t, after.slowestRefusal, time.Second)
		})
	}
}

func TestOverloadOfAThrottledWriterLeavesNoWriteUnknown(t *testing.T) {
	const throttledRate = 8 << 20
	c := startLoadCluster(t, gigabitRate)
	c.archiveBacklog = 1.0/8 + 7.0/32
	clients := c.startRegionClients(recordSize, 8*throttledRate)
	c.measureClients(clients, 15*time.Second)
	summary := c.measureClients(clients, 5*time.Second)
	require.InEpsilon(t, throttledRate, summary.savedRate, 0.1)
	require.Greater(t, summary.leastShare, 0.8)
	require.Less(t, summary.p99, 2*time.Second)
	require.Less(t, summary.slowestRefusal, time.Second)
}

func TestOverloadIsDividedEquallyAndSparesALightClient(t *testing.T) {
	c := startLoadCluster(t, gigabitRate)
	c.setQuorumRate(overloadCapacity)
	light := c.startOpenClient(c.gateways[1], "light", 1000, 100e3)
	heavy := openClients{
		c.startOpenClient(c.gateways[1], "heavy", recordSize, overloadCapacity),
		c.startOpenClient(c.gateways[1], "heavier", recordSize, 3*overloadCapacity),
	}
	c.measureClients(heavy, 5*time.Second)
	startTime := c.now
	summary := c.measureClients(heavy, 5*time.Second)
	require.Greater(t, summary.savedRate, 0.8*overloadCapacity)
	require.Greater(t, summary.leastShare, 0.9)
	require.Zero(t, light.refusedCount)
	require.Less(t, light.getP99(startTime, c.now), 100*time.Millisecond)
}

// The load is T17's, and each client has more pending than the first window.
func TestPeakOfLargeRecordsIsNotSlowed(t *testing.T) {
	const peakRate = 300e6
	for name, disturb := range map[string]func(*loadCluster){
		"hiccups":      (*loadCluster).startHiccups,
		"longer route": func(c *loadCluster) { c.gateways[4].link.delay += 50 * time.Millisecond },
		"slow node":    func(c *loadCluster) { c.gateways[0].link.rate = peakRate / 10 },
	} {
		t.Run(name, func(t *testing.T) {
			c := startLoadCluster(t, 2*peakRate)
			c.startOpenClient(c.gateways[2], "light", 1000, 50e3)
			var clients openClients
			for _, g := range c.gateways[1:] {
				clients = append(clients, c.startOpenClient(g, g.region, 4*recordSize, peakRate/6))
			}
			c.measureClients(clients, 2*time.Second)
			require.Less(t, c.measureClients(clients, time.Second).p99, maxHealthyP99)
			disturb(c)
			summary := c.measureClients(clients, 4*time.Second)
			require.Zero(t, summary.refusedCount)
			require.Less(t, summary.p99, 250*time.Millisecond)
		})
	}
}

// K760. A connection opens in three round trips, and that for bulk writes only once the live window is full.
func TestStepToThePeakIsNotRefusedWhileConnectionsOpen(t *testing.T) {
	const peakRate, liveWindowFillTime = 300e6, 170 * time.Millisecond
	for name, liveRoundTripCount := range map[string]time.Duration{"bulk connection": 0, "both connections": 3} {
		t.Run(name, func(t *testing.T) {
			c := startLoadCluster(t, 2*peakRate)
			for _, g := range c.gateways {
				roundTrip := 2 * g.link.delay
				g.liveOpenTime, g.bulkOpenTime = c.now+liveRoundTripCount*roundTrip, c.now+liveWindowFillTime+3*roundTrip
			}
			clients := c.startRegionClients(4*recordSize, peakRate)
			c.runFor(2 * time.Second)
			delayedCount, writeCount := 0, 0
			for _, client := range clients {
				for _, write := range client.writes {
					if writeCount++; write.latency > 100*time.Millisecond {
						delayedCount++
					}
				}
			}
			t.Logf("%d of %d writes were delayed", delayedCount, writeCount)
			if liveRoundTripCount == 0 {
				require.Less(t, delayedCount, writeCount/7)
			}
			c.runFor(time.Second)
			summary := c.measureClients(clients, time.Second)
			require.Zero(t, summary.refusedCount)
			require.Less(t, summary.p99, maxHealthyP99)
		})
	}
}

// The first bulk result takes seconds here, and the backlog must not grow for that long.
func TestOverloadFromIdleIsRefusedBeforeTheFirstBulkResult(t *testing.T) {
	c := startLoadCluster(t, gigabitRate)
	c.setQuorumRate(overloadCapacity / 2)
	clients := c.startRegionClients(recordSize, 3*overloadCapacity)
	summary := c.measureClients(clients, 12*time.Second)
	require.Positive(t, summary.refusedCount)
	require.Less(t, summary.slowestRefusal, time.Second)
}

func TestImportBesideHiccupsUsesMostOfThePath(t *testing.T) {
	c := startLoadCluster(t, gigabitRate)
	c.startHiccups()
	c.startOpenLoop(2e6)
	c.runFor(time.Second)
	imported := c.startImport(c.gateways[1])
	startTime := c.runFor(4 * time.Second)
	rate := imported.getSavedRate(startTime, c.runFor(8*time.Second))
	t.Logf("%.0f MB/s", rate/1e6)
	require.Greater(t, rate, 0.6*gigabitRate)
}

// K286. Nobody writes in that region until the end.
func TestImportFollowsTheSlowestRegion(t *testing.T) {
	const slowRate = 20e6
	c := startLoadCluster(t, 4*slowRate)
	c.shedsLoad, c.gateways[3].link.rate = true, slowRate
	imported, late := c.startImport(c.gateways[0]), &loadClient{name: "late", value: make([]byte, 1000)}
	startTime := c.runFor(12 * time.Second)
	c.submitWrite(c.gateways[3], late, func() {})
	rate := imported.getSavedRate(startTime, c.runFor(4*time.Second))
	t.Logf("the write takes %v beside %.0f MB/s", late.writes[0].latency, rate/1e6)
	require.Less(t, late.writes[0].latency, time.Second)
	require.Greater(t, rate, 0.7*slowRate)
}

func TestImportIgnoresASlowNodeBesideAHealthyOne(t *testing.T) {
	const rate = 60e6
	c := startLoadCluster(t, rate)
	c.gateways[3].link.rate, c.gateways[3].region = rate/6, c.gateways[4].region
	imported := c.startImport(c.gateways[0])
	startTime := c.runFor(2 * time.Second)
	require.Greater(t, imported.getSavedRate(startTime, c.runFor(3*time.Second)), 0.9*rate)
}

func TestImportDelaysOtherWritesLittleFromItsStart(t *testing.T) {
	for _, rate := range []float64{40e6, 60e6, 200e6} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			c := startLoadCluster(t, 2*rate)
			c.setQuorumRate(rate)
			live := c.startOpenLoop(2e6)
			startTime := c.runFor(time.Second)
			imported := c.startImportOfSize(c.gateways[0], 1<<20)
			endTime := c.runFor(5 * time.Second)
			c.runFor(time.Second)
			p99, savedRate := live.getP99(startTime, endTime), imported.getSavedRate(endTime, c.now)
			t.Logf("p99 is %v beside %.0f MB/s, and then %.0f MB/s", p99, imported.getSavedRate(startTime, endTime)/1e6, savedRate/1e6)
			require.Less(t, p99, 80*time.Millisecond)
			require.Greater(t, savedRate, 0.7*rate)
		})
	}
}

func TestImportRegainsItsRateSoonAfterThePathRecovers(t *testing.T) {
	const rate = 80e6
	c := startLoadCluster(t, gigabitRate)
	c.setQuorumRate(rate)
	live := c.startOpenLoop(2e6)
	c.runFor(time.Second)
	imported := c.startImport(c.gateways[0])
	c.runFor(3 * time.Second)
	c.setQuorumRate(rate / 4)
	c.runFor(2 * time.Second)
	c.setQuorumRate(rate)
	startTime := c.runFor(time.Second)
	endTime := c.runFor(2 * time.Second)
	c.runFor(time.Second)
	savedRate, p99 := imported.getSavedRate(startTime, endTime), live.getP99(startTime, endTime)
	t.Logf("p99 is %v beside %.0f MB/s", p99, savedRate/1e6)
	require.Greater(t, savedRate, 0.6*rate)
	require.Less(t, p99, 60*time.Millisecond)
}
