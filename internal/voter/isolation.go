package voter

import (
	"time"

	"github.com/dosmark/tidemark/internal/replica/liveness"
)

// isolationTimeout outlasts a failover, and the interval between the batches of slow disks.
const isolationTimeout = 2 * time.Second

// HasLostWriter reports whether the voter has ceased to receive batches. It could then not learn the result of a request.
func (v *Voter) HasLostWriter() bool {
	silence := v.options.Liveness.GetSilenceDuration(v.options.Store.GetHead().Index)
	return silence >= isolationTimeout && silence != liveness.UnknownSilence
}
