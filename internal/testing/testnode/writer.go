package testnode

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

// Writer stands in for the voters: it orders forwarded requests and counts each batch as saved at once.
type Writer struct {
	peerpb.UnimplementedForwardingServer
	t        testing.TB
	store    *store.Store
	liveness *liveness.Tracker

	mutex     sync.Mutex
	sequencer *sequencer.Sequencer
	isPaused  bool
	// isExpiryPaused keeps the keys of the leases that have ended.
	isExpiryPaused bool
	sealDelay      time.Duration
	// held is what arrived while the writer was paused.
	held []*peerpb.ForwardRequest
}

func (w *Writer) startEpoch(address string) {
	previous := w.store.GetHead().Position
	w.applyBatch(batch.BuildControl(batchtest.ClusterID, previous, previous.Epoch+1, &batch.Membership{
		Voters:     []batch.Voter{{Name: "test-voter", Region: "test", Address: address}},
		EpochCause: &batch.EpochCause{Reason: "injected failure"},
	}))
	w.sequencer = sequencer.New(w.store.Reader, batchtest.ClusterID, previous.Epoch+1, w.store.GetHead().Position)
}

func (w *Writer) applyBatch(saved batch.Batch) {
	assert.NoError(w.t, w.store.Apply(saved))
	w.liveness.ObserveBatch(saved)
}

// Forward implements peerpb.ForwardingServer.
func (w *Writer) Forward(stream peerpb.Forwarding_ForwardServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		// The result is dropped, so that tests fill segments with values of known sizes.
		if _, err := sequencer.DecodeRequest(request, w.store.ReadBase); err != nil {
			return err
		}
		w.mutex.Lock()
		w.held = append(w.held, request)
		w.orderHeldRequests()
		w.mutex.Unlock()
	}
}

func (w *Writer) orderHeldRequests() {
	if w.isPaused || w.t.Context().Err() != nil {
		return
	}
	for _, request := range w.held {
		assert.NoError(w.t, w.sequencer.Add(sequencer.Request{ForwardRequest: request}, w.applyBatch))
	}
	w.sequencer.RunScansNow(w.applyBatch)
	if w.sealDelay > 0 && w.holdsTransaction() {
		w.sequencer.AdvanceTime(w.sealDelay, time.Now())
	}
	w.held = nil
	if !w.isExpiryPaused {
		w.expireLeases()
	}
	w.applyBatch(w.sequencer.Seal(nil))
}

func (w *Writer) expireLeases() {
	w.sequencer.ExpireLeases(w.applyBatch)
	for delay, hasWork := w.sequencer.GetExpiryDelay(); hasWork; delay, hasWork = w.sequencer.GetExpiryDelay() {
		w.applyBatch(w.sequencer.Seal(nil))
		w.sequencer.AdvanceTime(delay, time.Now())
		w.sequencer.ExpireLeases(w.applyBatch)
	}
}

// SetExpiryPaused stops or resumes the deletion of expired keys, as a backlog of them does.
func (w *Writer) SetExpiryPaused(isPaused bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isExpiryPaused = isPaused
	w.orderHeldRequests()
}

// AdvanceTime adds elapsed to the cluster's uptime, which otherwise stands still, and expires the leases that are due.
func (w *Writer) AdvanceTime(elapsed time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.sequencer.AdvanceTime(elapsed, time.Now())
	w.orderHeldRequests()
}

// SetSealDelay makes delay of uptime pass between the ordering of a transaction and the sealing of its batch.
func (w *Writer) SetSealDelay(delay time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.sealDelay = delay
}

// SetPaused stops or resumes the ordering of requests, barriers included.
func (w *Writer) SetPaused(isPaused bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isPaused = isPaused
	w.orderHeldRequests()
}

// OrderOnlyTransactions orders the held messages that have no lease request. The writer must be paused.
func (w *Writer) OrderOnlyTransactions() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.held = slices.DeleteFunc(w.held, func(request *peerpb.ForwardRequest) bool {
		if slices.ContainsFunc(request.Writes, func(write *peerpb.ForwardedWrite) bool { return write.GetLease() != nil }) {
			return false
		}
		return assert.NoError(w.t, w.sequencer.Add(sequencer.Request{ForwardRequest: request}, w.applyBatch))
	})
	w.applyBatch(w.sequencer.Seal(nil))
}

// HoldsTransaction reports whether a transaction has arrived since the writer was paused.
func (w *Writer) HoldsTransaction() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.holdsTransaction()
}

func (w *Writer) holdsTransaction() bool {
	return slices.ContainsFunc(w.held, func(request *peerpb.ForwardRequest) bool {
		return slices.ContainsFunc(request.Writes, func(write *peerpb.ForwardedWrite) bool { return write.GetTransaction() != nil })
	})
}

// FailOver begins a new epoch without the held requests, and resumes ordering.
func (w *Writer) FailOver() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isPaused, w.held = false, nil
	w.startEpoch(w.store.GetHead().Membership.GetWriter().Address)
}
