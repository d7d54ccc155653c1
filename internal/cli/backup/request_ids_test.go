package backup_test

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

var errNoBarrier = errors.New("the node cannot pass a barrier")

// requestIDExporter answers ExportRequestIDs with response.
type requestIDExporter struct {
	api.TidemarkClient
	response      *api.ExportRequestIDsResponse
	isPartitioned bool
}

func (e requestIDExporter) ExportRequestIDs(_ context.Context, request *api.ExportRequestIDsRequest, _ ...grpc.CallOption) (api.Tidemark_ExportRequestIDsClient, error) {
	if e.isPartitioned && request.Options.Linearizable {
		return nil, errNoBarrier
	}
	return &singleResponseStream{response: e.response}, nil
}

type singleResponseStream struct {
	grpc.ClientStream
	response *api.ExportRequestIDsResponse
}

func (s *singleResponseStream) Recv() (response *api.ExportRequestIDsResponse, _ error) {
	if s.response == nil {
		return nil, io.EOF
	}
	response, s.response = s.response, nil
	return response, nil
}

func TestBackupTakesNoRequestIDsFromAPartitionedVoter(t *testing.T) {
	node := api.NewTidemarkClient(testnode.Start(t, testnode.Options{}).Connect(t, nil))
	replica := requestIDExporter{TidemarkClient: node, response: &api.ExportRequestIDsResponse{VoterAddresses: []string{"partitioned", "current"}}}
	for omitsProof, expectedAddress := range map[bool]string{false: "current", true: "partitioned"} {
		var lastAddress string
		source := backup.Source{Node: replica, OmitsProof: omitsProof, Timeout: time.Minute, Progress: func(int) {}}
		source.CallVoter = func(address string, call func(api.TidemarkClient) error) error {
			lastAddress = address
			return call(requestIDExporter{response: &api.ExportRequestIDsResponse{Chunk: []byte(address)}, isPartitioned: address == "partitioned"})
		}
		summary, err := source.Write(t.Context(), io.Discard)
		require.NoError(t, err)
		require.True(t, summary.HasRequestIDs)
		require.Equal(t, expectedAddress, lastAddress)
	}
}
