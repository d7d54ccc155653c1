package forward

import (
	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// A hot key changes between a client's read and its write. The search for a base therefore covers up to maxBaseCount versions.
const maxBaseCount = 16

// ReadRights tells which keys the author of a request may read.
type ReadRights interface{ CanRead(keys kv.Range) bool }

// encodedTransaction is a Request.Transaction without the values that it has in another encoding.
type encodedTransaction struct {
	transaction *txn.Transaction
	values      []*peerpb.EncodedValue
}

// replaceValues gives write the encoded values, if there are any, instead of its plain ones.
func (e encodedTransaction) replaceValues(write *peerpb.ForwardedWrite) {
	if len(e.values) > 0 {
		write.Kind, write.EncodedValues = &peerpb.ForwardedWrite_Transaction{Transaction: e.transaction}, e.values
	}
}

// EncodeValues encodes each value as a delta or in its stored form, so that the writer need not (I20). It is optional.
func (r *Request) EncodeValues(saved *store.Reader) {
	if r.Transaction == nil || !saved.GetHead().GetFeatures().HasEncodedValues {
		return
	}
	var operations []*txn.Operation
	txn.VisitOperations(r.Transaction, func(operation *txn.Operation) { operations = append(operations, operation) })
	var values []*peerpb.EncodedValue
	for index, operation := range operations {
		if value := r.encodeValue(saved, operation); value != nil {
			value.OperationIndex, value.Size = uint32(index), uint32(len(operation.Value))
			values = append(values, value)
		}
	}
	if len(values) == 0 {
		return
	}
	remaining, nextIndex := values, uint32(0)
	r.encoded = encodedTransaction{values: values, transaction: txn.OmitValues(r.Transaction, func(*txn.Operation) bool {
		isEncoded := len(remaining) > 0 && remaining[0].OperationIndex == nextIndex
		if isEncoded {
			remaining = remaining[1:]
		}
		nextIndex++
		return isEncoded
	})}
}

// encodeValue returns nil if the value of put is best sent as it is. The size of a delta reveals something of its base.
func (r *Request) encodeValue(saved *store.Reader, put *txn.Operation) *peerpb.EncodedValue {
	if len(put.Value) >= batch.MinDeltaValueSize && r.Rights != nil && r.Rights.CanRead(kv.Range{Key: put.Key}) {
		if found := saved.FindDelta(put.Key, put.Value, maxBaseCount); found.BaseVersion != 0 {
			return &peerpb.EncodedValue{Data: found.Data, BaseVersion: found.BaseVersion, Hash: kv.HashValue(put.Value)}
		}
	}
	if data := compression.CompressValue(put.Value); data != nil {
		return &peerpb.EncodedValue{Data: data}
	}
	return nil
}

// restorePlainValues makes every later copy of the write independent of bases, one of which the writer may lack.
func (p *pendingRequest) restorePlainValues() {
	p.isEncodingDeferred = false
	if len(p.write.EncodedValues) > 0 {
		p.write = proto.CloneOf(p.write) // A sender may still be encoding the original.
		p.write.Kind, p.write.EncodedValues = &peerpb.ForwardedWrite_Transaction{Transaction: p.Transaction}, nil
	}
	p.encodedSize.Store(int64(p.size))
}
