package voter

import (
	"context"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/platform/eventloop"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

const (
	// firstRepeatDelay exceeds the time between the reports of a core that is not busy.
	firstRepeatDelay = consensus.ReportInterval + maxReportGap
	// maxRepeatCount repeats a report for 5 s, which outlasts a range delete of millions of keys. That is no reason for an election.
	maxRepeatCount = int(5 * time.Second / consensus.ReportInterval)
)

// reportRepeater queues a link's latest report again while it has no successor, as after a datagram or while the core is busy.
//
// It uses the event loop's timer. A timer of package time belongs to one processor, and while no other is idle,
// it does not fire until that processor has finished marking for the garbage collector, which can take 400 ms (K37).
type reportRepeater struct {
	timer *eventloop.Timer

	mutex          sync.Mutex
	report         *consensus.Report
	remainingCount int
}

// newReportRepeater returns a repeater that sends to reports until ctx ends.
func newReportRepeater(ctx context.Context, reports chan<- *consensus.Report) *reportRepeater {
	r := new(reportRepeater)
	r.timer = eventloop.NewTimer(func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		trySend(reports, r.report)
		if r.remainingCount--; r.remainingCount > 0 && ctx.Err() == nil {
			r.timer.Reset(consensus.ReportInterval)
		}
	})
	return r
}

// scheduleRepeat replaces the report, and makes its first repeat due after delay.
func (r *reportRepeater) scheduleRepeat(report *consensus.Report, delay time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report, r.remainingCount = report, maxRepeatCount
	r.timer.Reset(delay)
}
