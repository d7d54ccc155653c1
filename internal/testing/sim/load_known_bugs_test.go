package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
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

func TestOverloadOfASlowThrottleLeavesNoWriteUnknown(t *testing.T) {
	const throttledRate = 256 << 10
	c := startLoadCluster(t, gigabitRate)
	c.archiveBacklog = 0.5
	counts := c.startCountedLoad(1<<10, 3*throttledRate)
	c.runFor(time.Minute)
	var err error
	if counts[forward.Unknown] > 0 {
		err = fmt.Errorf("%d writes are unknown, and %d saved", counts[forward.Unknown], counts[forward.Saved])
	}
	knownbug.ExpectFailure(t, "K865", err, "writes are unknown")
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
