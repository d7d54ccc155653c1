package consensus

import (
	"fmt"
	"slices"
	"time"
)

// These checks end the incarnation of a reverted voter early, mostly before it forks an epoch. Safety does not depend on them (I16).

// maxSentTimestampCount covers 4 s of reports under load, and 200 s without a writer.
const maxSentTimestampCount = 4096

// sentTimestamps holds the timestamps of a process's latest reports, in ascending order. A timestamp
// counts nanoseconds, so a reverted process does not repeat one, whether or not its clock was reverted too.
type sentTimestamps []time.Duration

func (s *sentTimestamps) addTimestamp(timestamp time.Duration) {
	*s = append((*s)[max(len(*s)+1-maxSentTimestampCount, 0):], timestamp)
}

// omitsTimestamp reports whether timestamp is after the oldest one, and is not in the list.
func (s sentTimestamps) omitsTimestamp(timestamp time.Duration) bool {
	index, found := slices.BinarySearch(s, timestamp)
	return index > 0 && !found
}

// checkReverted returns an error if report shows something that this incarnation has sent and forgotten.
func (m *StateMachine) checkReverted(report *Report) error {
	echo := report.Echo
	if echo.Incarnation == m.state.Incarnation && (echo.Timestamp > m.self.report.Timestamp || m.reporter.sentTimestamps.omitsTimestamp(echo.Timestamp)) {
		return fmt.Errorf("%w: %s has a report that this voter does not remember sending", ErrReverted, report.Name)
	}
	return nil
}

// checkOwnEpoch returns an error if report shows a batch of the writer's epoch that the writer's log lacks. w may be nil.
func (w *Writer) checkOwnEpoch(report *Report) error {
	last := report.Last
	if w == nil || last.Epoch != w.state.Epoch || last.Index < w.log.base.Index || w.log.containsPosition(last) {
		return nil
	}
	// After a wrong force-quorum, another history can have another writer in the same epoch. Only a vote shows whose batch it is.
	if report.Vote != w.state.Incarnation {
		return nil
	}
	return fmt.Errorf("%w: %s has the batch %v, which this writer does not remember sealing", ErrReverted, report.Name, last)
}

// hasForgotten reports whether the sender of report no longer remembers a report that it has echoed in previous. The recipient
// then goes on echoing previous, whose timestamp the sender has forgotten too.
func hasForgotten(report, previous *Report) bool {
	return report.Echo.Incarnation == previous.Echo.Incarnation && report.Echo.Timestamp < previous.Echo.Timestamp
}
