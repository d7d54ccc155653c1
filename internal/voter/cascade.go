package voter

import (
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
)

const (
	// cascadeRate is in packed bytes per second. Four copies of it, with parity, are about 500 Mbit/s.
	cascadeRate = 12 << 20
	// cascadeBurstSize is the excess that starts cascades, and cascadeHoldDuration is how long they outlast it.
	cascadeBurstSize    = 256 << 10
	cascadeHoldDuration = 2 * time.Second
)

// cascadeSwitch is a leaky bucket that tells when the writer sends too much for one machine.
type cascadeSwitch struct {
	totalSize, excessSize int64
	updateTime, endTime   time.Duration
}

// shouldCascade takes the size of all batches that were sent until now.
func (s *cascadeSwitch) shouldCascade(totalSize int64, now time.Duration) bool {
	s.excessSize = max(0, s.excessSize+totalSize-s.totalSize-int64(cascadeRate*(now-s.updateTime).Seconds()))
	if s.totalSize, s.updateTime = totalSize, now; s.excessSize >= cascadeBurstSize {
		s.excessSize, s.endTime = cascadeBurstSize, now+cascadeHoldDuration
	}
	return now < s.endTime
}

// SetCascading lets followers pass batches on to each other, if this voter is the writer and the cluster is upgraded.
func (c *Core) SetCascading(isCascading bool) {
	c.machine.GetWriter().SetCascading(isCascading && c.store.GetHead().FormatVersion >= batch.FormatVersion2)
}
