package store

import (
	"fmt"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

// HeadCursor makes a read use the head at the time of the call.
const HeadCursor = 0

// Head describes the store after its newest batch. It is immutable.
type Head struct {
	// ClusterID is zero until the store has applied a batch or installed a snapshot.
	ClusterID batch.ClusterID
	batch.Position
	batch.Cluster
	// Membership is the latest membership record, or nil before the first.
	Membership *batch.Membership
	// Dictionaries decodes every value up to Position.
	Dictionaries compression.Dictionaries
	// CompactCursor is the highest cursor of a Compact request. Trimming follows it with a delay.
	CompactCursor uint64
	// The store holds the batches after TrimIndex, and the state at every cursor from TrimCursor on.
	TrimIndex  uint64
	TrimCursor uint64
	// KeyCount and LiveBytes count the keys at Cursor, and the bytes of their keys and stored values.
	KeyCount  int64
	LiveBytes int64
	// MissingCount and MissingBytes are the part of those whose values are missing.
	MissingCount int64
	MissingBytes int64
	// UnhashedValueCount is the number of current values whose kv.SecureHash is unknown. It is 0 without Cluster.HasSecureHashes.
	UnhashedValueCount int64
	CopyTarget         CopyTarget
	// LacksRequests is true if the store tracks request IDs, but was recovered from the checkpoint of one that did not.
	LacksRequests bool
}

// IsComplete reports whether the store holds the value of every key at the head.
func (h *Head) IsComplete() bool { return h.MissingCount == 0 }

// isAfter reports whether a move from h to position would go backwards (I7). The cursor
// of a restored store at index 0 is only a proposal, which its cluster may not have adopted.
func (h *Head) isAfter(position batch.Position) bool {
	if h.Index == 0 && (position.Index > 0 || position.Digest == h.Digest && position != batch.Genesis) {
		return false
	}
	return position.Index < h.Index || position.Cursor < h.Cursor
}

// GetHead returns the current head.
func (s *state) GetHead() *Head { return s.head.Load() }

// GetChangeChannel returns a channel that is closed when the head's position or
// missing values next change. Call it before GetHead, so as to miss no change.
func (s *state) GetChangeChannel() <-chan struct{} { return s.changed.GetChannel() }

// GetBatchChannel returns a channel that is closed, at the latest, when the head
// reaches batchIndex. Unlike GetChangeChannel it lets a caller sleep through the
// batches before that one. Call it before GetHead.
func (s *state) GetBatchChannel(batchIndex uint64) <-chan struct{} {
	return s.getBatchSignal(batchIndex).GetChannel()
}

func (s *state) getBatchSignal(batchIndex uint64) *syncutil.Signal {
	return &s.batchSignals[batchIndex%uint64(len(s.batchSignals))]
}

// publishHead derives the head from the journal and the index.
func (s *state) publishHead(clusterID batch.ClusterID) {
	newest, base, missing := s.journal.getNewest(), s.journal.getBase(), s.index.GetTotals().Missing
	if previous := s.GetHead(); previous != nil && (previous.isAfter(newest.position) || base.position.Index < previous.TrimIndex) {
		panic(fmt.Sprintf("I7: cursor %d and trim index %d follow %d and %d", newest.position.Cursor, base.position.Index, previous.Cursor, previous.TrimIndex))
	}
	uncopied := s.getCopyTarget().GetTotals().Missing
	var unhashedCount int64
	if newest.cluster.HasSecureHashes() {
		unhashedCount = s.index.GetTotals().UnhashedCount
	}
	s.head.Store(&Head{
		ClusterID:     clusterID,
		Position:      newest.position,
		Cluster:       newest.cluster,
		Membership:    newest.membership,
		Dictionaries:  *newest.dictionaries,
		CompactCursor: newest.compactCursor,
		TrimIndex:     base.position.Index,
		TrimCursor:    s.getTrimCursor(),
		KeyCount:      newest.live.Count,
		LiveBytes:     newest.live.Bytes,
		MissingCount:  missing.Count,
		MissingBytes:  missing.Bytes,
		CopyTarget:    CopyTarget{StagedCursor: s.stagedCursor, MissingCount: uncopied.Count, MissingBytes: uncopied.Bytes},
		LacksRequests: s.lacksRequests,

		UnhashedValueCount: unhashedCount,
	})
}

// refreshHead publishes a change of the trim point or of the missing values.
func (s *state) refreshHead() { s.publishHead(s.GetHead().ClusterID) }

// resolveCursor replaces HeadCursor, and checks that the state at cursor is retained.
func (h *Head) resolveCursor(cursor uint64) (uint64, error) {
	switch {
	case cursor == HeadCursor:
		return h.Cursor, nil
	case cursor > h.Cursor:
		return 0, fmt.Errorf("%w: cursor %d is after %d", ErrFutureCursor, cursor, h.Cursor)
	case cursor < h.TrimCursor:
		return 0, h.newTrimmedError()
	}
	return cursor, nil
}

// checkBatchIndex returns an error unless the state after the batch at batchIndex is retained.
func (h *Head) checkBatchIndex(batchIndex uint64) error {
	switch {
	case batchIndex < h.TrimIndex:
		return h.newTrimmedError()
	case batchIndex > h.Index:
		return fmt.Errorf("%w: index %d is after %d", ErrFutureCursor, batchIndex, h.Index)
	}
	return nil
}

func (h *Head) newTrimmedError() error { return &TrimmedError{TrimCursor: h.TrimCursor} }
