package batch

import (
	"math"
	"time"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
)

// The format versions, which cover batches, snapshots and the kinds of request.
const (
	FormatVersion1 = 1
	// FormatVersion2 adds the cluster state, times, authors and the reasons of refusals.
	FormatVersion2 = 2
	// FormatVersion3 has the layout of version 2, and adds the records that journal/format-version-4.md lists.
	FormatVersion3 = 3
	// FormatVersion4 adds what Features lists.
	FormatVersion4 = 4
	// FormatVersion5 has the batches of version 4, and adds Cluster.HasSecureHashes.
	FormatVersion5 = 5
	// LatestFormatVersion is that of a new cluster. An existing one gets it from an upgrade request.
	LatestFormatVersion = FormatVersion5
)

// unboundedChangeTime stands for changes whose times were not recorded. The current time is no bound of those, because a clock can step back.
const unboundedChangeTime = math.MaxInt64

// Cluster is what the journal up to some batch says about the cluster itself, apart from its voters.
type Cluster struct {
	// FormatVersion is the highest version of any batch.
	FormatVersion uint32
	// Uptime is the sum of the times for which the writers have worked, each on its own
	// monotonic clock. It never runs faster than real time, so nothing that it times ends early.
	Uptime time.Duration
	// MaxChangeTime is the highest time of any batch with changes, in Unix nanoseconds. It is 0 until
	// the first batch with Features.HasChangeTimeBound, which counts too. If changes precede that batch, it is unboundedChangeTime.
	MaxChangeTime int64
	State         *clusterstate.State
}

// HasSecureHashes reports whether the index and snapshots hold the kv.SecureHash of each value, and voters vouch for batches and snapshots.
func (c Cluster) HasSecureHashes() bool { return c.FormatVersion >= FormatVersion5 }

// ApplyBatch returns the cluster after b.
func (c Cluster) ApplyBatch(b Batch) Cluster {
	next := Cluster{
		FormatVersion: max(c.FormatVersion, b.GetFormatVersion()),
		Uptime:        max(c.Uptime, b.GetUptime()),
		State:         c.State.ApplyChanges(b.GetStateChanges()...),
		MaxChangeTime: c.MaxChangeTime,
	}
	next.recordChangeTime(b)
	return next
}

func (c *Cluster) recordChangeTime(b Batch) {
	hasChanges := b.readUint64(cursorOffset) > b.GetPreviousCursor()
	switch {
	case !c.GetFeatures().HasChangeTimeBound || b.GetTime().IsZero():
	case c.MaxChangeTime == 0 && b.GetPreviousCursor() > Genesis.Cursor:
		c.MaxChangeTime = unboundedChangeTime
	case c.MaxChangeTime == 0 || hasChanges:
		c.MaxChangeTime = max(c.MaxChangeTime, b.GetTime().UnixNano())
	}
}
