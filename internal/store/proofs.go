package store

import (
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/signing"
	"github.com/dosmark/tidemark/internal/store/deque"
)

// proofQueue has one element for each batch that a subscriber can still get, which is nil if the batch has no proof. It exists only in memory.
type proofQueue struct {
	proofs deque.Deque[*signing.Proof]
	// firstIndex is the index of the batch with sequence number 0.
	firstIndex uint64
}

// newProof must not hold the mutex, since it may hash the values of b.
func (s *state) newProof(b batch.Batch, signature *signing.Signature) *signing.Proof {
	switch {
	case s.options.KeepsBatchHashes:
		return &signing.Proof{Hash: b.GetSecureHash()}
	case signature != nil:
		proof := new(signing.Proof)
		proof.Signature.Store(signature)
		return proof
	}
	return nil
}

// GetProof returns nil if the batch at batchIndex is after the head, can no longer be sent, or has no proof.
func (r *journalReader) GetProof(batchIndex uint64) *signing.Proof {
	defer r.mutex.RLock().Unlock()
	queue := &r.proofs
	if batchIndex < queue.firstIndex+queue.proofs.GetStart() || batchIndex >= queue.firstIndex+queue.proofs.GetEnd() {
		return nil
	}
	return *queue.proofs.Get(batchIndex - queue.firstIndex)
}

// trimProofs removes the proofs of the batches that neither the journal nor the delta log has.
func (t *trimmer) trimProofs() {
	trimIndex := t.GetHead().TrimIndex
	lastIndex := trimIndex - t.deltaLog.CountBatchesThrough(trimIndex)
	runSteps(t.mutex, func() (done bool) {
		queue := &t.proofs
		for range lockStepLength {
			if queue.proofs.GetLength() == 0 || queue.firstIndex+queue.proofs.GetStart() > lastIndex {
				return true
			}
			*queue.proofs.Get(queue.proofs.GetStart()) = nil
			queue.proofs.RemoveFirst()
		}
		return false
	})
}
