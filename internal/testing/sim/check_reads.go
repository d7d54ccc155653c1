package sim

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/store"
)

// staleNoticeLimit is the bound of I9.
const staleNoticeLimit = 2 * time.Second

var allKeys = kv.NewPrefixRange([]byte(keyPrefix))

// serveRead reads a random key or all keys, at the head or a past cursor, and checks the answer (I7).
func (p *process) serveRead() {
	s, head := p.sim, p.store.GetHead()
	if head.Cursor < p.servedCursor {
		s.reportViolation("I7: %s serves cursor %d after it has served %d", p.name, head.Cursor, p.servedCursor)
	}
	p.servedCursor = head.Cursor
	keys, cursor := kv.Range{Key: s.drawKey()}, head.Cursor
	if s.drawChance(0.1) {
		keys = allKeys
	}
	if s.drawChance(0.5) {
		cursor -= s.random.Uint64N(min(cursor, 30))
	}
	p.checkRead(keys, cursor)
}

// checkRead reports whether the store answered. A missing value is fetched from a peer, and the read repeated.
func (p *process) checkRead(keys kv.Range, cursor uint64) (isAnswered bool) {
	s := p.sim
	records, err := p.readRecords(keys, cursor)
	var missing *store.MissingValueError
	switch {
	case errors.As(err, &missing):
		p.fetchValues([]store.ValueRef{{Key: missing.Key, Version: missing.Version}}, func(foundCount int) {
			if foundCount > 0 {
				s.countPath(pathValueFetched)
				p.checkRead(keys, cursor)
			}
		})
	case errors.Is(err, store.ErrTrimmed) && cursor < p.store.GetHead().TrimCursor:
		s.countPath(pathReadTrimmed)
	default:
		s.requireNoError(err, "read on "+p.name)
		s.countPath(pathReadChecked)
		if expected := s.journal.model.listRecords(keys, cursor); !slices.EqualFunc(records, expected, isSameRecord) {
			s.reportViolation("I7: %s reads %v at cursor %d, expected %v", p.name, records, cursor, expected)
		}
	}
	return err == nil
}

func (p *process) readRecords(keys kv.Range, cursor uint64) (records []kv.Record, err error) {
	if keys.IsSingleKey() {
		record, err := p.store.Get(keys.Key, cursor, nil)
		if record.Exists() {
			records = append(records, record)
		}
		return records, err
	}
	err = p.store.Scan(keys, store.ScanOptions{Cursor: cursor, WithValues: true}, func(record kv.Record) bool {
		records = append(records, kv.Record{Key: bytes.Clone(record.Key), Value: bytes.Clone(record.Value), Metadata: record.Metadata})
		return true
	})
	return records, err
}

// checkIndex compares the whole index with the model, after a snapshot or a recovery (I8).
func (p *process) checkIndex() {
	cursor := p.store.GetHead().Cursor
	var records []kv.Record
	p.sim.requireNoError(p.store.Scan(allKeys, store.ScanOptions{Cursor: cursor}, func(record kv.Record) bool {
		records = append(records, kv.Record{Key: bytes.Clone(record.Key), Metadata: record.Metadata})
		return true
	}), "scan on "+p.name)
	expected := p.sim.journal.model.listRecords(allKeys, cursor)
	if !slices.EqualFunc(records, expected, func(a, b kv.Record) bool { return a.Metadata == b.Metadata && bytes.Equal(a.Key, b.Key) }) {
		p.sim.reportViolation("I8: %s has index %v at cursor %d, expected %v", p.name, records, cursor, expected)
	}
}

func (p *process) dependsOnRevertedClock() bool { return p.sim.now < p.revertedProofEnd }

// checkLiveness checks that a live node has applied a batch recently, and lacks only recent ones (I9).
func (p *process) checkLiveness() {
	s := p.sim
	silence, lag := s.now-p.advancedAt, time.Duration(0)
	if index := p.store.GetHead().Index; index < s.journal.getLast().Index {
		lag = s.now - s.journal.publishTimes[index+1]
	}
	limit := staleNoticeLimit
	if p.dependsOnRevertedClock() {
		limit += s.reverts.lostClockTime
	}
	if max(silence, lag) > limit && p.liveness.GetState().Live {
		s.reportViolation("I9: %s is live %v after it last applied a batch, and is %v behind", p.name, silence, lag)
	}
}
