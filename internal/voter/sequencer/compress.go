package sequencer

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// maxDecodedSize admits the largest transaction after other writes, as the limit of a message does.
const maxDecodedSize = 2 * kv.MaxTransactionSize

// valueEncodings has the forms of a put's value in the store and in transit. Each may be absent.
type valueEncodings struct {
	compressed []byte
	delta      batch.Delta
}

// CompressRequest compresses the value of every put, in any branch. It needs no order, and so no lock.
func CompressRequest(forwarded *peerpb.ForwardRequest) Request {
	request := Request{ForwardRequest: forwarded, encodings: make(map[*txn.Operation]valueEncodings, len(forwarded.Writes))}
	for _, write := range forwarded.Writes {
		txn.VisitOperations(write.GetTransaction(), func(operation *txn.Operation) {
			if data := compression.CompressValue(operation.Value); data != nil {
				request.encodings[operation] = valueEncodings{compressed: data}
			}
		})
	}
	return request
}

// DecodeRequest is CompressRequest for writes with EncodedValues, which it moves into the operations
// of forwarded. It keeps the encodings for the batch. After an error, none of the writes may be ordered.
func DecodeRequest(forwarded *peerpb.ForwardRequest, readBase batch.BaseReader) (Request, error) {
	puts, err := listEncodedPuts(forwarded)
	if err != nil {
		return Request{}, err
	}
	for _, write := range forwarded.Writes {
		write.EncodedValues = nil
	}
	request := CompressRequest(forwarded)
	err = syncutil.RunInParallel(len(puts), func(i int) error { return puts[i].decodeValue(readBase) })
	for i := range puts {
		request.encodings[puts[i].operation] = puts[i].encodings
	}
	return request, err
}

type encodedPut struct {
	operation *txn.Operation
	value     *peerpb.EncodedValue
	encodings valueEncodings
}

// MeasureEncodedValues returns the total size of the values that DecodeRequest would decode, and whether one is a delta.
func MeasureEncodedValues(forwarded *peerpb.ForwardRequest) (decodedSize int, hasDeltas bool) {
	for _, write := range forwarded.Writes {
		for _, value := range write.EncodedValues {
			decodedSize, hasDeltas = decodedSize+int(value.Size), hasDeltas || value.BaseVersion != 0
		}
	}
	return decodedSize, hasDeltas
}

// ListBases returns the bases that DecodeRequest would read.
func ListBases(forwarded *peerpb.ForwardRequest) (bases []batch.BaseID) {
	puts, _ := listEncodedPuts(forwarded) // DecodeRequest returns the error.
	for _, put := range puts {
		if put.value.BaseVersion != 0 {
			bases = append(bases, batch.BaseID{Key: put.operation.Key, Version: put.value.BaseVersion})
		}
	}
	return bases
}

func listEncodedPuts(forwarded *peerpb.ForwardRequest) (puts []encodedPut, _ error) {
	for _, write := range forwarded.Writes {
		values, index := write.EncodedValues, uint32(0)
		txn.VisitOperations(write.GetTransaction(), func(operation *txn.Operation) {
			if len(values) > 0 && values[0].OperationIndex == index {
				puts, values = append(puts, encodedPut{operation: operation, value: values[0]}), values[1:]
			}
			index++
		})
		if len(values) > 0 {
			return nil, fmt.Errorf("an encoded value names operation %d of %d, or is out of order", values[0].OperationIndex, index)
		}
	}
	if decodedSize, _ := MeasureEncodedValues(forwarded); decodedSize > maxDecodedSize {
		return nil, fmt.Errorf("the encoded values have %d bytes; the limit is %d", decodedSize, maxDecodedSize)
	}
	return puts, nil
}

var storedBuffers = syncutil.NewFreeList(func() *[]byte { return new([]byte) })

func (p *encodedPut) decodeValue(readBase batch.BaseReader) (err error) {
	size := int(p.value.Size)
	if p.value.BaseVersion == 0 {
		stored := compression.StoredValue{Data: p.value.Data, Size: size}
		if !stored.IsCompressed() || stored.IsPatched() || size > compression.MaxValueSize {
			return errors.New("an encoded value is no compressed stored value")
		}
		p.encodings.compressed = stored.Data
		p.operation.Value, err = compression.Dictionaries(nil).AppendDecoded(nil, stored)
		return err
	}
	buffer := storedBuffers.Get()
	defer storedBuffers.Put(buffer)
	decoded := batch.DecodedDelta{Stored: *buffer}
	p.encodings.delta = batch.Delta{BaseVersion: p.value.BaseVersion, Data: p.value.Data}
	if err := p.encodings.delta.Decode(&decoded, readBase, p.operation.Key, size, p.value.Hash); err != nil {
		return err
	}
	p.operation.Value, *buffer = decoded.Value, decoded.Stored
	if len(decoded.Stored) < size {
		p.encodings.compressed = bytes.Clone(decoded.Stored)
	}
	return nil
}

// DropEncodings makes the request's values travel and be stored as they are.
func (r *Request) DropEncodings() { r.encodings = nil }
