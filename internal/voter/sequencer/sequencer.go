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
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/schema"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/replica/roster/ownership"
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
	// encodings has those of some of the puts.
	encodings map[*txn.Operation]valueEncodings
	// lookups is empty, or has one element for each write.
	lookups []savedLookup
}

// incomingWrite is one write of a Request.
type incomingWrite struct {
	*peerpb.ForwardedWrite
	session       uint64
	sender        *Sender
	client        *peerpb.Client
	encodings     map[*txn.Operation]valueEncodings
	validationErr error
}

// Sequencer orders the writes of one epoch.
type Sequencer struct {
	clusterID  batch.ClusterID
	epoch      uint64
	builder    *batch.Builder
	state      *pendingState
	executor   executor
	duplicates duplicateFilter
	authorizer authorizer
	agentQuota ownership.AgentQuota
	scanQueue  scanQueue
	leases     leaseTimers
	expiry     expiryPacer
	// downtime is the decoded row of the builder's state.
	downtime lease.Downtime
	// noScans collects the scan requests of a new write.
	noScans       scanSet
	refusalSecret RefusalSecret
	// secretRow names refusalSecret, or is zero until publishRefusalSecret can use that.
	secretRow secretRow
}

// New returns a sequencer whose first batch follows last. saved must hold every
// entry up to last, and from then on must receive only this sequencer's batches.
func New(saved *store.Reader, clusterID batch.ClusterID, epoch uint64, last batch.Position) *Sequencer {
	state, builder := newPendingState(saved, last.Index), saved.GetHead().NewBuilder(clusterID, last, epoch)
	s := &Sequencer{
		clusterID:  clusterID,
		epoch:      epoch,
		builder:    builder,
		leases:     newLeaseTimers(builder.GetCluster(), clusterID, epoch),
		downtime:   lease.GetDowntime(builder.GetCluster().State),
		state:      state,
		executor:   executor{state: state, builder: builder, schemas: new(schema.Cache)},
		duplicates: duplicateFilter{sessions: map[uint64]*sessionWindow{}},
		scanQueue:  scanQueue{clientSizes: map[clientKey]int{}},
		authorizer: authorizer{membership: saved.GetHead().Membership},
	}
	s.convertOldFormat()
	s.recordStartCursor()
	return s
}

// Add orders the writes of request that are not duplicates, and keeps references
// to them. It calls emit with each batch that fills up. It ignores a request of
// another epoch and the writes of a replaced or revoked node, and refuses a write that it does not understand.
func (s *Sequencer) Add(request Request, emit func(batch.Batch)) error {
	if request.Epoch != s.epoch {
		return nil
	}
	if len(request.ClusterId) > 0 && string(request.ClusterId) != string(s.clusterID[:]) {
		return fmt.Errorf("the writes are for cluster %.32x, but this is cluster %v", request.ClusterId, s.clusterID)
	}
	s.seedGrants(request.Sender)
	s.seedFingerprintKey(request.Session)
	s.publishRefusalSecret()
	for i, write := range request.Writes {
		client := request.GetWriteClient(i)
		if s.dropsWrite(write, request.Sender, client) {
			continue
		}
		// A barrier may be ordered twice, so even a forwarder that is far behind can pass one.
		if !write.GetBarrier() && !s.duplicates.markOrdered(request.ForwardRequest, write.Sequence, s.getOpenIndex()) {
			continue
		}
		incoming := incomingWrite{
			ForwardedWrite: write, session: request.Session, sender: request.Sender, client: client,
			encodings: request.encodings, validationErr: validateWrite(write),
		}
		s.state.selectLookup(request.lookups, i)
		if s.orderWrite(&incoming, &s.noScans, true) != nil {
			s.deferWrite(incoming, s.noScans)
			s.noScans = scanSet{}
		}
		s.sealIfFull(emit)
	}
	return nil
}

func (s *Sequencer) sealIfFull(emit func(batch.Batch)) {
	if s.builder.GetEntriesSize() >= targetBatchSize {
		emit(s.Seal(nil))
	}
}

// AdvanceTime adds elapsed, which is monotonic time since New or the previous call, to the cluster's uptime.
func (s *Sequencer) AdvanceTime(elapsed time.Duration, wallTime time.Time) {
	s.builder.AdvanceTime(elapsed, wallTime)
	s.scanQueue.now += elapsed
}

// HasEntries reports whether the open batch has any entry.
func (s *Sequencer) HasEntries() bool { return s.builder.GetEntriesSize() > 0 }

// Seal returns the open batch, which may be empty, with membership if that is not nil.
func (s *Sequencer) Seal(membership *batch.Membership) batch.Batch {
	s.setDowntime(s.downtime) // The first batch of a cluster creates the row.
	s.updateStalledTimeRow()
	s.invalidateVoterProbes(membership)
	s.leases.sealedClock = lease.RoundDown(s.readLeaseClock())
	sealed := s.builder.Seal(membership)
	s.authorizer.membership = cmp.Or(membership, s.authorizer.membership)
	s.state.dropSaved()
	if sealed.GetIndex()%sessionLifetime == 0 {
		s.duplicates.forgetIdleSessions(s.getOpenIndex())
	}
	return sealed
}

func (s *Sequencer) getOpenIndex() uint64 { return s.builder.GetPrevious().Index + 1 }
