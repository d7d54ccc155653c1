package backup_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/transport"
)

// changingNode changes the store after each page that it lists, and makes pages small.
type changingNode struct {
	api.TidemarkClient
	change func()
}

func (n changingNode) List(ctx context.Context, request *api.ListRequest, options ...grpc.CallOption) (*api.ListResponse, error) {
	defer n.change()
	request.Limit = 16
	return n.TidemarkClient.List(ctx, request, options...)
}

func describeRecord(key string, version uint64, value []byte) string {
	return fmt.Sprintf("%s at %d: %d bytes of %.8s", key, version, len(value), value)
}

func readRecords(file []byte) (records []string, err error) {
	opened, err := backup.Open(bytes.NewReader(file))
	if err != nil {
		return nil, err
	}
	for record, err := range opened.ReadRecords {
		if err != nil {
			return nil, err
		}
		records = append(records, describeRecord(string(record.Key), record.Version, record.Value))
	}
	return records, nil
}

func TestBackupUnderWrites(t *testing.T) {
	cluster, err := testcluster.StartCluster(t.TempDir())
	require.NoError(t, err)
	defer func() { require.NoError(t, cluster.Stop()) }()
	c, err := client.New(client.Options{Endpoints: cluster.Endpoints[:1]})
	require.NoError(t, err)
	defer c.Close()
	connection, err := transport.Network{Dialer: &net.Dialer{}}.Connect(cluster.Endpoints[0])
	require.NoError(t, err)
	defer connection.Close()

	// Each round creates, overwrites and deletes keys on both sides of the page
	// in progress. The values are large enough for the node to split its results.
	round := 0
	change := func() {
		round++
		var transaction client.Transaction
		for i := range 12 {
			key := fmt.Sprintf("%02d", (round*29+i*7)%100)
			operation := client.NewPut(key, bytes.Repeat(fmt.Appendf(nil, "%08d", round), i%4<<13))
			if i%6 == 0 {
				operation = client.NewDelete(key)
			}
			transaction.Operations = append(transaction.Operations, operation)
		}
		_, err := c.Transact(t.Context(), transaction)
		require.NoError(t, err)
	}
	for range 10 {
		change()
	}
	var file bytes.Buffer
	source := backup.Source{Node: changingNode{api.NewTidemarkClient(connection), change}, Timeout: time.Minute, Progress: func(int) {}}
	summary, err := source.Write(t.Context(), &file)
	require.NoError(t, err)

	t.Run("holds the state at its cursor", func(t *testing.T) {
		var expected []string
		for page, err := range c.List(t.Context(), "", client.WithExactCursor(summary.Header.Cursor)) {
			require.NoError(t, err)
			for _, record := range page.Records {
				expected = append(expected, describeRecord(record.Key, record.Version, record.Value))
			}
		}
		records, err := readRecords(file.Bytes())
		require.NoError(t, err)
		require.Equal(t, expected, records)
		require.Len(t, records, summary.RecordCount)
		require.Less(t, summary.Header.Cursor, c.GetCursor(), "writes continued during the final section")
	})
	t.Run("damage is detected", func(t *testing.T) {
		for offset := file.Len() - 1; offset > 0; offset = offset * 3 / 4 {
			_, err := readRecords(file.Bytes()[:offset])
			require.Error(t, err, "truncated at byte %d", offset)
			damaged := slices.Clone(file.Bytes())
			damaged[offset] ^= 1
			_, err = readRecords(damaged)
			require.Error(t, err, "bit flipped at byte %d", offset)
		}
	})
}
