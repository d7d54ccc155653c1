package snapshot

import (
	"fmt"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// responseBuffers holds the values of one response, on either end. Garbage at
// the rate of a copy would cause enough collections to delay the journal.
var responseBuffers = syncutil.NewFreeList(func() *[]byte { return new([]byte) })

// BuildValuesRequest returns the request for references.
func BuildValuesRequest(references []store.ValueRef) *peerpb.ReadValuesRequest {
	request := &peerpb.ReadValuesRequest{Keys: make([][]byte, len(references)), Versions: make([]uint64, len(references))}
	for index, reference := range references {
		request.Keys[index], request.Versions[index] = reference.Key, reference.Version
	}
	return request
}

// AnswerValuesRequest reads the requested values into buffer.
func AnswerValuesRequest(reader *store.Reader, request *peerpb.ReadValuesRequest, buffer *[]byte) (*peerpb.ReadValuesResponse, error) {
	if len(request.Keys) != len(request.Versions) {
		return nil, fmt.Errorf("request has %d keys but %d versions", len(request.Keys), len(request.Versions))
	}
	references := make([]store.ValueRef, len(request.Keys))
	for index, key := range request.Keys {
		references[index] = store.ValueRef{Key: key, Version: request.Versions[index]}
	}
	return &peerpb.ReadValuesResponse{Values: reader.ReadValuesInto(buffer, references)}, nil
}

// StoreValues fills target with the response to a request for references, and
// returns those that the source lacked. The store checks each value's hash.
func StoreValues(target *store.Store, references []store.ValueRef, response *peerpb.ReadValuesResponse) (absent []store.ValueRef, err error) {
	if len(response.Values) != len(references) {
		return nil, fmt.Errorf("response has %d values for %d keys", len(response.Values), len(references))
	}
	records := make([]kv.Record, 0, len(references))
	for index, reference := range references {
		if value := response.Values[index]; len(value) > 0 {
			records = append(records, kv.Record{Key: reference.Key, Value: value, Metadata: kv.Metadata{Version: reference.Version}})
		} else {
			absent = append(absent, reference)
		}
	}
	return absent, target.FillValues(records)
}
