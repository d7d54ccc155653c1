package roster

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// A lessor is a process that grants leases to mirrors (I18). A lease is valid only at a head of the lessor
// that has its row in clusterstate.Lessors, without a mark. It ends within MaxLeaseDuration of a safe time for that head.
//
// The proof that no leased mirror answers from before a batch B has four cases:
//
//   - A lessor whose row was added after B grants only leases that are valid from B on.
//   - A row is removed only once the leases that it covers have ended. The lessor knows that from its own list. The
//     writer marks the row, which ends the safe times that count, and removes it LeaseTimeout later.
//   - A lessor has reported that its mirrors have B, or that they lag only in other prefixes.
//   - LeaseTimeout has passed since B was saved, so every valid lease rests on a safe time after that.
//
// The row is apart from the roster's entry, so it outlasts a restart, a removal and an eviction of its node.

const (
	// MaxLeaseDuration outlasts a failover, and the interval of a mirror's heartbeats.
	MaxLeaseDuration = 5 * time.Second
	// LeaseTimeout allows for the rates of the clocks of the mirror, the lessor and the node that waits.
	LeaseTimeout = MaxLeaseDuration + 3*MaxLeaseDuration/clockRateTolerance
)

// HasLessors reports whether any process may have granted a lease that is still valid.
func HasLessors(state *clusterstate.State) bool {
	return state.GetRows(clusterstate.Lessors).GetCount() > 0
}

// Lessor is a process's view of its own rows among the lessors. It is safe for concurrent use.
type Lessor struct {
	member *Member
	// notify says that NewUpdate has an update. It must not block.
	notify func()

	mutex    sync.Mutex
	isNeeded bool
	// generation is part of the key of the row that covers new leases. It changes before any removal
	// is planned, so that a delayed removal cannot take the row of later leases.
	generation uint64
	owner      string
	cached     lessorRows
}

// lessorRows is what one version of the table says about one generation.
type lessorRows struct {
	rows       *clusterstate.Rows
	generation uint64
	// isCurrent is true if the generation has a row without a mark.
	isCurrent bool
	// hasRow is true if any generation has a row, and hasOwnRow if one of those has the current owner.
	hasRow, hasOwnRow bool
}

// NewLessor returns a lessor that has no row.
func NewLessor(member *Member, notify func()) *Lessor {
	return &Lessor{member: member, notify: notify}
}

// ObserveHead reports whether the process may grant leases that are valid from head on, with a safe time that it has read before
// head, and whether confirmations wait for its reports. isNeeded must be true while a lease is valid, and until the next call if one may be granted.
func (l *Lessor) ObserveHead(head *store.Head, isNeeded bool) (mayGrant, mustReport bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	owner := l.member.rows.resolveRows(head).owner
	if l.isNeeded && !isNeeded || owner != l.owner {
		l.generation++
	}
	l.isNeeded, l.owner = isNeeded, owner
	own := l.resolveRows(head)
	if isNeeded && !own.isCurrent || !isNeeded && own.hasOwnRow {
		l.notify()
	}
	return isNeeded && own.isCurrent, own.hasRow
}

func (l *Lessor) getKeyPrefix() string { return fmt.Sprintf("%016x/", l.member.options.Entry.MemberId) }

func (l *Lessor) getCurrentKey() string { return fmt.Sprint(l.getKeyPrefix(), l.generation) }

// listOwnRows returns the rows of every generation. It requires mutex.
func (l *Lessor) listOwnRows(state *clusterstate.State) (entries []Entry) {
	prefix := l.getKeyPrefix()
	for key, value := range state.GetRows(clusterstate.Lessors).ListFrom(prefix) {
		if !strings.HasPrefix(key, prefix) {
			break
		}
		entries = append(entries, Entry{Location(key), peerpb.DecodeRosterEntry(value)})
	}
	return entries
}

// resolveRows requires mutex.
func (l *Lessor) resolveRows(head *store.Head) lessorRows {
	rows := head.State.GetRows(clusterstate.Lessors)
	if rows != l.cached.rows || l.generation != l.cached.generation {
		l.cached = lessorRows{rows: rows, generation: l.generation}
		for _, entry := range l.listOwnRows(head.State) {
			l.cached.hasRow, l.cached.hasOwnRow = true, l.cached.hasOwnRow || entry.Owner == l.owner
			l.cached.isCurrent = l.cached.isCurrent || string(entry.Location) == l.getCurrentKey() && entry.EvictionId == 0
		}
	}
	return l.cached
}

// NewUpdate returns the update that adds the row which the latest ObserveHead needs, or removes the rows that it does not need, or nil.
func (l *Lessor) NewUpdate(head *store.Head) *peerpb.StateUpdate {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change, member := newUpdate(head.State), l.member.rows.resolveRows(head)
	switch {
	case !l.isNeeded:
		for _, entry := range l.listOwnRows(head.State) {
			if entry.Owner == l.owner {
				change.removeEntry(clusterstate.Lessors, entry.Location)
			}
		}
	case member.isRegistered && member.entry.Owner == l.owner && head.GetFeatures().HasMirrorLeases:
		own := l.member.options.Entry
		change.setEntry(clusterstate.Lessors, Location(l.getCurrentKey()), &peerpb.RosterEntry{MemberId: own.MemberId, Name: own.Name, Region: own.Region, Owner: l.owner})
	}
	if len(change.Changes) == 0 {
		return nil
	}
	return change.StateUpdate
}
