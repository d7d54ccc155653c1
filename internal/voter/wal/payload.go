package wal

import (
	"errors"
	"fmt"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/platform/vfs"
)

const (
	// maxPayloadSize has room for a group commit that ends with the largest batch.
	maxPayloadSize = 2 * batch.MaxSize
	// maxRetainedBufferSize bounds the memory that one large append leaves allocated.
	maxRetainedBufferSize = 24 << 20
)

// alignedBuffer is memory for direct I/O that is reused from call to call.
type alignedBuffer struct{ data []byte }

// getBytes returns size bytes of any content.
func (b *alignedBuffer) getBytes(size int) []byte {
	if size > maxRetainedBufferSize {
		return vfs.AllocateAligned(size)
	}
	if size > len(b.data) {
		b.data = vfs.AllocateAligned(min(2*size, maxRetainedBufferSize))
	}
	return b.data[:size]
}

// encodeFrame returns a frame that is valid until buffer is used again.
func encodeFrame(buffer *alignedBuffer, h *header, batches []batch.Batch, salt uint64) []byte {
	frame := buffer.getBytes(int(h.getFrameSize()))
	end := payloadOffset
	for _, b := range batches {
		end += copy(frame[end:], b.GetBytes())
	}
	clear(frame[end:])
	encodeHeader(frame, h, salt)
	return frame
}

// parsePayload returns the batches of frame up to the first corrupt one. An intact batch of a later release is an error.
func parsePayload(frame []byte, h *header) ([]batch.Batch, error) {
	batches, err := batch.ParseAll(frame[payloadOffset:][:h.payloadSize])
	if errors.Is(err, wire.ErrUnsupported) {
		return nil, fmt.Errorf("write-ahead log: %w", err)
	}
	return batches, nil
}
