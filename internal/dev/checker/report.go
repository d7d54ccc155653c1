package checker

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dosmark/tidemark/api"
)

// maxExampleCount bounds the violations that a Result describes.
const maxExampleCount = 5

// Promise is a property that Check verifies.
type Promise string

// The promises. docs/guarantees.md defines their identifiers.
const (
	PromiseDurability      Promise = "P1 every node keeps every saved write"
	PromiseOnlySaved       Promise = "P2 no node shows a refused or corrupt write"
	PromiseOneOrder        Promise = "P3 each write has one cursor, and each cursor one write"
	PromiseConditions      Promise = "P3 conditions are evaluated at the write's cursor"
	PromiseRealTime        Promise = "P3 cursors respect real time"
	PromiseLinearizability Promise = "P3 each key is linearizable (Porcupine)"
	PromiseCounters        Promise = "F2 each counter equals its saved increments"
	PromiseReadState       Promise = "P4 a read shows the state at its cursor"
	PromiseReadOptions     Promise = "P4 a read meets its cursor and staleness bounds"
	PromiseRequestIDs      Promise = "I4 a repeated request ID returns the first outcome"
	PromiseMonotonicity    Promise = "I7 no node or client goes back to an older cursor"
	PromiseWatches         Promise = "I8 a watch delivers each change once, in order"
	PromiseLiveReads       Promise = "I9 a read that lags is marked stale"
	PromiseStaleNotices    Promise = "I9 subscribers hear of an outage within 2 s"
	PromiseConfirmations   Promise = "I13 no node or leased mirror answers from before a confirmed cursor"
	PromiseMirrors         Promise = "I18 a mirror shows the state of its prefixes at its cursor"
	PromiseLocks           Promise = "I15 no guarded write is saved after its lock was lost"
	PromiseLeases          Promise = "I15 no lease ends early"
	PromiseTTLs            Promise = "I15 no key is served after its TTL"
	PromiseIncrements      Promise = "F2 each increment applies once and returns its sum"
	PromiseRecovery        Promise = "I6 the cluster recovers once faults end"
)

var allPromises = []Promise{
	PromiseDurability, PromiseOnlySaved, PromiseOneOrder, PromiseConditions, PromiseRealTime,
	PromiseLinearizability, PromiseCounters, PromiseReadState, PromiseReadOptions, PromiseRequestIDs,
	PromiseMonotonicity, PromiseWatches, PromiseLiveReads, PromiseStaleNotices, PromiseConfirmations,
	PromiseMirrors, PromiseLocks, PromiseLeases, PromiseTTLs, PromiseIncrements, PromiseRecovery,
}

// Result is the verdict on one promise.
type Result struct {
	Promise        Promise `json:"promise"`
	CheckCount     int     `json:"checked"`
	ViolationCount int     `json:"violations"`
	// Examples describes the first violations.
	Examples []string `json:"examples,omitempty"`
}

// recordCheck counts one check, and a violation unless it holds. describe is called only for a violation.
func (r *Result) recordCheck(holds bool, describe func() string) {
	r.CheckCount++
	if holds {
		return
	}
	if r.ViolationCount++; len(r.Examples) < maxExampleCount {
		r.Examples = append(r.Examples, describe())
	}
}

// Report is the verdict on a history.
type Report struct {
	// Writes counts the writes by outcome and, unless saved, by cause.
	Writes      map[string]int `json:"writes"`
	ReadCount   int            `json:"reads"`
	FailedReads map[string]int `json:"failed_reads"`
	EventCount  int            `json:"watch_events"`
	// SlowestNotice is the longest time from an outage until a subscriber heard of it.
	SlowestNotice time.Duration `json:"slowest_notice_ns,omitempty"`
	Results       []*Result     `json:"results"`
}

func newReport(history *History) *Report {
	report := &Report{Writes: map[string]int{}, ReadCount: len(history.Reads), FailedReads: history.FailedReads}
	for _, promise := range allPromises {
		report.Results = append(report.Results, &Result{Promise: promise})
	}
	for _, write := range history.Writes {
		report.Writes[describeOutcome(write.GetResult().Outcome, write.GetResult().Code)]++
	}
	for _, watch := range history.Watches {
		for _, update := range watch.Updates {
			report.EventCount += len(update.Events)
		}
	}
	return report
}

// describeOutcome returns a key of Report.Writes, such as "refused: storage_failed".
func describeOutcome(outcome api.Outcome, code api.WriteCode) string {
	description := strings.TrimPrefix(outcome.String(), "OUTCOME_")
	if code != api.WriteCode_WRITE_CODE_UNSPECIFIED {
		description += ": " + strings.TrimPrefix(code.String(), "WRITE_CODE_")
	}
	return strings.ToLower(description)
}

// GetResult returns the verdict on one promise.
func (r *Report) GetResult(promise Promise) *Result {
	return r.Results[slices.Index(allPromises, promise)]
}

// GetViolationCount returns the number of violations of all promises.
func (r *Report) GetViolationCount() int {
	count := 0
	for _, result := range r.Results {
		count += result.ViolationCount
	}
	return count
}

// String formats the report for people.
func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "Writes: %s\nReads: %d answered; failed: %s\nWatch events: %d\n\n",
		formatCounts(r.Writes), r.ReadCount, formatCounts(r.FailedReads), r.EventCount)
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PROMISE\tCHECKED\tVIOLATIONS")
	for _, result := range r.Results {
		fmt.Fprintf(table, "%s\t%d\t%d\n", result.Promise, result.CheckCount, result.ViolationCount)
	}
	table.Flush()
	for _, result := range r.Results {
		for _, example := range result.Examples {
			fmt.Fprintf(&text, "\nViolation of %q:\n  %s\n", result.Promise, example)
		}
	}
	return text.String()
}

func formatCounts(counts map[string]int) string {
	if len(counts) == 0 {
		return "none"
	}
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[name], name))
	}
	return strings.Join(parts, ", ")
}
