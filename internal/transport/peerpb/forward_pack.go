package peerpb

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
)

const (
	forwardWritesField = 5
	forwardPackedField = 15
	// maxUnpackedSize admits the largest transaction, after other writes.
	maxUnpackedSize = 2 * kv.MaxTransactionSize
)

// Pack returns a message that decodes to r, with each client's writes compressed, or r itself if that saves little.
func (r *ForwardRequest) Pack() *ForwardRequest {
	data, err := r.MarshalVT()
	if err != nil {
		return r // Sending it reports the error.
	}
	spans := make([]compression.Span, 0, len(r.Writes)+2)
	for remaining, writeIndex := data, 0; len(remaining) > 0; {
		number, _, size := protowire.ConsumeField(remaining)
		var client string
		if number == forwardWritesField {
			client = r.GetWriteClient(writeIndex).GetName()
			writeIndex++
		}
		spans, remaining = compression.AppendSpan(spans, client, size), remaining[size:]
	}
	if packed := compression.AppendCompressedMessage(nil, data, spans); compression.IsWorthwhile(len(data), len(packed)) {
		return &ForwardRequest{Packed: packed}
	}
	return r
}

// unpackForwardRequest returns data itself unless it encodes a packed request.
func unpackForwardRequest(data []byte) ([]byte, error) {
	number, _, tagSize := protowire.ConsumeTag(data)
	if number != forwardPackedField {
		return data, nil
	}
	packed, size := protowire.ConsumeBytes(data[tagSize:])
	if size < 0 {
		return nil, protowire.ParseError(size)
	}
	return compression.DecompressMessage(packed, maxUnpackedSize)
}
