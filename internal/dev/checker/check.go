package checker

import (
	"fmt"
	"slices"

	"github.com/dosmark/tidemark/api"
)

// analysis is the state of one Check.
type analysis struct {
	history *History
	report  *Report
	// cursors holds the cursor of each write that changed data, by index in
	// History.Writes, and otherwise 0.
	cursors []uint64
	journal *journal
}

// Check verifies every promise against a history.
func Check(history *History) *Report {
	a := &analysis{history: history, report: newReport(history), cursors: make([]uint64, len(history.Writes))}
	a.locateWrites()
	a.journal = replayWrites(a.orderWrites())
	a.checkRequestIDs()
	a.checkConditions()
	a.checkReads()
	a.checkWatches()
	a.checkRealTime()
	a.checkStaleNotices()
	a.checkLinearizability()
	a.checkLocks()
	a.checkTTLs()
	a.checkIncrements()
	recovery := a.report.GetResult(PromiseRecovery)
	for _, step := range history.FinalSteps {
		recovery.recordCheck(step.Failure == "", func() string { return "could not " + step.Description + ": " + step.Failure })
	}
	return a.report
}

// locateWrites finds the cursor of each write: in its outcome or, if that stayed
// unknown, in the first record that shows its value.
func (a *analysis) locateWrites() {
	for index, write := range a.history.Writes {
		if result := write.GetResult(); result.Outcome == api.Outcome_OUTCOME_SAVED && len(write.Puts) > 0 {
			a.cursors[index] = result.Cursor
		}
	}
	for _, read := range a.history.Reads {
		a.checkProvenance(read.Call, read.Records)
	}
	for _, watch := range a.history.Watches {
		for _, update := range watch.Updates {
			a.checkProvenance(watch.Call, update.Events)
		}
	}
}

// checkProvenance verifies that each value comes from a write that was not
// refused, and that all nodes show that write at the same cursor.
func (a *analysis) checkProvenance(call Call, records []Record) {
	onlySaved, oneOrder := a.report.GetResult(PromiseOnlySaved), a.report.GetResult(PromiseOneOrder)
	for _, record := range records {
		if record.WriteID == 0 {
			continue
		}
		index := int(record.WriteID) - 1
		if index < 0 || index >= len(a.history.Writes) {
			onlySaved.recordCheck(false, func() string { return fmt.Sprintf("%+v showed %+v, whose value no client sent", call, record) })
			continue
		}
		write := a.history.Writes[index]
		describe := func() string { return fmt.Sprintf("%+v showed %+v from write %+v", call, record, *write) }
		isRefused := write.GetResult().Outcome == api.Outcome_OUTCOME_REFUSED
		if onlySaved.recordCheck(!isRefused, describe); isRefused {
			continue
		}
		if a.cursors[index] == 0 {
			a.cursors[index] = record.Version
		}
		oneOrder.recordCheck(record.Version == a.cursors[index], describe)
	}
}

// orderWrites verifies that no two writes share a cursor and that none is skipped.
func (a *analysis) orderWrites() map[uint64]*Write {
	oneOrder := a.report.GetResult(PromiseOneOrder)
	writesByCursor := make(map[uint64]*Write)
	for index, write := range a.history.Writes {
		if cursor := a.cursors[index]; cursor != 0 {
			other := writesByCursor[cursor]
			oneOrder.recordCheck(other == nil, func() string { return fmt.Sprintf("cursor %d holds both %+v and %+v", cursor, *other, *write) })
			writesByCursor[cursor] = write
		}
	}
	for cursor := range writesByCursor {
		if previous := cursor - 1; a.history.IsExclusive && previous > a.history.BaseCursor {
			oneOrder.recordCheck(writesByCursor[previous] != nil, func() string { return fmt.Sprintf("no saved write has cursor %d", previous) })
		}
	}
	return writesByCursor
}

func (a *analysis) checkRequestIDs() {
	requestIDs := a.report.GetResult(PromiseRequestIDs)
	for _, write := range a.history.Writes {
		result := write.GetResult()
		if result.Code == api.WriteCode_WRITE_CODE_REQUEST_ID_REUSED { // No client uses an ID for two writes.
			requestIDs.recordCheck(false, func() string {
				return fmt.Sprintf("%+v was refused for another client's use of its request ID", *write)
			})
		}
		if len(write.Attempts) == 1 {
			continue
		}
		disagrees := slices.ContainsFunc(write.Attempts, func(attempt Attempt) bool {
			return attempt.Outcome != api.Outcome_OUTCOME_UNKNOWN && (attempt.Outcome != result.Outcome || attempt.Cursor != result.Cursor)
		})
		requestIDs.recordCheck(!disagrees, func() string { return fmt.Sprintf("the attempts of %+v disagree", *write) })
	}
}

func (a *analysis) checkConditions() {
	conditions := a.report.GetResult(PromiseConditions)
	for index, write := range a.history.Writes {
		if cursor := a.cursors[index]; cursor != 0 && len(write.Conditions) > 0 {
			conditions.recordCheck(a.journal.satisfiesConditions(write.Conditions, cursor-1), func() string {
				return fmt.Sprintf("%+v was saved although a condition was false at cursor %d", *write, cursor-1)
			})
		} else if result := write.GetResult(); result.Code == api.WriteCode_WRITE_CODE_CONDITION_FAILED {
			conditions.recordCheck(!a.journal.satisfiesConditions(write.Conditions, result.Cursor), func() string {
				return fmt.Sprintf("%+v was refused although all conditions held at cursor %d", *write, result.Cursor)
			})
		}
	}
}

func (a *analysis) checkReads() {
	readState, readOptions := a.report.GetResult(PromiseReadState), a.report.GetResult(PromiseReadOptions)
	for index := range a.history.Reads {
		read := &a.history.Reads[index]
		expected := a.journal.getRecords(read)
		result := readState
		if read.IsMirror {
			result = a.report.GetResult(PromiseMirrors)
		} else if read.IsFinal {
			result = a.report.GetResult(PromiseDurability)
			a.checkCounters(read)
		}
		result.recordCheck(read.Cursor > 0 && slices.Equal(expected, read.Records), func() string {
			return fmt.Sprintf("%v: %s", read, describeDifference(expected, read.Records))
		})
		if read.MinCursor != 0 || read.AtCursor != 0 {
			readOptions.recordCheck(read.Cursor >= read.MinCursor && (read.AtCursor == 0 || read.Cursor == read.AtCursor), read.String)
		}
	}
}

// checkCounters compares each counter in a final read with the number of its increments.
func (a *analysis) checkCounters(read *Read) {
	counts := make(map[Key]int)
	for _, record := range read.Records {
		counts[record.Key] = int(record.Count)
	}
	for _, key := range counterGroup.listKeys() {
		if incrementCount := countChangesThrough(a.journal.changesByKey[key], read.Cursor); incrementCount > 0 {
			a.report.GetResult(PromiseCounters).recordCheck(counts[key] == incrementCount, func() string {
				return fmt.Sprintf("counter %d on %s is %d after %d saved increments", key, read.Endpoint, counts[key], incrementCount)
			})
		}
	}
}

func (a *analysis) checkWatches() {
	watches := a.report.GetResult(PromiseWatches)
	for _, watch := range a.history.Watches {
		if watch.IsMirror {
			continue
		}
		cursor := watch.AfterCursor
		// pending holds the first part of a transaction that spans several updates.
		var pending []Record
		for _, update := range watch.Updates {
			events := slices.Concat(pending, update.Events)
			if cursor == 0 {
				cursor = findStartCursor(update)
			}
			isOrdered := slices.IsSortedFunc(events, func(a, b Record) int { return int(a.Version) - int(b.Version) })
			slices.SortFunc(events, compareChanges)
			completeCount := countChangesThrough(events, update.Cursor)
			expected := a.journal.getChanges(watch.Group, cursor, update.Cursor)
			watches.recordCheck(update.Cursor >= cursor && isOrdered && slices.Equal(expected, events[:completeCount]), func() string {
				return fmt.Sprintf("watch %+v of group %d moved from cursor %d to %d at %v (events in order: %t): %s",
					watch.Call, watch.Group, cursor, update.Cursor, update.Time, isOrdered, describeDifference(expected, events[:completeCount]))
			})
			cursor, pending = update.Cursor, events[completeCount:]
		}
	}
}

// findStartCursor takes the first update of a watch that began at the node's cursor.
func findStartCursor(first Update) uint64 {
	if len(first.Events) > 0 {
		return first.Events[0].Version - 1
	}
	return first.Cursor
}

// String describes the read without its records.
func (r *Read) String() string {
	return fmt.Sprintf("read %+v of keys %v or group %d (min cursor %d, at cursor %d, linearizable %t, max staleness %v) at cursor %d, stale %t",
		r.Call, r.Keys, r.Group, r.MinCursor, r.AtCursor, r.Linearizable, r.MaxStaleness, r.Cursor, r.Stale)
}

func describeDifference(expected, actual []Record) string {
	index := 0
	for index < min(len(expected), len(actual)) && expected[index] == actual[index] {
		index++
	}
	return fmt.Sprintf("expected %d records and got %d; at index %d expected %+v and got %+v", len(expected), len(actual),
		index, expected[index:min(index+1, len(expected))], actual[index:min(index+1, len(actual))])
}
