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
