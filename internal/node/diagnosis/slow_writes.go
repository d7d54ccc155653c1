package diagnosis

import (
	"log/slog"
	"strings"
	"time"

	"github.com/dosmark/tidemark/internal/model/stage"
)

const (
	// slowWriteThreshold exceeds the duration of a healthy write between any regions.
	slowWriteThreshold = 500 * time.Millisecond
	// logDelay is the number of intervals that a record waits for the writer's measurements of the same time.
	logDelay = 2
	// logPause is the least number of intervals between two records.
	logPause = 10

	// These stand in place of a stage.
	stageWriterChange = "writer_change"
	stageUnknown      = "unknown"
)

// slowWriteLog writes one record for all the slow writes since the previous one.
type slowWriteLog struct {
	logger *slog.Logger
	meter  meter
	// pending holds the slow writes that are not logged yet, and attributes explain the slowest of them.
	pending    summary
	attributes []any
	// slowestAge and pendingAge count the intervals since that write, and since the first of pending.
	slowestAge, pendingAge int
	// pauseCount is the number of intervals until the next record may be written.
	pauseCount int
}

func (l *slowWriteLog) endInterval(report *Report, m *measurements) {
	l.meter.advanceWindow()
	latest := l.meter.intervals[windowLength-1]
	l.slowestAge, l.pendingAge, l.pauseCount = l.slowestAge+1, l.pendingAge+1, l.pauseCount-1
	if l.pending.count == 0 {
		l.pendingAge = 0
	}
	if latest.max > l.pending.max {
		l.slowestAge = 0
	}
	if l.pending = l.pending.addSummary(latest); l.pending.count == 0 {
		return
	}
	if l.slowestAge <= logDelay { // Later windows may no longer hold the cause.
		l.attributes = explainDuration(l.pending.max, report, m)
	}
	if l.pendingAge >= logDelay && l.pauseCount <= 0 {
		l.logger.Warn("slow writes", append([]any{"count", l.pending.count, "slowest", roundDuration(l.pending.max)}, l.attributes...)...)
		l.pending, l.pauseCount = summary{}, logPause
	}
}

// explainDuration names the stage with the longest duration in the window of a write that took duration.
func explainDuration(duration time.Duration, report *Report, m *measurements) []any {
	durations := splitDuration(duration, report.MaxStageMicros, m.stages[stage.Apply].max)
	slowest := stage.Stage(stageUnknown)
	for name, stageDuration := range durations {
		if stageDuration > durations[slowest] {
			slowest = name
		}
	}
	if m.isWriterNew && (slowest == stage.Forward || slowest == stageUnknown) {
		slowest = stageWriterChange
	}
	return []any{"stage", string(slowest), "longest_stages", stage.FormatDurations(durations), "writer", m.Writer, "bottlenecks", report.DescribeBottlenecks()}
}

// DescribeBottlenecks returns the descriptions on one line.
func (r *Report) DescribeBottlenecks() string {
	var descriptions []string
	for _, bottleneck := range r.GetBottlenecks() {
		descriptions = append(descriptions, bottleneck.Description)
	}
	return strings.Join(descriptions, "; ")
}
