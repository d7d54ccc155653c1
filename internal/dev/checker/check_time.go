package checker

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/dosmark/tidemark/api"
)

const (
	// staleNoticeTimeout is the bound of I9.
	staleNoticeTimeout = 2 * time.Second
	// maxLiveLag adds the time that a saved write may take to reach the farthest region.
	maxLiveLag = staleNoticeTimeout + 250*time.Millisecond
)

// observation says that a client had received cursor by time.
type observation struct {
	time     time.Duration
	cursor   uint64
	endpoint string
}

func (o observation) String() string {
	return fmt.Sprintf("%s had shown cursor %d at %v", o.endpoint, o.cursor, o.time)
}

// frontier holds the observations that raised the greatest known cursor, in order.
type frontier []observation

func (f frontier) addObservation(next observation) frontier {
	if len(f) > 0 && f[len(f)-1].cursor >= next.cursor {
		return f
	}
	return append(f, next)
}

// getNewestBefore returns the greatest cursor that was known before instant.
func (f frontier) getNewestBefore(instant time.Duration) observation {
	count := sort.Search(len(f), func(index int) bool { return f[index].time >= instant })
	if count == 0 {
		return observation{}
	}
	return f[count-1]
}

// buildFrontiers returns the frontier of the whole cluster and that of each endpoint.
func buildFrontiers(history *History) (frontier, map[string]frontier) {
	var observations []observation
	for _, write := range history.Writes {
		for _, attempt := range write.Attempts {
			observations = append(observations, observation{attempt.End, attempt.Cursor, attempt.Endpoint})
		}
	}
	for _, read := range history.Reads {
		observations = append(observations, observation{read.End, read.Cursor, read.Endpoint})
	}
	for _, watch := range history.Watches {
		for _, update := range watch.Updates {
			// An update may only repeat the requested cursor, which the node need not have reached.
			if update.Cursor > watch.AfterCursor {
				observations = append(observations, observation{update.Time, update.Cursor, watch.Endpoint})
			}
		}
	}
	slices.SortFunc(observations, func(a, b observation) int { return cmp.Compare(a.time, b.time) })
	var global frontier
	byEndpoint := make(map[string]frontier)
	for _, next := range observations {
		global, byEndpoint[next.endpoint] = global.addObservation(next), byEndpoint[next.endpoint].addObservation(next)
	}
	return global, byEndpoint
}

// reader is the source of a read, as far as confirmations tell them apart.
type reader struct {
	endpoint string
	isStale  bool
}

// excusesReader reports whether the confirmation has said that r may answer from before it.
func (c *Confirmation) excusesReader(r reader, nodeNames map[string]string) bool {
	name, hasName := nodeNames[r.endpoint]
	return r.isStale && (c.HasUnnamedExpired || slices.Contains(c.Expired, name) || !hasName && len(c.Expired) > 0)
}

// buildConfirmedFrontier returns the cursors that the fleet has confirmed for r. known is the frontier of the cluster.
func buildConfirmedFrontier(history *History, known frontier, r reader) frontier {
	confirmed := frontier{}
	for _, c := range slices.SortedFunc(slices.Values(history.Confirmations), func(a, b Confirmation) int { return cmp.Compare(a.End, b.End) }) {
		if !c.IsCursorOnly {
			c.Cursor = max(c.Cursor, known.getNewestBefore(c.Start).cursor)
		}
		if !c.excusesReader(r, history.NodeNames) {
			confirmed = confirmed.addObservation(observation{c.End, c.Cursor, "a confirmation on " + c.Endpoint})
		}
	}
	return confirmed
}

// checkRealTime compares each operation's cursor with those known before it
// began. With the journal's replay, this proves strict serializability across all
// keys in O(n log n): the cursors are the linearization.
func (a *analysis) checkRealTime() {
	global, byEndpoint := buildFrontiers(a.history)
	confirmed := map[reader]frontier{}
	realTime := a.report.GetResult(PromiseRealTime)
	for index, write := range a.history.Writes {
		// precedingCursor is the state that the write was evaluated on.
		result := write.GetResult()
		precedingCursor := result.Cursor
		if a.cursors[index] != 0 {
			precedingCursor = a.cursors[index] - 1
		} else if result.Outcome != api.Outcome_OUTCOME_SAVED && result.Code != api.WriteCode_WRITE_CODE_CONDITION_FAILED {
			continue
		}
		known := global.getNewestBefore(write.Attempts[0].Start)
		realTime.recordCheck(precedingCursor >= known.cursor, func() string {
			return fmt.Sprintf("%+v was evaluated at cursor %d, but %v", *write, precedingCursor, known)
		})
	}
	for index := range a.history.Reads {
		read := &a.history.Reads[index]
		if read.AtCursor != 0 {
			continue
		}
		requireCursor := func(promise Promise, known observation) {
			a.report.GetResult(promise).recordCheck(read.Cursor >= known.cursor, func() string { return fmt.Sprintf("%v, but %v", read, known) })
		}
		requireCursor(PromiseMonotonicity, byEndpoint[read.Endpoint].getNewestBefore(read.Start))
		source := reader{read.Endpoint, read.Stale}
		if read.IsMirror {
			source = reader{} // No confirmation excuses a leased mirror.
		}
		if confirmed[source] == nil {
			confirmed[source] = buildConfirmedFrontier(a.history, global, source)
		}
		if known := confirmed[source].getNewestBefore(read.Start); known.cursor != 0 && !read.AllowsStale {
			if read.IsMirror && !a.journal.hasChangedSince(read, known.cursor) {
				known.cursor = 0 // A confirmation waits only for the mirrors of its keys, so the others may report an older cursor.
			}
			requireCursor(PromiseConfirmations, known)
		}
		if read.Linearizable {
			requireCursor(PromiseRealTime, global.getNewestBefore(read.Start))
		}
		if read.MaxStaleness != 0 {
			requireCursor(PromiseReadOptions, global.getNewestBefore(read.Start-read.MaxStaleness))
		}
		if !read.Stale {
			requireCursor(PromiseLiveReads, global.getNewestBefore(read.Start-maxLiveLag))
		}
	}
}

// checkStaleNotices covers each watch that was open when an outage began.
func (a *analysis) checkStaleNotices() {
	staleNotices := a.report.GetResult(PromiseStaleNotices)
	for _, outage := range a.history.Outages {
		for _, watch := range a.history.Watches {
			if watch.Updates[0].Time > outage.Time || watch.End < outage.Time || !slices.Contains(outage.Endpoints, watch.Endpoint) {
				continue
			}
			delay := watch.findNotice(outage.Time) - outage.Time
			staleNotices.recordCheck(delay <= staleNoticeTimeout, func() string {
				return fmt.Sprintf("watch %+v had no notice for %v after the outage at %v", watch.Call, delay, outage.Time)
			})
			a.report.SlowestNotice = max(a.report.SlowestNotice, delay)
		}
	}
}

// findNotice returns the first instant from start on at which the subscriber
// knew that it was stale: its last update said so, or its stream had ended.
func (w *Watch) findNotice(start time.Duration) time.Duration {
	count := sort.Search(len(w.Updates), func(index int) bool { return w.Updates[index].Time > start })
	for _, update := range w.Updates[count-1:] {
		if update.Stale {
			return max(update.Time, start)
		}
	}
	return w.End
}
