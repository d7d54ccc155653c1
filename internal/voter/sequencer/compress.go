package sequencer

import (
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// Compressor does the part of the writer's work that needs no order. It is safe for concurrent use.
//
// It uses saved dictionaries only. Those are in the journal of every later
// writer, so a compressed value is valid in whichever epoch it is ordered.
type Compressor struct {
	saved   *store.Reader
	trainer compression.Trainer
}

// NewCompressor returns a compressor for the writer whose store is saved.
func NewCompressor(saved *store.Reader) *Compressor { return &Compressor{saved: saved} }

// CompressRequest compresses the value of every put, in any branch.
func (c *Compressor) CompressRequest(forwarded *peerpb.ForwardRequest) Request {
	request := Request{ForwardRequest: forwarded, compressedValues: make(map[*txn.Operation][]byte, len(forwarded.Writes))}
	dictionaries := c.saved.GetHead().Dictionaries
	for _, write := range forwarded.Writes {
		txn.VisitOperations(write.GetTransaction(), func(operation *txn.Operation) {
			c.trainer.ObserveValue(operation.Key, operation.Value)
			if data := dictionaries.CompressValue(operation.Value); data != nil {
				request.compressedValues[operation] = data
			}
		})
	}
	return request
}

// ProposeDictionary returns a dictionary for Sequencer.AddDictionary, or usually nil.
func (c *Compressor) ProposeDictionary() []byte {
	return c.trainer.ProposeDictionary(c.saved.GetHead().Dictionaries)
}
