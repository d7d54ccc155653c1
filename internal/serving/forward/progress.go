package forward

import (
	"context"
	"time"

	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// A node reports its progress until reportDuration after its store has applied busySize bytes within that time.
	// So a cluster with few writes sends no reports, and a path that carries less slows no import.
	busySize       = 512 << 10
	reportDuration = 2 * time.Second
)

// NewProgressReport returns the message that reports the applied index for region. The writer
// slows writes while a whole region falls behind, whether or not anybody writes there.
func (s *Session) NewProgressReport(region string) *peerpb.ForwardRequest {
	report := s.newMessage(nil)
	report.ProgressRegion = region
	return report
}

// activityMeter tells whether the journal is busy. The zero value is ready.
type activityMeter struct {
	// startSize is the total at startTime.
	startSize              int64
	startTime, busyEndTime time.Duration
}

// observeTotal takes the bytes that the store has applied so far, and reports whether it is busy.
func (m *activityMeter) observeTotal(appliedSize int64, now time.Duration) bool {
	isBusy := appliedSize-m.startSize >= busySize
	if isBusy && m.startTime != 0 {
		m.busyEndTime = now + reportDuration
	}
	if isBusy || m.startTime == 0 || now >= m.startTime+reportDuration {
		m.startSize, m.startTime = appliedSize, now
	}
	return now < m.busyEndTime
}

func (f *Forwarder) isReportDue(activity *activityMeter) bool {
	return f.options.FeedsRegion != nil && f.options.FeedsRegion() && f.options.Store.GetHead().GetFeatures().HasProgressReports &&
		activity.observeTotal(f.options.Store.GetStats().AppliedBytes, f.options.Clock.GetElapsed())
}

// sendProgressReport uses a stream of its own, because the writer does not read one whose write has to wait.
func (c *connectionSet) sendProgressReport(ctx context.Context) {
	c.forwarder.updateSession(func(session *Session) {
		if session.GetPendingCount() == 0 {
			c.forwarder.skipToHead(session)
		}
	})
	c.connectToWriter(ctx)
	if c.membership != nil && !c.hasProgressStream {
		c.hasProgressStream = true
		c.startStreams(progressClass, transport.ClassJournal, 1)
	}
	c.forwarder.reportDue.Notify()
}
