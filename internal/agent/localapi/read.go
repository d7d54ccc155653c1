package localapi

import (
	"context"
	"errors"
	"io"
	"math"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/native"
	"github.com/dosmark/tidemark/internal/serving/server"
)

// maxWaitDuration ends a read whose options the mirror does not meet.
const maxWaitDuration = 10 * time.Second

// waitForView returns the newest view, once it meets options other than an earlier at_cursor.
func (s *Server) waitForView(ctx context.Context, options *api.ReadOptions) (client.View, error) {
	startTime := time.Now()
	needsProof := options.GetLinearizable() || options.GetMaxStalenessMs() != 0
	if options.GetAtCursor() != 0 && (needsProof || options.MinCursor > options.AtCursor) {
		return client.View{}, status.Error(codes.InvalidArgument, "at_cursor is set beside an option that asks for a newer state")
	}
	view, err := s.GetView()
	if err != nil {
		return client.View{}, convertError(err)
	}
	if expected := options.GetClusterId(); expected != "" && expected != view.ClusterID {
		return client.View{}, status.Errorf(codes.FailedPrecondition, "the agent belongs to cluster %s, expected %s", view.ClusterID, expected)
	}
	minCursor := max(options.GetMinCursor(), options.GetAtCursor())
	if view.Cursor >= minCursor && !needsProof {
		return view, nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxWaitDuration)
	defer cancel()
	maxStaleness := time.Duration(min(options.GetMaxStalenessMs(), math.MaxInt32)) * time.Millisecond
	if options.GetLinearizable() {
		maxStaleness = 0
	}
	for mirror, clusterID := s.mirror.Load(), view.ClusterID; ; {
		waitedDuration := time.Since(startTime)
		if view, err = mirror.WaitForCursor(ctx, minCursor); err != nil {
			return client.View{}, convertError(err)
		}
		if view.ClusterID != clusterID {
			return client.View{}, status.Errorf(codes.FailedPrecondition, "the agent has changed from cluster %s to %s", clusterID, view.ClusterID)
		}
		if staleness, isKnown := view.GetStaleness(); !needsProof || isKnown && staleness <= waitedDuration+maxStaleness {
			return view, nil
		}
		if _, err = mirror.WaitForView(ctx, view); err != nil {
			return client.View{}, convertError(err)
		}
	}
}

func newTrimmedError(cursor uint64, view client.View) error {
	return status.Errorf(codes.OutOfRange, "cursor %d is trimmed: the agent is at cursor %d, and keeps no history", cursor, view.Cursor)
}

// Get implements api.TidemarkServer.
func (s *Server) Get(ctx context.Context, request *api.GetRequest) (*api.GetResponse, error) {
	response, err := s.MultiGet(ctx, &api.MultiGetRequest{Keys: [][]byte{request.Key}, Options: request.Options})
	if err != nil {
		return nil, err
	}
	return &api.GetResponse{Header: response.Header, Record: response.Records[0]}, nil
}

// MultiGet implements api.TidemarkServer.
func (s *Server) MultiGet(ctx context.Context, request *api.MultiGetRequest) (*api.MultiGetResponse, error) {
	if len(request.Keys) > kv.MaxOperationCount {
		return nil, status.Errorf(codes.InvalidArgument, "the request has %d keys; the limit is %d", len(request.Keys), kv.MaxOperationCount)
	}
	view, err := s.waitForView(ctx, request.Options)
	if err != nil {
		return nil, err
	}
	if cursor := request.Options.GetAtCursor(); cursor != 0 && cursor != view.Cursor {
		return nil, newTrimmedError(cursor, view)
	}
	response := &api.MultiGetResponse{Header: convertHeader(view.Header)}
	for _, key := range request.Keys {
		record, err := readRecord(view, key)
		if err != nil {
			return nil, err
		}
		response.Records = append(response.Records, convertRecord(record))
	}
	return response, reserveResponse(ctx, response.SizeVT())
}

// reserveResponse bounds the memory of the encoded responses.
func reserveResponse(ctx context.Context, size int) error {
	return server.ConvertReadError(admission.GetCall(ctx).ReserveResponseMemory(ctx, int64(size)))
}

func readRecord(view client.View, key []byte) (client.Record, error) {
	if err := kv.ValidateKey(key); err != nil {
		return client.Record{}, status.Error(codes.InvalidArgument, err.Error())
	}
	record, err := view.Get(string(key))
	if err != nil {
		return client.Record{}, convertError(err)
	}
	return record, nil
}

func convertRecord(record client.Record) *api.Record {
	converted := &api.Record{Key: []byte(record.Key), Value: record.Value, Version: record.Version}
	if record.HasLease {
		converted.Lease = new(int64(0))
	}
	if record.TTL > 0 {
		converted.TtlMs = new(uint64(max(record.TTL.Milliseconds(), 1)))
	}
	return converted
}

// StreamGets implements api.TidemarkServer.
func (s *Server) StreamGets(stream api.Tidemark_StreamGetsServer) error {
	for {
		batch, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		keys, err := native.SplitKeys(nil, batch)
		if err != nil {
			return err
		}
		for len(keys) > 0 {
			result := s.readBatch(keys, batch.Options)
			if err := stream.Send(result); err != nil {
				return err
			}
			if keys = keys[len(result.Versions):]; result.Failed {
				break
			}
		}
	}
}

// readBatch fails where a read would wait, because batches are answered in order.
func (s *Server) readBatch(keys [][]byte, options *api.ReadOptions) *api.GetResultBatch {
	view, err := s.GetView()
	needsCall := options.GetLinearizable() || options.GetMaxStalenessMs() != 0 || options.GetAtCursor() != 0
	if err != nil || needsCall || view.Cursor < options.GetMinCursor() || options.GetClusterId() != "" && options.ClusterId != view.ClusterID {
		return &api.GetResultBatch{Failed: true}
	}
	result := &api.GetResultBatch{Header: convertHeader(view.Header)}
	for index := 0; index < len(keys) && len(result.Values) < native.GetResultSize; index++ {
		record, err := readRecord(view, keys[index])
		if err != nil {
			return &api.GetResultBatch{Failed: true}
		}
		if record.HasLease {
			result.Leased = append(result.Leased, &api.LeasedResult{Index: uint32(index), TtlMs: convertRecord(record).GetTtlMs()})
		}
		result.Versions, result.ValueSizes = append(result.Versions, record.Version), append(result.ValueSizes, uint32(len(record.Value)))
		result.Values = append(result.Values, record.Value...)
	}
	return result
}
