package native

import (
	"errors"
	"io"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/serving/service"
)

const (
	maxGetBatchKeyCount = 4096
	// GetResultSize ends a GetResultBatch. It is small enough that the values
	// are still in the CPU's cache when they are encoded.
	GetResultSize = 256 << 10
	// maxReusedRequestSize bounds the memory that an idle stream keeps from its last request.
	maxReusedRequestSize = 8 << 10
)

// getScratch is the memory for answering one GetBatch. It is pooled, so that
// a read allocates nothing and an idle stream holds little.
type getScratch struct {
	keys   [][]byte
	result api.GetResultBatch
}

var getScratchPool = sync.Pool{New: func() any { return new(getScratch) }}

// StreamGets implements api.TidemarkServer. One goroutine both receives and answers, because
// each handoff between goroutines can cost the wakeup of a thread. This one waits for the service to stop.
func (s *Server) StreamGets(stream api.Tidemark_StreamGetsServer) error {
	// canSend holds a token while the handler runs and no answer is in progress.
	canSend, result := make(chan struct{}, 1), make(chan error, 1)
	canSend <- struct{}{}
	go func() { result <- s.answerGetBatches(stream, canSend) }()
	select {
	case err := <-result:
		if errors.Is(err, io.EOF) {
			return nil
		}
		return server.ConvertReadError(err)
	case <-s.service.GetStopChannel():
		<-canSend
		return server.ConvertReadError(s.service.CheckServing())
	}
}

func (s *Server) answerGetBatches(stream api.Tidemark_StreamGetsServer, canSend chan struct{}) (err error) {
	var request api.GetBatch
	for err == nil {
		if cap(request.Keys)+cap(request.KeySizes) > maxReusedRequestSize {
			request.Reset()
		}
		request = api.GetBatch{Keys: request.Keys[:0], KeySizes: request.KeySizes[:0]}
		if err := stream.RecvMsg(&request); err != nil {
			return err
		}
		select {
		case <-canSend:
			err = s.answerGetBatch(stream, &request)
			canSend <- struct{}{}
		default:
			return nil // The handler has returned.
		}
	}
	return err
}

func (s *Server) answerGetBatch(stream api.Tidemark_StreamGetsServer, request *api.GetBatch) error {
	if err := stream.Context().Err(); err != nil {
		return err // A closed connection may leave thousands of received batches.
	}
	scratch := getScratchPool.Get().(*getScratch)
	defer getScratchPool.Put(scratch)
	keys, err := SplitKeys(scratch.keys[:0], request)
	if err != nil {
		return err
	}
	scratch.keys = keys
	options := convertReadOptions(request.Options)
	options.NoWait = true // Batches are answered in order, so a wait would delay unrelated reads.
	result, call := &scratch.result, admission.GetCall(stream.Context())
	for ; len(keys) > 0; keys = keys[len(result.Versions):] {
		grant, err := call.BeginBatchRead(stream.Context())
		if err != nil {
			return err
		}
		header, err := s.service.Read(stream.Context(), options, func(view service.View) error {
			result.Versions, result.ValueSizes, result.Values = result.Versions[:0], result.ValueSizes[:0], result.Values[:0]
			result.Leased = nil
			return view.VisitRecords(keys, func(record kv.Record) bool {
				if record.Lease != 0 {
					result.Leased = append(result.Leased, &api.LeasedResult{Index: uint32(len(result.Versions)), TtlMs: uint64(view.GetRemainingTTL(record.Lease))})
				}
				result.Versions = append(result.Versions, record.Version)
				result.ValueSizes = append(result.ValueSizes, uint32(len(record.Value)))
				result.Values = append(result.Values, record.Value...)
				return len(result.Values) < GetResultSize
			})
		})
		result.Header = convertHeader(header)
		grant.Release()
		if err != nil {
			return stream.Send(&api.GetResultBatch{Failed: true})
		}
		// Send has encoded result when it returns, so the buffers can be reused.
		if err := stream.Send(result); err != nil {
			return err
		}
	}
	return nil
}

// SplitKeys appends the keys of request to keys. Its error is a gRPC status.
func SplitKeys(keys [][]byte, request *api.GetBatch) ([][]byte, error) {
	if len(request.KeySizes) > maxGetBatchKeyCount {
		return nil, status.Errorf(codes.InvalidArgument, "batch has %d keys; the limit is %d", len(request.KeySizes), maxGetBatchKeyCount)
	}
	var totalSize uint64
	for _, size := range request.KeySizes {
		totalSize += uint64(size)
	}
	if totalSize != uint64(len(request.Keys)) {
		return nil, status.Errorf(codes.InvalidArgument, "key_sizes sum to %d, but keys has %d bytes", totalSize, len(request.Keys))
	}
	remaining := request.Keys
	for _, size := range request.KeySizes {
		keys, remaining = append(keys, remaining[:size]), remaining[size:]
	}
	return keys, nil
}
