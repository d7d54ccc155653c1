package history

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store/archive"
)

const (
	backlogInterval = 250 * time.Millisecond
	// backlogTimeout bounds the delay that a paused voter adds to the writer's throttle.
	backlogTimeout = 750 * time.Millisecond
)

// BacklogMonitor tells the writer how far the voters' archives are behind. The zero value is ready to use.
type BacklogMonitor struct{ backlogBits atomic.Uint64 }

// GetBacklog returns the latest result of measureBacklog.
func (m *BacklogMonitor) GetBacklog() float64 { return math.Float64frombits(m.backlogBits.Load()) }

// Run measures until ctx ends. It asks the other voters only while the fetcher's node is the writer, and changes are saved or throttled.
func (m *BacklogMonitor) Run(ctx context.Context, fetcher *Fetcher) {
	var measuredCursor uint64
	for clock.Sleep(ctx, backlogInterval) {
		head, sources := fetcher.saved.GetHead(), []archive.Source{fetcher.Local.archive}
		isWriter := head.Membership != nil && head.Membership.GetWriter().Address == fetcher.address
		if isWriter && (head.Cursor != measuredCursor || m.GetBacklog() > 0) {
			sources = append(sources, fetcher.ListSources()...)
		}
		measuredCursor = head.Cursor
		m.backlogBits.Store(math.Float64bits(measureBacklog(ctx, sources)))
	}
}

// measureBacklog returns the least backlog that half of the working archives stay within. So a slow
// minority slows nobody (I10), and copies from the others. An archive that fails or is disabled stops no write.
func measureBacklog(ctx context.Context, sources []archive.Source) float64 {
	ctx, cancel := context.WithTimeout(ctx, backlogTimeout)
	defer cancel()
	var backlogs []float64
	for _, listing := range archive.FetchListings(ctx, sources, nil) {
		if listing != nil && listing.IsArchiving {
			backlogs = append(backlogs, listing.Backlog)
		}
	}
	if len(backlogs) == 0 {
		return 0
	}
	slices.Sort(backlogs)
	return backlogs[(len(backlogs)-1)/2]
}
