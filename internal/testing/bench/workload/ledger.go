package workload

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
)

// Outcome is what the sender of a write learned about it.
type Outcome uint8

// A write is Unknown until its reply arrives, and stays Unknown if the reply is indefinite.
const (
	Unknown Outcome = iota
	Saved
	Refused
)

// Record is a key with its value and version, as a store returns it. Version 0 means absent.
type Record struct {
	Key, Value []byte
	Version    uint64
}

// Write is the ledger's entry for one write. It holds no pointers, so that the garbage collector
// does not scan the ledger.
type Write struct {
	ID, KeyIndex uint32
	// ScheduledAt is when the write was due to be sent. It is 0 for an imported record.
	ScheduledAt time.Duration
	// CompletedAt and Outcome are set by Complete, and must not be read concurrently with it.
	CompletedAt time.Duration
	Outcome     Outcome
	// RegionIndex identifies the region that sent the write.
	RegionIndex uint8

	// baseNumber is the ID plus 1 of the write whose value this one edits, or 0.
	baseNumber uint32
	valueHash  uint64
	// version is the first version that a reply, read or event reported for this write.
	version atomic.Uint64
	// readCursor is the highest cursor at which a read returned this write as the current value.
	readCursor atomic.Uint64
}

// GetVersion returns the write's version, or 0 if no answer has reported one.
func (w *Write) GetVersion() uint64 { return w.version.Load() }

const chunkSize = 1 << 14

// Ledger records every write and checks every answer against it, in constant time per answer and
// with no memory per read. Checks that need the complete history run in Verify.
// All methods except Verify are safe for concurrent use.
type Ledger struct {
	dataset     Dataset
	onViolation func(error)

	chunks                       [1 << 32 / chunkSize]atomic.Pointer[[chunkSize]Write]
	writeCount                   atomic.Uint32
	savedVersion, watchedVersion atomic.Uint64
	// absentCursors holds, by key index, the highest cursor at which a read found the key absent.
	absentCursors []atomic.Uint64
	// lastReads has an element for each key of the Edits workload.
	lastReads  []lastReads
	savedCount atomic.Int64
}

// NewLedger returns an empty ledger that calls onViolation for each wrong answer.
func NewLedger(dataset Dataset, onViolation func(error)) *Ledger {
	ledger := &Ledger{dataset: dataset, onViolation: onViolation, absentCursors: make([]atomic.Uint64, dataset.KeyCount)}
	if dataset.Edits != "" {
		ledger.lastReads = make([]lastReads, dataset.KeyCount)
	}
	return ledger
}

// Begin records a new write to keyIndex, and returns it with the key and value to send.
func (l *Ledger) Begin(keyIndex uint32, regionIndex int, scheduledAt time.Duration) (*Write, Record) {
	return l.BeginInto(nil, keyIndex, regionIndex, scheduledAt)
}

// BeginInto is Begin with a buffer that the value may overwrite.
func (l *Ledger) BeginInto(buffer []byte, keyIndex uint32, regionIndex int, scheduledAt time.Duration) (*Write, Record) {
	id := l.writeCount.Add(1) - 1
	if chunk := &l.chunks[id/chunkSize]; chunk.Load() == nil {
		chunk.CompareAndSwap(nil, new([chunkSize]Write))
	}
	write := l.GetWrite(id)
	write.ID, write.KeyIndex, write.RegionIndex = id, keyIndex, uint8(regionIndex)
	record := Record{Key: l.GenerateKey(keyIndex), Value: l.generateValue(buffer, write)}
	write.ScheduledAt, write.valueHash = scheduledAt, xxh3.Hash(record.Value)
	return write, record
}

// GenerateKey returns the key with keyIndex.
func (l *Ledger) GenerateKey(keyIndex uint32) []byte {
	return l.dataset.AppendKey(make([]byte, 0, 48), keyIndex)
}

// Complete records the reply to write. version is used only if outcome is Saved.
func (l *Ledger) Complete(write *Write, outcome Outcome, version uint64) {
	write.CompletedAt, write.Outcome = GetTime(), outcome
	if outcome == Saved {
		l.checkVersion(write, version)
		l.recordSavedRead(write)
		l.savedCount.Add(1)
		storeMaximum(&l.savedVersion, version)
		if l.dataset.IsWatched(write.KeyIndex) {
			storeMaximum(&l.watchedVersion, version)
		}
	}
}

// GetWrite returns the write with id, or nil if id is past the allocated chunks.
func (l *Ledger) GetWrite(id uint32) *Write {
	if chunk := l.chunks[id/chunkSize].Load(); chunk != nil {
		return &chunk[id%chunkSize]
	}
	return nil
}

// GetWrites yields every write, in ID order. It must not run concurrently with Begin.
func (l *Ledger) GetWrites() iter.Seq[*Write] {
	return func(yield func(*Write) bool) {
		for id := range l.writeCount.Load() {
			if !yield(l.GetWrite(id)) {
				return
			}
		}
	}
}

// GetSavedCount returns the number of writes that a reply has reported as saved.
func (l *Ledger) GetSavedCount() int64 { return l.savedCount.Load() }

// GetSavedVersion returns the highest version that a reply has reported as saved.
func (l *Ledger) GetSavedVersion() uint64 { return l.savedVersion.Load() }

// GetWatchedVersion is GetSavedVersion for the watched keys.
func (l *Ledger) GetWatchedVersion() uint64 { return l.watchedVersion.Load() }

// CheckRecord checks that the key, value and version of record are those of one write, and returns
// that write. It returns nil after a violation.
func (l *Ledger) CheckRecord(record Record) *Write {
	var write *Write
	if id, ok := parseWriteID(record.Value); ok {
		write = l.GetWrite(id)
	}
	if write == nil || write.valueHash != xxh3.Hash(record.Value) {
		l.ReportViolation("key %q at version %d has a value that was never written: %.40q", record.Key, record.Version, record.Value)
		return nil
	}
	var buffer [64]byte
	if !bytes.Equal(record.Key, l.dataset.AppendKey(buffer[:0], write.KeyIndex)) {
		l.ReportViolation("key %q has the value of write %d, which is for key %q", record.Key, write.ID, l.GenerateKey(write.KeyIndex))
		return nil
	}
	l.checkVersion(write, record.Version)
	return write
}

// CheckRead checks the answer to a read of keyIndex. cursor is the position at which the answer
// claims to be current, or 0 if the store reports none.
func (l *Ledger) CheckRead(keyIndex uint32, record Record, cursor uint64) {
	if record.Version == 0 {
		storeMaximum(&l.absentCursors[keyIndex], cursor)
		return
	}
	write := l.CheckRecord(record)
	switch {
	case write == nil:
	case write.KeyIndex != keyIndex:
		l.ReportViolation("a read of key %q returned key %q", l.GenerateKey(keyIndex), record.Key)
	case cursor != 0 && cursor < record.Version:
		l.ReportViolation("a read of key %q at cursor %d returned version %d", record.Key, cursor, record.Version)
	default:
		storeMaximum(&write.readCursor, cursor)
	}
}

func (l *Ledger) checkVersion(write *Write, version uint64) {
	if write.version.Load() == 0 {
		write.version.CompareAndSwap(0, version)
	}
	if first := write.version.Load(); first != version || version == 0 {
		l.ReportViolation("write %d was reported at versions %d and %d", write.ID, first, version)
	}
}

// CountWatchedVersions returns the number of writes to watched keys with a known version in (after, through].
func (l *Ledger) CountWatchedVersions(after, through uint64) int {
	count := 0
	for write := range l.GetWrites() {
		if version := write.GetVersion(); after < version && version <= through && l.dataset.IsWatched(write.KeyIndex) {
			count++
		}
	}
	return count
}

// Verify checks the complete history, once no request is in flight: no refused write was visible,
// no two writes share a version (an import transaction excepted), and no read missed a write at or
// below its cursor.
func (l *Ledger) Verify() {
	type versionedWrite struct {
		version uint64
		id      uint32
	}
	var history []versionedWrite
	for write := range l.GetWrites() {
		if version := write.GetVersion(); version != 0 {
			history = append(history, versionedWrite{version, write.ID})
		}
	}
	slices.SortFunc(history, func(a, b versionedWrite) int { return cmp.Compare(a.version, b.version) })

	// readCursors holds, by key index, the highest cursor at which the preceding state was read.
	readCursors := make([]uint64, len(l.absentCursors))
	for keyIndex := range readCursors {
		readCursors[keyIndex] = l.absentCursors[keyIndex].Load()
	}
	for index, entry := range history {
		write := l.GetWrite(entry.id)
		switch {
		case write.Outcome == Refused:
			l.ReportViolation("write %d was refused, but is visible at version %d", write.ID, entry.version)
		case index > 0 && history[index-1].version == entry.version && write.ScheduledAt != 0:
			l.ReportViolation("writes %d and %d share version %d", history[index-1].id, write.ID, entry.version)
		case readCursors[write.KeyIndex] >= entry.version:
			l.ReportViolation("a read of key %q at cursor %d missed version %d",
				l.GenerateKey(write.KeyIndex), readCursors[write.KeyIndex], entry.version)
		}
		readCursors[write.KeyIndex] = write.readCursor.Load()
	}
}

// ReportViolation reports a wrong answer.
func (l *Ledger) ReportViolation(format string, arguments ...any) {
	l.onViolation(fmt.Errorf("violation: "+format, arguments...))
}

func storeMaximum(maximum *atomic.Uint64, value uint64) {
	for current := maximum.Load(); value > current && !maximum.CompareAndSwap(current, value); {
		current = maximum.Load()
	}
}
