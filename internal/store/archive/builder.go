package archive

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/segment"
)

const (
	// minEntriesRoom holds an entry with the largest key.
	minEntriesRoom = 2 * kv.MaxKeySize
	copyStepSize   = 64 << 10
)

// errPurged ends the work on a file that a purge has overtaken.
var errPurged = errors.New("the history was purged meanwhile")

// fileBuilder writes the newest file. Values go to the disk at once, and the index when the file is finished.
type fileBuilder struct {
	summary
	saved  *store.Reader
	writer *segment.Writer
	// A replaced record is copied into the file unless its version is after referenceCursor.
	referenceCursor uint64
	// fullSize is the size at which the file takes no further transaction.
	fullSize int64
	// copyLimit bounds the copies of the transaction that began at the file size transactionOffset. One delete can replace gigabytes.
	copyLimit, transactionOffset int64
	// enforceLimits frees space and updates copyLimit. It is called within a transaction, once the file has grown by followSize since enforcedSize.
	enforceLimits func() error
	enforcedSize  int64
	// purgeCursor is that of the latest purge before the file began.
	purgeCursor uint64
	// entries is in the order of the changes. Queries share it, so it is only appended to.
	entries      []byte
	entryOffsets []uint32
	// appendedSize is the length of entries through LastCursor. Later ones belong to a call of appendBatch in progress.
	appendedSize int
	replaced     [store.PrefetchLength]replacedRecord
	// current is the batch of the call of appendBatch in progress.
	current *preparedBatch
	// bases has the file's large values.
	bases map[revisionKey]chainedValue
}

// replacedRecord is the state of a key before a change.
type replacedRecord struct {
	kv.Metadata
	// If needsCopy is true, value or err is the result of its read.
	needsCopy bool
	value     compression.StoredValue
	err       error
}

// appendBatch adds the transactions of b after LastCursor and through endCursor: one, and more until the file is full. After an error it has added none.
func (f *fileBuilder) appendBatch(b *preparedBatch, endCursor uint64) error {
	entryCount, unixNanoseconds := len(f.entryOffsets), EncodeTime(b.GetTime())
	f.current = b
	defer func() { f.current = nil }()
	changes := b.changes.Changes
	lastCursor, err := f.appendChanges(changes[batch.CountChangesThrough(changes, f.LastCursor):batch.CountChangesThrough(changes, endCursor)], unixNanoseconds)
	if err != nil {
		f.entries, f.entryOffsets = f.entries[:f.appendedSize], f.entryOffsets[:entryCount]
		clear(f.bases) // A value without an entry would never be verified.
		return err
	}
	if entryCount == 0 {
		f.firstUptime, f.minTime = b.GetUptime(), unixNanoseconds
	}
	f.LastCursor, f.lastUptime, f.appendedSize = lastCursor, b.GetUptime(), len(f.entries)
	f.minTime, f.maxTime = min(f.minTime, unixNanoseconds), max(f.maxTime, unixNanoseconds)
	return nil
}

func (f *fileBuilder) appendChanges(changes []batch.SavedChange, unixNanoseconds int64) (lastCursor uint64, err error) {
	e := entry{unixNanoseconds: unixNanoseconds}
	for group := range slices.Chunk(changes, len(f.replaced)) {
		if err := f.readReplacedRecords(group, e.Cursor); err != nil {
			return 0, err
		}
		for i := range group {
			if group[i].Cursor != e.Cursor {
				if e.Cursor != 0 && f.isFull() {
					return e.Cursor, nil
				}
				e.Position, f.transactionOffset = Position{Cursor: group[i].Cursor}, f.getCurrentSize()
			}
			if err := f.appendChange(e, &group[i], &f.replaced[i]); err != nil {
				return 0, err
			}
			e.Index++
		}
	}
	return e.Cursor, nil
}

// readReplacedRecords fills f.replaced for group, which may continue the transaction at openCursor. It reads the
// value of each record that no recent file has, since an undo needs it for as long as the change is kept.
func (f *fileBuilder) readReplacedRecords(group []batch.SavedChange, openCursor uint64) (err error) {
	var keys [store.PrefetchLength][]byte
	for i := range group {
		keys[i] = group[i].Key
	}
	f.saved.PrefetchLookups(keys[:len(group)], nil)
	var readIndexes []int
	for i := range group {
		record := &f.replaced[i]
		record.Metadata, err = f.saved.GetMetadata(group[i].Key, group[i].Cursor-1) // Even a first put may follow a delete in its own transaction.
		if err != nil {
			return err
		}
		record.needsCopy = record.Exists() && record.Version <= f.referenceCursor && (group[i].Cursor != openCursor || !f.exceedsCopyLimit())
		if !record.needsCopy {
			continue
		}
		if value, isPrepared := f.current.values[revisionKey{string(group[i].Key), record.Version}]; isPrepared {
			record.value, record.err = value, nil
		} else {
			readIndexes = append(readIndexes, i)
		}
	}
	return syncutil.RunInParallel(len(readIndexes), func(number int) error {
		if err := checkPurge(f.saved, f.purgeCursor); err != nil {
			return err
		}
		change, record := &group[readIndexes[number]], &f.replaced[readIndexes[number]]
		record.value, record.err = f.saved.GetStoredValue(change.Key, change.Cursor-1, record.value.Data)
		return nil
	})
}

// appendChange completes e, which has the position and the time, and adds it.
func (f *fileBuilder) appendChange(e entry, change *batch.SavedChange, replaced *replacedRecord) (err error) {
	if err := f.enforceRetention(); err != nil {
		return err
	}
	switch {
	case !replaced.Exists() || replaced.Version > f.referenceCursor:
	case !replaced.needsCopy || f.exceedsCopyLimit():
		f.truncatedCursor = change.Cursor
	case errors.Is(replaced.err, store.ErrValueMissing):
		f.missingRecordCount++ // Another voter's file will replace this one.
	case replaced.err != nil:
		return replaced.err
	default:
		err = f.addEntry(&entry{
			key: change.Key, Position: Position{Cursor: replaced.Version}, kind: getPutKind(replaced.Lease),
			valueLocation: valueLocation{valueHash: replaced.ValueHash, valueSize: uint64(replaced.value.Size)},
		}, replaced.value)
	}
	if err != nil {
		return err
	}
	e.setChange(change, replaced.Version)
	return f.addEntry(&e, change.Value)
}

// enforceRetention lets neither the disk fill nor a purge wait during a transaction, which can take minutes.
func (f *fileBuilder) enforceRetention() error {
	if f.getCurrentSize()-f.enforcedSize < followSize {
		return nil
	}
	f.enforcedSize = f.getCurrentSize()
	if err := checkPurge(f.saved, f.purgeCursor); err != nil {
		return err
	}
	return f.enforceLimits()
}

// checkPurge returns errPurged if a purge has followed the one at purgeCursor.
func checkPurge(saved *store.Reader, purgeCursor uint64) error {
	if saved.GetHead().GetPurgeCursor() > purgeCursor {
		return errPurged
	}
	return nil
}

func (f *fileBuilder) exceedsCopyLimit() bool {
	return f.getCurrentSize()-f.transactionOffset >= f.copyLimit
}

func (f *fileBuilder) isFull() bool {
	return f.getCurrentSize() >= f.fullSize || len(f.entries) >= maxIndexSize
}

func (f *fileBuilder) addEntry(e *entry, value compression.StoredValue) error {
	storedValue, chainLength, err := f.encodeValue(e, value)
	if err != nil {
		return err
	}
	e.valueOffset, e.storedSize = uint64(f.writer.GetSize()), uint64(len(storedValue))
	if e.valueSize >= batch.MinDeltaValueSize {
		f.bases[revisionKey{string(e.key), e.Cursor}] = chainedValue{e.valueLocation, chainLength}
	}
	f.writer.Append(storedValue)
	f.entryOffsets = append(f.entryOffsets, uint32(len(f.entries)))
	if cap(f.entries)-len(f.entries) < minEntriesRoom {
		f.growEntries()
	}
	f.entries = appendEntry(f.entries, e)
	return nil
}

// growEntries doubles the capacity of entries, since the growth of append would make five times the garbage. It copies in
// steps: a single copy cannot be preempted, so a garbage collection would stop every goroutine during its page faults.
func (f *fileBuilder) growEntries() {
	grown := make([]byte, 0, 2*len(f.entries)+minEntriesRoom)
	for part := range slices.Chunk(f.entries, copyStepSize) {
		grown = append(grown, part...)
	}
	f.entries = grown
}

func (f *fileBuilder) getCurrentSize() int64 { return f.writer.GetSize() + int64(len(f.entries)) }

// finishFile writes the index and syncs the file. The file must have an entry.
func (f *fileBuilder) finishFile() error {
	var block, blockList []byte
	for i, offset := range sortEntries(f.entries, f.entryOffsets) {
		decoder := wire.NewDecoder(f.entries, int(offset))
		e := readEntry(&decoder)
		if len(block) == 0 {
			blockList = binary.AppendUvarint(wire.AppendSized(blockList, e.key), e.Cursor)
		}
		block = append(block, f.entries[offset:decoder.GetOffset()]...)
		if len(block) >= indexBlockSize || i == len(f.entryOffsets)-1 {
			blockList, block = appendExtent(blockList, f.writeExtent(block)), block[:0]
		}
	}
	f.blockList = f.writeExtent(blockList)
	f.footer = f.encodeFooter()
	return f.writer.Finish(f.footer)
}

func (f *fileBuilder) writeExtent(data []byte) extent {
	written := extent{offset: uint64(f.writer.GetSize()), size: uint64(len(data)), checksum: xxh3.Hash(data)}
	f.writer.Append(data)
	return written
}
