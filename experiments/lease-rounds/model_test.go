// Package leaserounds explores every schedule of a lessor that numbers its rounds of leases, and is reverted once.
// A schedule is shorter than a lease, so no lease ends in it. See journal/lease-rounds.md.
package leaserounds

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const mirrorCount, parentCount, maxParentChangeCount = 3, 3, 3

// rules are the additions to the basic design, in which a grant follows the parent's acknowledgement of its round.
type rules struct {
	// countsFirst counts a lease before its round is sent, instead of at the grant.
	countsFirst bool
	// hasNonce distinguishes equal numbers from before and after the revert.
	hasNonce bool
	// journalsParent writes each change of the parent to the lessor's row, which the lessor reads before it reports.
	journalsParent bool
	// waitsAfterChange withholds reports for the duration of a lease after a change of the parent.
	waitsAfterChange bool
	// hasFixedWitness replaces the parent by the journal, which never changes.
	hasFixedWitness bool
}

// version is the number of a round or of a change of the parent. isAfterRevert stands for a nonce.
type version struct {
	number        int
	isAfterRevert bool
}

type phase uint8

const (
	phaseIdle phase = iota
	phaseSent
	phaseAcknowledged
)

// lessor is the memory that a revert restores.
type lessor struct {
	round, row       version
	phase            phase
	mirror, parent   int
	isCounted        [mirrorCount]bool
	withholdsReports bool
}

type state struct {
	lessor, snapshot        lessor
	hasSnapshot, isReverted bool
	// acknowledged holds each parent's latest round, and row is in the journal.
	acknowledged [parentCount]version
	row          version
	isLeased     [mirrorCount]bool
}

func (s state) isRevertVisible(r rules) bool {
	own, seen := s.lessor.round, s.acknowledged[s.lessor.parent]
	return own.number < seen.number || r.hasNonce && own.number == seen.number && own != seen || r.journalsParent && s.row != s.lessor.row
}

// confirmsWrongly reports whether the parent would pass on a report that omits a leased mirror.
func (s state) confirmsWrongly(r rules) bool {
	for mirror, isLeased := range s.isLeased {
		if isLeased && !s.lessor.isCounted[mirror] {
			return !s.lessor.withholdsReports && !s.isRevertVisible(r)
		}
	}
	return false
}

// visitSuccessors calls visit for each action that s enables.
func (s state) visitSuccessors(r rules, visit func(action string, next state)) {
	addAction := func(isEnabled bool, action string, change func(next *state, l *lessor)) {
		if next := s; isEnabled {
			change(&next, &next.lessor)
			visit(action, next)
		}
	}
	addAction(!s.hasSnapshot, "snapshot", func(next *state, l *lessor) { next.snapshot, next.hasSnapshot = *l, true })
	addAction(s.hasSnapshot && !s.isReverted, "revert", func(next *state, l *lessor) { *l, next.isReverted = s.snapshot, true })
	for mirror, isCounted := range s.lessor.isCounted {
		addAction(s.lessor.phase == phaseIdle && !isCounted, fmt.Sprint("begin ", mirror), func(_ *state, l *lessor) {
			l.round, l.phase, l.mirror, l.isCounted[mirror] = version{l.round.number + 1, s.isReverted}, phaseSent, mirror, r.countsFirst
		})
	}
	addAction(s.lessor.phase == phaseSent, "acknowledge", func(next *state, l *lessor) {
		if s.isRevertVisible(r) {
			l.withholdsReports = true
		} else {
			next.acknowledged[l.parent], l.phase = l.round, phaseAcknowledged
		}
	})
	addAction(s.lessor.phase == phaseAcknowledged, "grant", func(next *state, l *lessor) {
		next.isLeased[l.mirror], l.isCounted[l.mirror], l.phase = true, true, phaseIdle
	})
	for parent := range parentCount {
		addAction(!r.hasFixedWitness && parent != s.lessor.parent && s.row.number < maxParentChangeCount, fmt.Sprint("move to ", parent), func(next *state, l *lessor) {
			l.withholdsReports = l.withholdsReports || r.waitsAfterChange || r.journalsParent && s.row != l.row
			next.row = version{s.row.number + 1, s.isReverted}
			l.parent, l.row = parent, next.row
		})
	}
}

// findCounterexample returns a shortest schedule that ends with a wrong report, or nil.
func findCounterexample(r rules) (schedule []string, stateCount int) {
	schedules := map[state][]string{{}: nil}
	for queue := []state{{}}; len(queue) > 0; queue = queue[1:] {
		current := queue[0]
		if current.confirmsWrongly(r) {
			return schedules[current], len(schedules)
		}
		current.visitSuccessors(r, func(action string, next state) {
			if _, isKnown := schedules[next]; !isKnown {
				schedules[next], queue = append(slices.Clip(schedules[current]), action), append(queue, next)
			}
		})
	}
	return nil, len(schedules)
}

func TestEachRuleIsNecessaryAndAllAreSufficient(t *testing.T) {
	for _, design := range []struct {
		name   string
		rules  rules
		isSafe bool
	}{
		{"basic design", rules{}, false},
		{"without countsFirst", rules{hasNonce: true, journalsParent: true, waitsAfterChange: true}, false},
		{"without hasNonce", rules{countsFirst: true, journalsParent: true, waitsAfterChange: true}, false},
		{"without journalsParent", rules{countsFirst: true, hasNonce: true, waitsAfterChange: true}, false},
		{"without waitsAfterChange", rules{countsFirst: true, hasNonce: true, journalsParent: true}, false},
		{"all four rules", rules{countsFirst: true, hasNonce: true, journalsParent: true, waitsAfterChange: true}, true},
		{"rounds in the journal", rules{countsFirst: true, hasNonce: true, hasFixedWitness: true}, true},
	} {
		schedule, stateCount := findCounterexample(design.rules)
		t.Logf("%s: %d states, counterexample %q", design.name, stateCount, schedule)
		require.Equal(t, design.isSafe, schedule == nil, design.name)
	}
}
