package sim

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dosmark/tidemark/internal/mirror"
	"github.com/dosmark/tidemark/internal/model/kv"
)

// mirrorChecker is the mirrors of a run, and what the confirmations have promised about them (I18).
type mirrorChecker struct {
	isEnabled bool
	// isLarge gives each mirror 1% of the keys, and one prefix that has none.
	isLarge bool
	// sortedKeys holds the keys of the journal at the latest call of listKeys.
	sortedKeys []string
	// processes has a nil element until that mirror starts.
	processes []*mirrorProcess
	// confirmedCursors holds the greatest confirmed cursor of each key, and under "" that of all keys.
	confirmedCursors map[string]uint64
}

// MirrorCoverage counts what the mirrors of a run have done.
type MirrorCoverage struct {
	StateCount, CatchUpCount, SurrenderCount int
	// OutdatedRefusalCount counts the refusals of a mirror whose records precede a confirmation, and
	// SkippedMirrorCount the confirmations of some keys that have succeeded while a mirror of other keys was behind.
	OutdatedRefusalCount, SkippedMirrorCount int
}

// listKeys returns, in order, each key of the mirror that the journal has ever had.
func (m *mirrorProcess) listKeys() (keys []string) {
	checker, revisions := &m.sim.mirrors, m.sim.journal.model.revisions
	if len(checker.sortedKeys) != len(revisions) {
		checker.sortedKeys = slices.Sorted(maps.Keys(revisions))
	}
	for _, prefix := range m.options.Prefixes {
		index, _ := slices.BinarySearch(checker.sortedKeys, prefix)
		for ; index < len(checker.sortedKeys) && strings.HasPrefix(checker.sortedKeys[index], prefix); index++ {
			keys = append(keys, checker.sortedKeys[index])
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// checkPublication checks that the new state is the saved state of the prefixes at its cursor, which has not decreased.
func (m *mirrorProcess) checkPublication(previous *mirror.State) {
	s, state := m.sim, m.state
	if previous != nil && (state.Cursor < previous.Cursor || state.Index < previous.Index) {
		s.reportViolation("I18: %s goes back from batch %d to batch %d", m.name, previous.Index, state.Index)
	}
	if state.Cursor == 0 {
		return
	}
	if state.Index > s.journal.getLast().Index || s.journal.positions[state.Index].Cursor != state.Cursor {
		s.reportViolation("I18: %s shows batch %d with cursor %d, which is not saved", m.name, state.Index, state.Cursor)
	}
	var expectedCount uint64
	for _, key := range m.listKeys() {
		expected, actual := s.journal.model.getRecord([]byte(key), state.Cursor), state.Records.GetRecord(key)
		if expected.Exists() {
			expectedCount++
		}
		if expected.Exists() != (actual != nil) || actual != nil && (actual.Version != expected.Version || !bytes.Equal(actual.Value, expected.Value)) {
			s.reportViolation("I18: %s has %.80v for %q at cursor %d, expected version %d", m.name, actual, key, state.Cursor, expected.Version)
		}
	}
	if state.Records.Count != expectedCount {
		s.reportViolation("I18: %s has %d records at cursor %d, expected %d", m.name, state.Records.Count, state.Cursor, expectedCount)
	}
	s.result.Mirrors.StateCount++
	m.checkReads()
}

// checkReads fails the run if a read that began now would break the promise of a confirmation, of the stale mark or of a TTL.
// A paused mirror counts too, since its first read can precede its first step.
func (m *mirrorProcess) checkReads() {
	s, state, now := m.sim, m.state, m.getElapsed()
	if state.Cursor == 0 {
		return
	}
	refusal := state.GetRefusal(now)
	if refusal == nil && state.GetStaleReason(now) == "" && state.Index < s.journal.getLast().Index {
		if lag := s.now - s.journal.publishTimes[state.Index+1]; lag > staleNoticeLimit {
			s.reportViolation("I18: %s is live, but %v behind", m.name, lag)
		}
	}
	for _, key := range m.listKeys() {
		record, _, err := state.GetRecord(key, now)
		shown := s.journal.model.getRecord([]byte(key), state.Cursor)
		confirmedCursor := max(s.mirrors.confirmedCursors[""], s.mirrors.confirmedCursors[key], state.Cursor)
		isOutdated := !m.options.AllowStale && s.journal.model.getRecord([]byte(key), confirmedCursor).Version != shown.Version
		switch {
		case refusal != nil || err != nil:
			if isOutdated {
				s.result.Mirrors.OutdatedRefusalCount++
			}
		case isOutdated:
			s.reportViolation("I18: %s answers for %q at cursor %d after the fleet confirmed cursor %d", m.name, key, state.Cursor, confirmedCursor)
		case record != nil && s.isPastTTL(shown, s.now):
			s.reportViolation("I18: %s serves %q after its TTL", m.name, key)
		}
	}
}

// drawConfirmedKey returns the key of a confirmation and its set, or "" and nil for one of all keys.
func (s *simulation) drawConfirmedKey() (string, *kv.RangeSet) {
	if !s.mirrors.isEnabled || s.drawChance(0.3) {
		return "", nil
	}
	key, keys := s.drawKey(), new(kv.RangeSet)
	keys.AddRange(kv.Range{Key: key})
	return string(key), keys
}

// recordMirrorConfirmation takes a successful confirmation of the batch at index, for the key of drawConfirmedKey.
func (s *simulation) recordMirrorConfirmation(key string, index uint64) {
	if !s.mirrors.isEnabled || s.agents.isLarge {
		return
	}
	cursor := s.journal.positions[index].Cursor
	s.mirrors.confirmedCursors[key] = max(s.mirrors.confirmedCursors[key], cursor)
	for _, m := range s.mirrors.processes {
		if m == nil {
			continue
		}
		m.checkReads()
		if key != "" && !m.options.AllowStale && m.state.GetRefusal(m.getElapsed()) == nil && m.lacksChangeThrough(cursor) {
			s.result.Mirrors.SkippedMirrorCount++
		}
	}
}

func (m *mirrorProcess) lacksChangeThrough(cursor uint64) bool {
	return slices.ContainsFunc(m.listKeys(), func(key string) bool {
		return m.sim.journal.model.getRecord([]byte(key), cursor).Version > m.state.Cursor
	})
}

// checkMirrorRecovery requires that every mirror becomes live and current in the recovered cluster.
func (s *simulation) checkMirrorRecovery() {
	deadline, lastIndex := s.now+recoveryTimeout+maxSilenceDuration, s.journal.getLast().Index
	for _, m := range s.mirrors.processes {
		for m.state.Index < lastIndex || m.state.GetRefusal(m.getElapsed()) != nil || m.state.GetStaleReason(m.getElapsed()) != "" {
			if s.now >= deadline {
				s.reportViolation("I18: %s is at batch %d of %d after the recovery; stale: %q; refusal: %v",
					m.name, m.state.Index, lastIndex, m.state.GetStaleReason(m.getElapsed()), m.state.GetRefusal(m.getElapsed()))
			}
			s.runUntil(s.now + 10*time.Millisecond)
		}
	}
}
