package sequencer

import (
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// CompressRequest compresses the value of every put, in any branch. It needs no order, and so no lock.
func CompressRequest(forwarded *peerpb.ForwardRequest) Request {
	request := Request{ForwardRequest: forwarded, compressedValues: make(map[*txn.Operation][]byte, len(forwarded.Writes))}
	for _, write := range forwarded.Writes {
		txn.VisitOperations(write.GetTransaction(), func(operation *txn.Operation) {
			if data := compression.CompressValue(operation.Value); data != nil {
				request.compressedValues[operation] = data
			}
		})
	}
	return request
}
