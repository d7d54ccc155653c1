package sequencer

import (
	"maps"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// sessionLifetime is how many batches a session is remembered after its last message.
	sessionLifetime = 1 << 16
	// maxSequenceSpan bounds a session's bitmap. It exceeds what a forwarder can number within forward.ResultTimeout.
	maxSequenceSpan = 1 << 25
)

// duplicateFilter orders each forwarded write at most once in an epoch.
//
// It can forget a session without trusting a clock: every copy of a write that
// was ordered at index i has an AppliedIndex below i. So once a session has been
// silent for sessionLifetime batches, isCurrent rejects all copies of its writes.
type duplicateFilter struct {
	sessions map[uint64]*sessionWindow
}

type sessionWindow struct {
	// Sequence numbers below firstSequence are dropped. It is a multiple of 64.
	firstSequence uint64
	// ordered has one bit for each sequence number from firstSequence on. In outdated it is set for OutcomeSchemaChanged.
	ordered, outdated bitmap
	// lastIndex is at least the index of every batch that holds a write of the session.
	lastIndex uint64
	// The forwarder no longer waits for any write below lowestPendingSequence.
	lowestPendingSequence uint64
}

type bitmap []uint64

func (b bitmap) hasBit(offset uint64) bool {
	return offset/64 < uint64(len(b)) && b[offset/64]&(1<<(offset%64)) != 0
}

func (b *bitmap) setBit(offset uint64) {
	if missingCount := int(offset/64) + 1 - len(*b); missingCount > 0 {
		*b = append(*b, make([]uint64, missingCount)...)
	}
	(*b)[offset/64] |= 1 << (offset % 64)
}

func (b bitmap) dropWords(count uint64) bitmap { return b[min(count, uint64(len(b))):] }

// isCurrent reports whether the filter can tell duplicates in request, when the open batch has openIndex.
func isCurrent(request *peerpb.ForwardRequest, openIndex uint64) bool {
	return request.AppliedIndex+sessionLifetime >= openIndex
}

// markOrdered reports whether a write of request is new, and records that it is ordered at openIndex.
func (f *duplicateFilter) markOrdered(request *peerpb.ForwardRequest, sequence, openIndex uint64) bool {
	if !isCurrent(request, openIndex) {
		return false
	}
	window := f.sessions[request.Session]
	if window == nil {
		window = &sessionWindow{}
		f.sessions[request.Session] = window
	}
	window.lastIndex = openIndex
	window.lowestPendingSequence = max(window.lowestPendingSequence, request.LowestPendingSequence)
	if first := request.LowestPendingSequence &^ 63; first > window.firstSequence {
		wordCount := (first - window.firstSequence) / 64
		window.ordered, window.outdated = window.ordered.dropWords(wordCount), window.outdated.dropWords(wordCount)
		window.firstSequence = first
	}
	offset := sequence - window.firstSequence // Wraps around for a sequence number below the window.
	if offset >= maxSequenceSpan {
		return false
	}
	isNew := !window.ordered.hasBit(offset)
	window.ordered.setBit(offset)
	return isNew
}

// GetDuplicateSize returns the bytes of the writes of request that Add will drop, because it has ordered them before.
func (s *Sequencer) GetDuplicateSize(request *peerpb.ForwardRequest) (size int) {
	window := s.duplicates.sessions[request.Session]
	if window == nil || request.Epoch != s.epoch {
		return 0
	}
	for _, write := range request.Writes {
		if window.isOrdered(write.Sequence) {
			size += write.SizeVT()
		}
	}
	return size
}

func (window *sessionWindow) isOrdered(sequence uint64) bool {
	return window.ordered.hasBit(sequence - window.firstSequence) // Wraps around for a sequence number below the window.
}

// unmarkOrdered undoes the last call of markOrdered, which returned true.
func (window *sessionWindow) unmarkOrdered(sequence uint64) {
	offset := sequence - window.firstSequence
	window.ordered[offset/64] &^= 1 << (offset % 64)
}

// refreshMark reports whether a write that was marked earlier may be ordered at openIndex,
// and records that. It may not once its mark is gone, since a copy could then follow it.
func (window *sessionWindow) refreshMark(sequence, openIndex uint64) bool {
	if window.lastIndex+sessionLifetime < openIndex || sequence < window.firstSequence {
		return false
	}
	window.lastIndex = openIndex
	return true
}

func (f *duplicateFilter) forgetIdleSessions(openIndex uint64) {
	maps.DeleteFunc(f.sessions, func(_ uint64, window *sessionWindow) bool {
		return window.lastIndex+sessionLifetime < openIndex
	})
}
