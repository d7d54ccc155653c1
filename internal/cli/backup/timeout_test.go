package backup

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
)

// slowNode takes transferTime to send each value.
type slowNode struct {
	api.TidemarkClient
	transferTime time.Duration
}

func (n slowNode) transferValues(ctx context.Context, valueCount int) error {
	select {
	case <-time.After(time.Duration(valueCount) * n.transferTime):
		return nil
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}

func (n slowNode) MultiGet(ctx context.Context, request *api.MultiGetRequest, _ ...grpc.CallOption) (*api.MultiGetResponse, error) {
	response := &api.MultiGetResponse{Header: &api.Header{}}
	for _, key := range request.Keys {
		response.Records = append(response.Records, &api.Record{Key: key})
	}
	return response, n.transferValues(ctx, len(request.Keys))
}

func (n slowNode) StreamGets(ctx context.Context, _ ...grpc.CallOption) (api.Tidemark_StreamGetsClient, error) {
	return slowGetStream{transferValue: func() error { return n.transferValues(ctx, 1) }}, nil
}

type slowGetStream struct {
	grpc.ClientStream
	transferValue func() error
}

func (slowGetStream) Send(*api.GetBatch) error { return nil }

func (s slowGetStream) Recv() (*api.GetResultBatch, error) {
	return &api.GetResultBatch{Versions: []uint64{2}, ValueSizes: []uint32{0}}, s.transferValue()
}

func TestTimeoutAppliesToEachResponseWithChangedValues(t *testing.T) {
	const keyCount, timeout = 20, 10 * time.Second
	spool, err := os.Create(filepath.Join(t.TempDir(), "spool"))
	require.NoError(t, err)
	defer spool.Close()
	readers := map[string]func(*testing.T, Source) error{
		"second pass": func(t *testing.T, source Source) error {
			page := &api.ListResponse{}
			for index := range byte(keyCount) {
				page.Records = append(page.Records, &api.Record{Key: []byte{index}, Version: 2})
			}
			return source.writeFinalPage(t.Context(), func(*api.ListResponse) error { return nil }, page, 1, &api.ReadOptions{})
		},
		"watched pass": func(t *testing.T, source Source) error {
			var keys [][]byte
			for index := range byte(keyCount) {
				keys = append(keys, []byte{index})
			}
			c := &watchedCopy{Source: source, spool: frameWriter{output: spool}, records: map[string]spooledRecord{}}
			err := c.fetchRecords(t.Context(), keys, &api.ReadOptions{})
			if err == nil {
				require.Len(t, c.records, keyCount)
			}
			return err
		},
	}
	for name, readValues := range readers {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				require.NoError(t, readValues(t, Source{Node: slowNode{transferTime: 6 * time.Second}, Timeout: timeout}))
				startTime := time.Now()
				require.True(t, IsUnavailable(readValues(t, Source{Node: slowNode{transferTime: time.Hour}, Timeout: timeout})))
				require.LessOrEqual(t, time.Since(startTime), 2*timeout)
			})
		})
	}
}
