package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/store"
)

const (
	// backupPageSize is the size of the uncompressed records at which a page ends.
	backupPageSize = 1 << 20
	// maxBackupAttemptCount bounds the attempts to read one page of the snapshot, or the rest of the tail, before its cursor is trimmed.
	maxBackupAttemptCount = 20

	unprovenReason = "the node did not prove that it holds every saved write"
)

// BackupRequest asks for a backup.
type BackupRequest struct {
	// ReadOptions apply to the start and to the end. AtCursor must be 0.
	ReadOptions
	// ProofTimeout, if not 0, lets a backup end without proof if the node cannot repeat its barrier within that time.
	ProofTimeout time.Duration
	// MaxChangedKeysSize, if not 0, replaces the default limit on the memory of the keys that the tail has yet to send.
	MaxChangedKeysSize int
	// IsForJournal asks for the exact cluster state, to which the batches of StreamJournal can be applied.
	IsForJournal bool
}

// StoredRecord is a record whose Value is the Data of a compression.StoredValue that needs no dictionary.
type StoredRecord struct {
	kv.Record
	ValueSize int
}

// BackupPage is a part of the snapshot or of the tail, in key order. It is valid only during the call that receives it.
type BackupPage struct {
	Header  Header
	IsTail  bool
	Records []StoredRecord
	size    int
}

// addRecord reports whether the page has room for another record.
func (p *BackupPage) addRecord(record kv.Record, valueSize int) bool {
	record.Key = slices.Clone(record.Key)
	p.Records = append(p.Records, StoredRecord{record, valueSize})
	p.size += recordCost + len(record.Key) + valueSize
	return p.size < backupPageSize
}

// ExportBackup sends a snapshot of all records and a tail, which together give the records at the cursor of its result.
//
// Each page of the snapshot is read at the head of its moment, so the copy may outlast the retained history. The tail
// has the state of each key that has changed since the start, and overrides the snapshot. See journal/backup.md.
func (s *Service) ExportBackup(ctx context.Context, request BackupRequest, sendPage func(*BackupPage) error) (state ExportedState, err error) {
	if request.AtCursor != 0 {
		return state, fmt.Errorf("%w: a backup cannot be taken at cursor %d, because the node chooses its cursor", ErrInvalid, request.AtCursor)
	}
	if _, err := s.checkBackupAccess(ctx, request.ReadOptions); err != nil {
		return state, err
	}
	grant, err := s.options.Admission.Backups.TryAcquire(admission.GetCall(ctx).GetClient(), 1)
	if err != nil {
		return state, err
	}
	defer grant.Release()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	purgeCursor := s.options.Store.GetHead().GetPurgeCursor()
	export := backupExport{service: s, request: request, changed: newChangedKeys(s.options.Store, request.MaxChangedKeysSize), sendPage: sendPage}
	go export.changed.followJournal(ctx)
	if err := export.sendSnapshot(ctx); err != nil {
		return state, err
	}
	// A failed attempt has sent a part of the keys, so the next one is shorter unless the writes outpace the receiver.
	err = repeatWhileTrimmed(func() (err error) {
		state, err = export.readFinalState(ctx)
		if err != nil {
			return err
		}
		return export.sendTail(ctx, state.Header.Cursor)
	})
	if !export.request.Linearizable {
		state.Header.StaleReason = cmp.Or(state.Header.StaleReason, unprovenReason)
	}
	state.StartPurgeCursor = purgeCursor
	return state, err
}

func repeatWhileTrimmed(attempt func() error) (err error) {
	for range maxBackupAttemptCount {
		err = attempt()
		if !errors.Is(err, store.ErrTrimmed) {
			return err
		}
	}
	return fmt.Errorf("the backup did not catch up with the writes in %d attempts; use a faster output, or raise the node's retention: %w", maxBackupAttemptCount, err)
}

// backupExport is the state of one call of ExportBackup.
type backupExport struct {
	service  *Service
	request  BackupRequest
	changed  *changedKeys
	sendPage func(*BackupPage) error
	values   store.ReadBuffer
}

func (e *backupExport) sendSnapshot(ctx context.Context) error {
	reader := e.service.options.Store
	for keys := kv.NewPrefixRange(nil); ; {
		var page BackupPage
		err := repeatWhileTrimmed(func() error {
			if e.changed.isLarge() {
				if err := e.sendTail(ctx, reader.GetHead().Cursor); err != nil {
					return err
				}
			}
			page = BackupPage{}
			if err := reader.ScanWithSizes(keys, store.ScanOptions{}, page.addRecord); err != nil {
				return err
			}
			return e.completePage(ctx, &page)
		})
		if err != nil || page.size < backupPageSize {
			return err
		}
		keys.Key = slices.Concat(page.Records[len(page.Records)-1].Key, []byte{0})
	}
}

// sendTail sends the state at cursor of each key that has changed since it was last sent in the tail, or since the start.
func (e *backupExport) sendTail(ctx context.Context, cursor uint64) error {
	reader := e.service.options.Store
	keys, err := e.changed.listKeys()
	if err != nil {
		return err
	}
	for len(keys) > 0 {
		reader.RetainCursor(cursor)
		page := BackupPage{IsTail: true}
		for hasRoom := true; hasRoom && len(keys) > 0; keys = keys[1:] {
			record, valueSize := kv.Record{Key: []byte(keys[0])}, 0
			err := reader.ScanWithSizes(kv.Range{Key: record.Key}, store.ScanOptions{Cursor: cursor}, func(found kv.Record, size int) bool {
				record.Metadata, valueSize = found.Metadata, size
				return true
			})
			if err != nil {
				return err
			}
			hasRoom = page.addRecord(record, valueSize)
		}
		if err := e.completePage(ctx, &page); err != nil {
			return err
		}
		e.changed.removeSent(page.Records, cursor)
	}
	return nil
}

// completePage adds the values and the header to page, and sends it.
func (e *backupExport) completePage(ctx context.Context, page *BackupPage) (err error) {
	if err := e.readValues(ctx, page); err != nil {
		return err
	}
	// This check follows the read, so the caller's grants are at least as new as the values.
	page.Header, err = e.service.checkBackupAccess(ctx, ReadOptions{IgnoresStalenessBound: e.request.IgnoresStalenessBound})
	if err != nil {
		return err
	}
	return e.sendPage(page)
}

func (e *backupExport) readValues(ctx context.Context, page *BackupPage) error {
	missing := e.readLocalValues(ctx, page)
	if len(missing) == 0 {
		return nil
	}
	fetchError := View{ctx: ctx, service: e.service}.fetchReferences(missing)
	missing = e.readLocalValues(ctx, page)
	if len(missing) == 0 {
		return nil
	}
	current, err := e.service.options.Store.GetMetadata(missing[0].Key, store.HeadCursor)
	if err == nil && current.Version != missing[0].Version {
		return store.ErrTrimmed
	}
	return fmt.Errorf("%w: it lacks the value of key %q, and no peer supplied it: %v", ErrUnavailable, missing[0].Key, fetchError) //nolint:errorlint // fetchError may be nil.
}

func (e *backupExport) readLocalValues(ctx context.Context, page *BackupPage) (missing []store.ValueRef) {
	work := admission.StartBulkWork(ctx)
	defer work.Finish()
	work.AddCost(page.size)
	references := make([]store.ValueRef, len(page.Records))
	for i, record := range page.Records {
		references[i] = store.ValueRef{Key: record.Key, Version: record.Version}
	}
	for i, value := range e.service.options.Store.ReadValuesInto(&e.values, references) {
		page.Records[i].Value = value
		if value == nil && page.Records[i].ValueSize != 0 {
			missing = append(missing, references[i])
		}
	}
	return missing
}

// readFinalState chooses the backup's cursor.
func (e *backupExport) readFinalState(ctx context.Context) (ExportedState, error) {
	if e.request.IsForJournal {
		return e.service.exportJournalState(ctx, e.request.ReadOptions)
	}
	if e.request.ProofTimeout == 0 {
		return e.service.ExportClusterState(ctx, e.request.ReadOptions)
	}
	proofContext, cancel := context.WithTimeout(ctx, e.request.ProofTimeout)
	defer cancel()
	state, err := e.service.ExportClusterState(proofContext, e.request.ReadOptions)
	if err == nil {
		return state, nil
	}
	e.request.Linearizable, e.request.ProofTimeout = false, 0
	return e.readFinalState(ctx)
}
