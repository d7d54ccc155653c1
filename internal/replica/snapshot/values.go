package snapshot

import (
	"fmt"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// TransferBuffers is the memory of one request for values and its response, on either end. The next
// request reuses it: garbage at the rate of a copy would cause enough collections to delay
// the journal. The zero value is ready to use.
type TransferBuffers struct {
	request  peerpb.ReadValuesRequest
	response peerpb.ReadValuesResponse
	// received is the encoding of response, which refers to it.
	received []byte

	references []store.ValueRef
	values     store.ReadBuffer
	records    []kv.Record
}

var transferBufferPool = syncutil.NewFreeList(func() *TransferBuffers { return new(TransferBuffers) })

func (b *TransferBuffers) resetRequest() *peerpb.ReadValuesRequest {
	b.request = peerpb.ReadValuesRequest{Keys: b.request.Keys[:0], Versions: b.request.Versions[:0]}
	return &b.request
}

func (b *TransferBuffers) resetResponse() *peerpb.ReadValuesResponse {
	b.response = peerpb.ReadValuesResponse{Values: b.response.Values[:0]}
	return &b.response
}

// BuildRequest returns the request for references.
func (b *TransferBuffers) BuildRequest(references []store.ValueRef) *peerpb.ReadValuesRequest {
	request := b.resetRequest()
	for _, reference := range references {
		request.Keys, request.Versions = append(request.Keys, reference.Key), append(request.Versions, reference.Version)
	}
	return request
}

// AnswerRequest reads the requested values.
func (b *TransferBuffers) AnswerRequest(reader *store.Reader, request *peerpb.ReadValuesRequest) (*peerpb.ReadValuesResponse, error) {
	if len(request.Keys) != len(request.Versions) {
		return nil, fmt.Errorf("request has %d keys but %d versions", len(request.Keys), len(request.Versions))
	}
	b.references = b.references[:0]
	for index, key := range request.Keys {
		b.references = append(b.references, store.ValueRef{Key: key, Version: request.Versions[index]})
	}
	b.values.SkipsVerification = request.SkipsVerification
	values := reader.ReadValuesInto(&b.values, b.references)
	return &peerpb.ReadValuesResponse{Values: values, HeadIndex: reader.GetHead().Index}, nil
}

// StoreValues fills target with the response to a request for references, and
// returns those that the source lacked. The store checks each value's hash.
func (b *TransferBuffers) StoreValues(target *store.Store, references []store.ValueRef, response *peerpb.ReadValuesResponse) (absent []store.ValueRef, err error) {
	if len(response.Values) != len(references) {
		return nil, fmt.Errorf("response has %d values for %d keys", len(response.Values), len(references))
	}
	b.records = b.records[:0]
	for index, reference := range references {
		if value := response.Values[index]; len(value) > 0 {
			b.records = append(b.records, kv.Record{Key: reference.Key, Value: value, Metadata: kv.Metadata{Version: reference.Version}})
		} else {
			absent = append(absent, reference)
		}
	}
	return absent, target.FillValues(b.records)
}
