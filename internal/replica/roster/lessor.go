package roster

import (
	"fmt"
	"slices"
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
//
// A lessor that is restored with its memory must not report without the leases that it has forgotten. So it counts a mirror
// first, then writes a round to its row, and only then grants a lease. A restored lessor either counts that mirror, or finds
// a round that it has not written, no later than the first batch at which the lease is valid. See journal/lease-rounds.md.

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
	// state is that of the latest ObserveHead.
	state  *clusterstate.State
	rounds leaseRounds
}

// LessorState is what a process may and must do as a lessor, from one head on.
type LessorState struct {
	// Round is 0, or the latest round in which the process may grant leases, with a safe time that it has read before the head.
	Round uint64
	// MustReport is true if confirmations wait for its reports.
	MustReport bool
	// IsReverted is true if the head is the first to show that the process may have granted leases which it has forgotten.
	IsReverted bool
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

// ObserveHead requires isNeeded to be true while a lease is valid, and until the next call if one may be granted.
// requestedRound never decreases. The caller must already count every mirror that gets a lease in that round.
func (l *Lessor) ObserveHead(head *store.Head, isNeeded bool, requestedRound uint64, now time.Duration) (state LessorState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.state == nil || head.State.GetRows(clusterstate.Lessors) != l.state.GetRows(clusterstate.Lessors) {
		state.IsReverted = l.rounds.observeRows(l.listOwnRows(head.State), Location(l.getCurrentKey()))
	}
	isNeeded = isNeeded || state.IsReverted
	owner := l.member.rows.resolveRows(head).owner
	if l.isNeeded && !isNeeded || owner != l.owner {
		l.generation++
	}
	l.isNeeded, l.owner, l.state = isNeeded, owner, head.State
	own := l.resolveRows(head)
	if isNeeded && (requestedRound > l.rounds.savedRound || !own.isCurrent) {
		l.rounds.beginRound(requestedRound, now)
	}
	if isNeeded && l.rounds.isPending() || !isNeeded && own.hasOwnRow {
		l.notify()
	}
	if state.MustReport = own.hasRow; isNeeded && own.isCurrent {
		state.Round = l.rounds.savedRound
	}
	return state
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

// NewUpdate returns the update that writes the round which the latest ObserveHead needs, or removes the rows that it does not need, or nil.
func (l *Lessor) NewUpdate(head *store.Head) *peerpb.StateUpdate {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isSameRow := func(a, b Entry) bool { return a.Location == b.Location && a.RoundNonce == b.RoundNonce }
	if l.state == nil || !slices.EqualFunc(l.listOwnRows(l.state), l.listOwnRows(head.State), isSameRow) {
		return nil // No update may replace a round that ObserveHead has not seen.
	}
	change, member := newUpdate(head.State), l.member.rows.resolveRows(head)
	switch {
	case !l.isNeeded:
		for _, entry := range l.listOwnRows(head.State) {
			if entry.Owner == l.owner {
				change.removeEntry(clusterstate.Lessors, entry.Location)
			}
		}
	case l.rounds.isPending() && member.isRegistered && member.entry.Owner == l.owner && head.GetFeatures().HasMirrorLeases:
		own := l.member.options.Entry
		change.setEntry(clusterstate.Lessors, Location(l.getCurrentKey()), &peerpb.RosterEntry{
			MemberId: own.MemberId, Name: own.Name, Region: own.Region, Owner: l.owner, RoundNonce: l.rounds.pendingNonce,
		})
	}
	if len(change.Changes) == 0 {
		return nil
	}
	return change.StateUpdate
}
