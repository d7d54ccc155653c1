package etcd

import (
	"fmt"
	"slices"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/serving/service"
)

const (
	// maxEagerSize bounds the records of a response that are encoded at once. Further ones stream.
	maxEagerSize = server.SegmentSize + kv.MaxValueSize
	// trailerSize is room for the fields that follow the records.
	trailerSize = 64
)

var errRangeTooLarge = fmt.Errorf("%w: the response exceeds %d bytes; read it in pages", service.ErrInvalid, server.MaxResponseSize)

// responder builds one response from a state.
type responder struct {
	snapshot
	// recordsSize is the size of the records in the response so far.
	recordsSize int
	// isStreaming is true once the memory for lazy segments is reserved.
	isStreaming bool
}

func newResponder(view service.View) *responder { return &responder{snapshot: snapshot{view: view}} }

func (r *responder) beginStreaming() error {
	if r.isStreaming {
		return nil
	}
	r.isStreaming = true
	return r.view.ReserveMemory(0, server.StreamingMemorySize)
}

// reserveRecords includes the memory for streaming many records, because only the first reservation of a call can wait.
func (r *responder) reserveRecords(recordCount, size int) error {
	if recordCount > maxKeptRecordCount && !r.isStreaming {
		r.isStreaming, size = true, size+server.StreamingMemorySize
	}
	return r.view.ReserveMemory(recordCount, size)
}

func (r *responder) appendSegments(response *server.Response, s selection, segments []rangeSegment) (err error) {
	size := 0
	for _, segment := range segments {
		size += segment.encodedSize
	}
	switch r.recordsSize += size; {
	case size == 0:
		return nil
	case r.recordsSize > server.MaxResponseSize:
		return errRangeTooLarge
	case r.recordsSize > maxEagerSize:
		return r.appendLazily(response, s, segments)
	case !r.isStreaming:
		if err := r.view.ReserveMemory(0, size); err != nil {
			return err
		}
	}
	response.Tail = slices.Grow(response.Tail, size+trailerSize)
	for i := 0; i < len(segments) && err == nil; i++ {
		response.Tail, err = s.encodeSegment(response.Tail, segments[i])
	}
	return err
}

func (r *responder) appendLazily(response *server.Response, s selection, segments []rangeSegment) error {
	err := r.beginStreaming()
	// A joining node fetches the values now, while a failure can still be the call's status.
	var buffer []byte
	for i := 0; i < len(segments) && err == nil && !s.request.KeysOnly && !r.view.HasAllValues(); i++ {
		buffer, err = s.encodeSegment(buffer[:0], segments[i])
	}
	s.state.view = s.state.view.Detach()
	for _, segment := range segments {
		response.AppendLazy(segment.encodedSize, func(buffer []byte) ([]byte, error) {
			s.state.view.RetainState()
			return s.encodeSegment(buffer, segment)
		})
	}
	return err
}
