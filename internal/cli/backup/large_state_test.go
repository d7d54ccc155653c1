package backup_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestBackupHoldsAClusterStateWhoseTablesAreAllFull(t *testing.T) {
	const rowCount = 96
	node := testnode.Start(t, testnode.Options{})
	node.Put(t, "key", "value")
	node.Writer.SetPaused(true)
	head, value := node.Store.GetHead(), strings.Repeat("x", 1<<20)
	builder := head.NewBuilder(head.ClusterID, head.Position, head.Epoch)
	for number := range rowCount {
		builder.ChangeState(clusterstate.Change{Table: clusterstate.Audit, Key: fmt.Sprint(number), Value: value})
		require.NoError(t, node.Store.Apply(builder.Seal(nil)))
	}

	var file bytes.Buffer
	source := backup.Source{Node: api.NewTidemarkClient(node.Connect(t, nil)), OmitsProof: true, Timeout: time.Minute, Progress: func(int) {}}
	_, err := source.Write(t.Context(), &file)
	require.NoError(t, err)
	opened, err := backup.Open(bytes.NewReader(file.Bytes()))
	require.NoError(t, err)
	require.Equal(t, rowCount, opened.Cluster.State.GetRows(clusterstate.Audit).GetCount())
}
