package voter

import (
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/ttlclock"
)

// resumeTTLClock accounts for the time without a writer. Unless the previous writer has sent a proof,
// the estimator's sample precedes that writer's own outage and counts it again. Its echo does not.
func (c *Core) resumeTTLClock(head *store.Head) {
	estimate := c.ttlClock.Estimate(c.now, head)
	if provenAt, uptime, found := c.machine.FindEchoTime(head.State); found {
		estimate = ttlclock.Sample{ProvenAt: provenAt, Uptime: uptime}.TightenEstimate(estimate, c.now, head)
	}
	c.sequencer.ResumeTTLClock(estimate)
	c.sequencer.RecordEchoes(c.machine.ListEchoes())
}
