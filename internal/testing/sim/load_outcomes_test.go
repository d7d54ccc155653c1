package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/forward"
)

// startCountedLoad offers rate bytes per second through all gateways, and counts the outcomes, whatever they are.
func (c *loadCluster) startCountedLoad(valueSize int, rate float64) map[forward.Outcome]int {
	c.shedsLoad = true
	counts, value := map[forward.Outcome]int{}, make([]byte, valueSize)
	var submitNext func()
	submitNext = func() {
		g, put := drawElement(c.random, c.gateways...), txn.NewPut(fmt.Append(nil, c.random.IntN(1000)), value)
		g.session.Submit(forward.Request{Transaction: txn.New(put), Client: identity.Client{Name: g.region}}, func(result forward.Result) { counts[result.Outcome]++ }, c.now)
		c.runSession(g)
		c.scheduleEvent(getTransferDuration(valueSize, rate), submitNext)
	}
	submitNext()
	return counts
}

// K865. The second rate is the throttle's lowest.
func TestOverloadOfASlowThrottleLeavesNoWriteUnknown(t *testing.T) {
	for backlog, throttledRate := range map[float64]float64{0.5: 256 << 10, 0.6: 64 << 10} {
		t.Run(fmt.Sprint(backlog), func(t *testing.T) {
			c := startLoadCluster(t, gigabitRate)
			c.archiveBacklog = backlog
			counts := c.startCountedLoad(1<<10, 3*throttledRate)
			c.runFor(time.Minute)
			require.Zero(t, counts[forward.Unknown])
			require.InEpsilon(t, 60*throttledRate/(1<<10), counts[forward.Saved], 0.15)
		})
	}
}

// K865. Each resend repeats writes that the writer has ordered, and whose results are on their way.
func TestResendsTakeNoneOfTheThrottledRate(t *testing.T) {
	const throttledRate, duration = 256 << 10, 10 * time.Second
	c := startLoadCluster(t, gigabitRate)
	c.archiveBacklog = 0.5
	counts := c.startCountedLoad(1<<10, 0.8*throttledRate)
	for range duration / tickInterval {
		c.runFor(tickInterval)
		for _, g := range c.gateways {
			g.session.ResendAll()
		}
	}
	require.InEpsilon(t, 0.8*throttledRate*duration.Seconds()/(1<<10), counts[forward.Saved], 0.05)
}

// K869. The node's feed has a backlog of 5 s, and a quarter more bandwidth than the journal needs. Nothing delays the node's writes on their way to the writer.
func TestNodeThatCatchesUpRefusesNoWrite(t *testing.T) {
	c := startLoadCluster(t, gigabitRate)
	feed, counts := &c.gateways[3].link, c.startCountedLoad(recordSize, overloadCapacity)
	feed.rate = 1.25 * overloadCapacity
	c.runFor(3 * time.Second)
	require.Zero(t, counts[forward.Refused])
	feed.idleTime = c.now + 5*time.Second
	c.runFor(15 * time.Second)
	require.Zero(t, counts[forward.Refused])
	require.Zero(t, counts[forward.Unknown])
}
