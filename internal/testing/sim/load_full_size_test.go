package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const fullSizeRate = 20_000 * recordSize

// K869. The load steps from a hundredth to the peak. Every link has a quarter more bandwidth than the journal needs, so a backlog lasts four times as long as its cause.
func TestPeakIsNotRefusedAfterAStall(t *testing.T) {
	const stallDuration = 500 * time.Millisecond
	for name, disturb := range map[string]func(*loadCluster){
		"relay":    func(c *loadCluster) { c.pauseProcess(&c.gateways[5].process, stallDuration) },
		"follower": func(c *loadCluster) { c.pauseProcess(&c.voters[1].process, stallDuration) },
		// A longer pause of the writer is a failover.
		"writer": func(c *loadCluster) { c.pauseProcess(&c.voters[0].process, 300*time.Millisecond) },
		"three feeds": func(c *loadCluster) {
			for _, g := range c.gateways[3:] {
				g.link.idleTime = c.now + 2*stallDuration
			}
		},
		"slow feed": func(c *loadCluster) {
			c.gateways[5].link.rate /= 2
			c.scheduleEvent(2*time.Second, func() { c.gateways[5].link.rate *= 2 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startLoadCluster(t, 1.25*fullSizeRate)
			c.gateways[5].link.delay = 125 * time.Millisecond
			clients := c.startRegionClients(4*recordSize, fullSizeRate/100)
			c.runFor(time.Second)
			clients.setRate(fullSizeRate)
			c.runFor(2 * time.Second)
			disturb(c)
			require.Zero(t, c.measureClients(clients, 4*time.Second).refusedCount)
		})
	}
}

// startRandomPauses pauses process for 50 ms to maxDuration, about every meanInterval.
func (c *loadCluster) startRandomPauses(process *pausableProcess, maxDuration, meanInterval time.Duration) {
	const minDuration = 50 * time.Millisecond
	c.scheduleEvent(time.Duration(c.random.ExpFloat64()*float64(meanInterval)), func() {
		duration := minDuration + time.Duration(c.random.Int64N(int64(maxDuration-minDuration)))
		c.pauseProcess(process, duration)
		c.scheduleEvent(duration, func() { c.startRandomPauses(process, maxDuration, meanInterval) })
	})
}

// K998. Hosts withhold cores a sixth of the time, so clients' writes change between live and bulk.
func TestStepToThePeakIsNotRefusedBetweenRandomPauses(t *testing.T) {
	const skippedDrawCount, meanInterval = 19, 1500 * time.Millisecond
	c := startLoadCluster(t, 2*fullSizeRate)
	for range skippedDrawCount { // This selects pauses that need both the larger idle window and its transfer to the bulk class.
		c.random.Uint64()
	}
	c.gateways[5].link.delay, c.gateways[4].region = 125*time.Millisecond, c.gateways[5].region
	clients := c.startRegionClients(4*recordSize, fullSizeRate/100)
	c.runFor(time.Second)
	clients.setRate(fullSizeRate)
	for _, g := range c.gateways {
		c.startRandomPauses(&g.process, 500*time.Millisecond, meanInterval)
	}
	c.startRandomPauses(&c.voters[0].process, 200*time.Millisecond, meanInterval)
	c.startRandomPauses(&c.voters[1].process, 500*time.Millisecond, meanInterval)
	require.Zero(t, c.measureClients(clients, 5*time.Second).refusedCount)
}

// K1000. Both nodes of the region lose ground for a second at times, as with a cold page cache.
func TestRegionThatReturnsSlowsNoOtherRegion(t *testing.T) {
	const rate = 60e6
	c := startLoadCluster(t, 4*rate)
	c.gateways[4].region = c.gateways[5].region
	var clients openClients
	for _, g := range c.gateways[:4] {
		clients = append(clients, c.startOpenClient(g, g.region, 4*recordSize, rate/4))
	}
	c.runFor(time.Second)
	for _, g := range c.gateways[4:] {
		g.link.idleTime = c.now + 10*time.Second
	}
	// A link takes its rate when a batch is sent, so this shapes the later catch-up.
	for range 4 {
		for _, speed := range []float64{2, 2, 2, 0.6} {
			c.gateways[4].link.rate, c.gateways[5].link.rate = speed*rate, speed*rate
			c.runFor(time.Second)
		}
	}
	c.gateways[4].link.rate, c.gateways[5].link.rate = 2*rate, 2*rate
	summary := c.measureClients(clients, 8*time.Second)
	require.Zero(t, summary.refusedCount)
	require.Less(t, summary.p99, maxHealthyP99)
}

// K999. An overload makes every client's writes bulk. Meanwhile two relays in different regions have begun to apply only part of the journal.
func TestSlowRelaysProlongNoOverload(t *testing.T) {
	const rate = fullSizeRate / 2
	c := startLoadCluster(t, 2*rate)
	var clients openClients
	for _, g := range c.gateways[2:] {
		clients = append(clients, c.startOpenClient(g, g.region, 4*recordSize, rate/4))
	}
	c.setQuorumRate(rate / 2)
	c.gateways[0].link.rate, c.gateways[1].link.rate = rate/4, rate/4
	for _, g := range c.gateways[:2] {
		c.startOpenClient(g, g.region, 1000, 100e3)
	}
	c.runFor(3 * time.Second)
	c.setQuorumRate(2 * rate)
	before := c.measureClients(clients, 2*time.Second)
	require.Positive(t, before.refusedCount)
	after := c.measureClients(clients, 3*time.Second)
	require.Equal(t, before.refusedCount, after.refusedCount)
	require.Less(t, after.p99, maxHealthyP99)
}

// K869. While the other node is almost idle, the lagging one forwards most of the writes, and gets no receipts.
func TestWithheldReceiptsBlockNoWindowForTheWholeLag(t *testing.T) {
	const rate = fullSizeRate / 6
	c := startLoadCluster(t, 3*rate)
	clients := openClients{c.startOpenClient(c.gateways[1], "current", 4*recordSize, rate), c.startOpenClient(c.gateways[3], "lagging", 4*recordSize, rate)}
	c.runFor(2 * time.Second)
	c.gateways[3].link.idleTime = c.now + 2500*time.Millisecond
	c.gateways[3].link.rate = 1.5 * rate
	c.runFor(3 * time.Second)
	clients[0].rate = rate / 100
	c.runFor(1500 * time.Millisecond)
	clients[0].rate = rate
	c.runFor(time.Second)
	refusedCount := clients[1].refusedCount
	c.runFor(2 * time.Second)
	require.Equal(t, refusedCount, clients[1].refusedCount)
}

// K1033. The other nodes' writes take half of the node's feed, and its own would take 85%. startOpenClient accepts no unknown outcome.
func TestOwnWritesKeepTheLagOfANodeBelowTheResultTimeout(t *testing.T) {
	const feedRate = 2e6
	c := startLoadCluster(t, gigabitRate)
	c.gateways[3].link.rate = feedRate
	c.startOpenClient(c.gateways[1], "current", recordSize, 0.5*feedRate)
	c.runFor(3 * time.Second)
	clients := openClients{c.startOpenClient(c.gateways[3], "lagging", recordSize, 0.85*feedRate)}
	c.runFor(40 * time.Second)
	require.Greater(t, c.measureClients(clients, 30*time.Second).savedRate, 0.4*feedRate)
}
