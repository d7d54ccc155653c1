// Package sequencer is the writer's side of a write: it puts forwarded requests
// in order, evaluates each against all earlier ones, saved or not, and encodes
// the effects as batches. It has no I/O, goroutines or clock.
//
// No decision leaves the writer except through the journal. A failed condition
// may rest on a write that is never saved, but then neither is its own entry.
package sequencer

import (
	"cmp"
	"fmt"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// targetBatchSize seals a batch early, so that any entry fits in batch.MaxSize.
	targetBatchSize = 1 << 20
	// Backpressure counts the bytes of batches, but a pending value is held uncompressed.
	// Past maxPendingSize bytes of those, values are therefore stored as they are (I10).
	maxPendingSize = 256 << 20
)

// Request is a forwarded request that is ready to be ordered.
type Request struct {
	*peerpb.ForwardRequest
	// Sender is nil without TLS, and then every write is allowed.
	Sender *Sender
	// compressedValues has the compressed value of some of the puts.
	compressedValues map[*txn.Operation][]byte
	// lookups is empty, or has one element for each write.
	lookups []savedLookup
}

// Sequencer orders the writes of one epoch.
type Sequencer struct {
	epoch      uint64
	builder    *batch.Builder
	state      *pendingState
	executor   executor
	duplicates duplicateFilter
	authorizer authorizer
}

// New returns a sequencer whose first batch follows last. saved must hold every
// entry up to last, and from then on must receive only this sequencer's batches.
func New(saved *store.Reader, clusterID batch.ClusterID, epoch uint64, last batch.Position) *Sequencer {
	state := newPendingState(saved, last.Index)
	return &Sequencer{
		epoch:      epoch,
		builder:    saved.GetHead().NewBuilder(clusterID, last, epoch),
		state:      state,
		executor:   executor{state: state},
		duplicates: duplicateFilter{sessions: map[uint64]*sessionWindow{}},
		authorizer: authorizer{membership: saved.GetHead().Membership},
	}
}

// Add orders the writes of request that are not duplicates, and keeps references
// to them. It calls emit with each batch that fills up. It ignores a request of
// another epoch, and refuses a write that it does not understand: with an entry, or
// in a journal of format version 1, which has no such outcome, with an error.
func (s *Sequencer) Add(request Request, emit func(batch.Batch)) error {
	if request.Epoch != s.epoch {
		return nil
	}
	s.executor.compressedValues = request.compressedValues
	if s.state.getValuesSize() > maxPendingSize {
		s.executor.compressedValues = nil
	}
	s.seedGrants(request.Sender)
	for i, write := range request.Writes {
		formatVersion := s.builder.GetCluster().FormatVersion
		err := validateWrite(write, formatVersion)
		if err != nil && formatVersion < batch.FormatVersion2 {
			return fmt.Errorf("forwarded write %d: %w", write.Sequence, err)
		}
		// A barrier may be ordered twice, so even a forwarder that is far behind can pass one.
		if !write.IsBarrier() && !s.duplicates.markOrdered(request.ForwardRequest, write.Sequence, s.getOpenIndex()) {
			continue
		}
		entry := batch.Entry{Origin: batch.Origin{Session: request.Session, Sequence: write.Sequence}}
		if entry.Cursor = s.builder.GetCursor(); err != nil {
			entry.Outcome, entry.Reason = batch.OutcomeInvalid, []byte(err.Error())
			s.builder.AppendEntry(entry, nil)
		} else {
			s.state.selectLookup(request.lookups, i)
			s.orderWrite(entry, write, request.Sender, request.GetWriteClient(i))
		}
		if s.builder.GetEntriesSize() >= targetBatchSize {
			emit(s.Seal(nil))
		}
	}
	return nil
}

// AdvanceTime adds elapsed, which is monotonic time since New or the previous call, to the cluster's uptime.
func (s *Sequencer) AdvanceTime(elapsed time.Duration, wallTime time.Time) {
	s.builder.AdvanceTime(elapsed, wallTime)
}

// HasEntries reports whether the open batch has any entry.
func (s *Sequencer) HasEntries() bool { return s.builder.GetEntriesSize() > 0 }

// Seal returns the open batch, which may be empty, with membership if that is not nil.
func (s *Sequencer) Seal(membership *batch.Membership) batch.Batch {
	sealed := s.builder.Seal(membership)
	s.authorizer.membership = cmp.Or(membership, s.authorizer.membership)
	s.state.dropSaved()
	if sealed.GetIndex()%sessionLifetime == 0 {
		s.duplicates.forgetIdleSessions(s.getOpenIndex())
	}
	return sealed
}

func (s *Sequencer) getOpenIndex() uint64 { return s.builder.GetPrevious().Index + 1 }

func (s *Sequencer) orderWrite(entry batch.Entry, write *peerpb.ForwardedWrite, sender *Sender, client *peerpb.Client) {
	var changes []batch.Change
	switch {
	case len(write.RequestId) > 0 && !s.claimRequestID(&entry, write, client):
		// A retry: entry has its answer.
	case !s.authorizeWrite(&entry, write, sender, client):
		// entry has the refusal.
	case write.GetCloseRequest():
		entry.Outcome = batch.OutcomeClosed
	case write.GetCompactCursor() != 0:
		s.orderCompaction(&entry, write.GetCompactCursor())
	case write.GetStateUpdate() != nil:
		entry.Outcome = s.orderStateUpdate(write.GetStateUpdate())
	case write.GetUpgradeVersion() != 0:
		s.builder.Upgrade(write.GetUpgradeVersion())
		s.seedGrants(sender)
	case write.GetTransaction() != nil:
		if entry.Outcome, changes = s.executor.executeTransaction(write.GetTransaction(), entry.Cursor+1); len(changes) > 0 {
			entry.Cursor, entry.Author = entry.Cursor+1, []byte(client.GetName())
		}
	}
	// Evicting a result at the current cursor would expire every request that
	// names that cursor, and so block the writes that could advance it.
	if !entry.RequestID.IsZero() && !entry.IsRetained && len(changes) == 0 && s.state.isFullAtCursor() {
		entry = batch.Entry{Origin: entry.Origin, RequestResult: batch.RequestResult{Outcome: batch.OutcomeExpired, Cursor: entry.Cursor}}
	}
	s.builder.AppendEntry(entry, changes)
	s.state.addEntry(s.getOpenIndex(), &entry, changes)
}

func (s *Sequencer) orderCompaction(entry *batch.Entry, cursor uint64) {
	switch {
	case cursor <= s.state.compactCursor:
		entry.Outcome = batch.OutcomeAlreadyCompacted
	case cursor > entry.Cursor:
		entry.Outcome = batch.OutcomeFutureCursor
	default:
		entry.CompactCursor = cursor
	}
}
