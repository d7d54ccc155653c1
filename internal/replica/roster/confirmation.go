package roster

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// clockRateTolerance is the inverse of the share by which a member's clock may run slower than the waiting node's.
const clockRateTolerance = 100

// Target is what a confirmation waits for.
type Target struct {
	// A member confirms once it has reached both Index and Cursor.
	Index, Cursor uint64
	// Regions, if not empty, selects the members that count.
	Regions []string
}

// Result says what each member is known to have reached. The names are sorted.
type Result struct {
	ConfirmedCount      int
	Fenced, Unconfirmed []string
	// Err is nil if no selected node can answer a read from before the target any more.
	Err error
}

type memberStatus uint8

const (
	statusUnconfirmed memberStatus = iota
	statusConfirmed
	statusFenced
	statusRemoved
)

// Confirmation follows the members of one roster toward a Target. It is not safe for concurrent use.
type Confirmation struct {
	target Target
	ledger *Ledger
	// startTime is later than the moment at which the target was saved.
	startTime time.Duration
	// entries is the roster in rows. Whoever registers later has passed the target.
	rows    *clusterstate.Rows
	entries []Entry
	// settledCount is the number of leading entries that are not selected or not unconfirmed.
	settledCount int
}

// NewConfirmation starts a confirmation at head, which must have reached target.
func NewConfirmation(target Target, head *store.Head, ledger *Ledger, now time.Duration) *Confirmation {
	if head.Index < target.Index || head.Cursor < target.Cursor {
		panic(fmt.Sprintf("head %v is before the target %+v of a confirmation", head.Position, target))
	}
	rows := head.State.GetRows(clusterstate.Roster)
	return &Confirmation{target: target, ledger: ledger, startTime: now, rows: rows, entries: ledger.ObserveRoster(rows, now)}
}

func (t Target) selectsEntry(entry Entry) bool {
	return len(t.Regions) == 0 || slices.Contains(t.Regions, entry.Region)
}

// IsComplete reports whether no member is unconfirmed. All its calls together take time linear in the roster.
func (c *Confirmation) IsComplete(head *store.Head, now time.Duration) bool {
	for ; c.settledCount < len(c.entries); c.settledCount++ {
		if entry := c.entries[c.settledCount]; c.target.selectsEntry(entry) && c.getStatus(entry, head, now) == statusUnconfirmed {
			return false
		}
	}
	return true
}

// GetResult returns the status of every selected member.
func (c *Confirmation) GetResult(head *store.Head, now time.Duration) (result Result) {
	for _, entry := range c.entries {
		if !c.target.selectsEntry(entry) {
			continue
		}
		switch c.getStatus(entry, head, now) {
		case statusConfirmed:
			result.ConfirmedCount++
		case statusFenced:
			result.Fenced = append(result.Fenced, entry.Name)
		case statusUnconfirmed:
			result.Unconfirmed = append(result.Unconfirmed, entry.Name)
		}
	}
	slices.Sort(result.Fenced)
	slices.Sort(result.Unconfirmed)
	if len(result.Unconfirmed) > 0 {
		result.Err = fmt.Errorf("%s may still answer from before cursor %d", JoinNames(result.Unconfirmed), c.target.Cursor)
	}
	return result
}

func (c *Confirmation) getStatus(initial Entry, head *store.Head, now time.Duration) memberStatus {
	entry := initial.RosterEntry
	// A successor may have served from its predecessor's disk, so it takes over the duty to confirm.
	if rows := head.State.GetRows(clusterstate.Roster); rows != c.rows && !c.hasConfirmed(entry) {
		entry = findEntry(rows, initial.Location)
	}
	switch bound := time.Duration(entry.GetMaxStalenessNanos()); {
	case entry == nil:
		return statusRemoved
	case c.hasConfirmed(entry):
		return statusConfirmed
	case bound > 0 && now-c.startTime > bound+bound/clockRateTolerance:
		return statusFenced
	}
	return statusUnconfirmed
}

func (c *Confirmation) hasConfirmed(entry *peerpb.RosterEntry) bool {
	record := c.ledger.records[entry.MemberId]
	return record != nil && record.index >= max(c.target.Index, 1) && record.cursor >= c.target.Cursor
}

// JoinNames returns the first few names as one line, with the number of the others.
func JoinNames(names []string) string {
	const maxCount = 5
	if len(names) > maxCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxCount], ", "), len(names)-maxCount)
	}
	return strings.Join(names, ", ")
}
