// Package checker tests a running cluster against Tidemark's promises, using
// only its public API.
//
// A Run sends writes, reads and watches, and records every request and response
// in a History. Check then rebuilds the journal from the writes' outcomes, and
// compares every response with it. The package shares no code with the nodes.
//
// Every write that can change data puts a value that contains the write's ID.
// So each record that a node shows names the one write that produced it.
package checker

import (
	"time"

	"github.com/dosmark/tidemark/api"
)

// Key is the index of a key. Each groupSize consecutive keys share a prefix.
type Key int32

// Group is the index of a prefix, or AllGroups.
type Group int32

const (
	groupSize = 16
	// AllGroups is the prefix of the whole run.
	AllGroups Group = -1
	// counterGroup is written only by conditional increments.
	counterGroup Group = 0
)

func (k Key) getGroup() Group { return Group(k / groupSize) }

func (g Group) getKey(offset int) Key { return Key(int(g)*groupSize + offset) }

func (g Group) containsKey(key Key) bool { return g == AllGroups || key.getGroup() == g }

// WriteID is a write's index in History.Writes, plus 1.
type WriteID int32

// corruptValue is the WriteID of a value that no write produced.
const corruptValue WriteID = -1

// Record is a key as a node showed it. An absent key has only Key set, and a
// deletion in a watch also has Version.
type Record struct {
	Key     Key
	WriteID WriteID
	// Count is the value of a counter.
	Count   int32
	Version uint64
}

// Call is the part that all requests share. Times count from the start of the
// run, on the checker's monotonic clock.
type Call struct {
	Endpoint   string
	Start, End time.Duration
}

// Condition holds if Key has Version.
type Condition struct {
	Key     Key
	Version uint64
}

// Write is one transaction, with all attempts that carried its request ID.
type Write struct {
	ID         WriteID
	Conditions []Condition
	// Puts is empty only if the write deletes a key that never exists.
	Puts          []Key
	Count         int32
	Deletes       []Key
	DeletedGroups []Group
	IsPush        bool
	// Attempts is never empty, and its first element began first.
	Attempts []Attempt
}

// Attempt is one request of a write and its response.
type Attempt struct {
	Call
	Outcome api.Outcome
	Code    api.WriteCode
	Cursor  uint64
}

// GetResult returns the first attempt with a definite outcome, or else the last.
func (w *Write) GetResult() Attempt {
	for _, attempt := range w.Attempts {
		if attempt.Outcome != api.Outcome_OUTCOME_UNKNOWN {
			return attempt
		}
	}
	return w.Attempts[len(w.Attempts)-1]
}

// Read is a successful get, multi-get or list.
type Read struct {
	Call
	// Keys is nil for a list of Group.
	Keys         []Key
	Group        Group
	MinCursor    uint64
	AtCursor     uint64
	Linearizable bool
	MaxStaleness time.Duration
	// IsFinal marks the list of all keys that each endpoint answers after the last write.
	IsFinal bool
	// IsMirror marks a read of a mirror. No confirmation covers one that AllowsStale.
	IsMirror, AllowsStale bool

	Cursor  uint64
	Stale   bool
	Records []Record
}

// Watch is one watch stream, from its request to its end.
type Watch struct {
	Call
	Group Group
	// AfterCursor is 0 if the watch began at the node's cursor.
	AfterCursor uint64
	// IsMirror marks the watch of a mirror, whose updates hold only Time and Stale. Its events are recorded as reads.
	IsMirror bool
	Updates  []Update
}

// Update is one response of a watch.
type Update struct {
	Time   time.Duration
	Cursor uint64
	Stale  bool
	Events []Record
}

// Confirmation is a successful wait for the fleet.
type Confirmation struct {
	Call
	Cursor uint64
	// Unless IsCursorOnly is set, it also covers every cursor that was known at its start.
	IsCursorOnly bool
	// Expired names the nodes that may still answer from before it, if they mark those reads stale.
	// HasUnnamedExpired is true if there are more of them.
	Expired           []string
	HasUnnamedExpired bool
}

// LockHold is one acquisition of a lock: a key that is created with a lease.
type LockHold struct {
	// Call created the key, at Cursor.
	Call
	Cursor uint64
	// PromisedUntil is the start of the last acknowledged grant or renewal plus the TTL, or the start of a revocation before that.
	PromisedUntil time.Duration
	Writes        []GuardedWrite
}

// GuardedWrite is an answered put with the condition that the holder's key exists.
type GuardedWrite struct {
	Call
	Cursor  uint64
	IsSaved bool
}

// Increment is one request to add 1 to the run's counter, with all answers that reported it saved.
type Increment struct {
	Outcome api.Outcome
	Results []IncrementResult
}

// IncrementResult is the cursor and the value in one answer.
type IncrementResult struct {
	Cursor uint64
	Value  int
}

// Outage says that from Time on, Endpoints had lost the writer, the quorum or their upstream.
type Outage struct {
	Time      time.Duration
	Endpoints []string
}

// RefusedMirrorRead is the key of History.FailedReads for the reads that a mirror has refused.
const RefusedMirrorRead = "refused by a mirror"

// History is all that the clients of a run sent and received.
type History struct {
	// BaseCursor precedes all writes of the run.
	BaseCursor uint64
	// IsExclusive means that nobody else wrote to the cluster, so Writes accounts for every cursor.
	IsExclusive bool
	Writes      []*Write
	Reads       []Read
	// FailedReads counts the reads that ended with an error, by gRPC status code or as RefusedMirrorRead.
	FailedReads   map[string]int
	Watches       []*Watch
	Confirmations []Confirmation
	// NodeNames maps each endpoint that has given its node's name to that name.
	NodeNames     map[string]string
	Outages       []Outage
	LockHolds     []LockHold
	Increments    []Increment
	TemporaryKeys []TemporaryKey
	// FinalSteps holds the steps that must succeed once all faults have ended.
	FinalSteps []FinalStep
}

// FinalStep is one such step. Failure is empty if it succeeded.
type FinalStep struct {
	Description string
	Failure     string
}
