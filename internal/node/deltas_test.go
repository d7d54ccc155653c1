package node_test

import (
	"crypto/rand"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/node/voternode"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// The size of a delta would tell a client that may only write how much of the value it has guessed.
func TestDeltaIsUsedOnlyIfItsAuthorMayReadTheKey(t *testing.T) {
	t.Parallel()
	c, ctx := newEmptyCluster(t), testnode.NewContext(t)
	const grants = `grants = [{client = "billing", read = [""], write = [""]}, {client = "blind", write = [""]}]`
	require.NoError(t, os.WriteFile(c.getGrantsPath(), []byte(grants), 0o600))
	cluster, err := testcluster.NewCluster(c.directory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	for _, settings := range cluster.Voters {
		settings.Common = c.newSettings(auth.RoleVoter, settings.Name, settings.Listen)
		require.NoError(t, voternode.FormatVoter(settings))
	}
	require.NoError(t, cluster.Start())
	testnode.WaitUntil(t, "the voter serves", func() bool { return cluster.Nodes[0].GetService().CheckServing() == nil })

	value := make([]byte, 15<<10)
	_, _ = rand.Read(value)
	var cursors []uint64
	for _, author := range []string{"billing", "blind", "billing"} {
		value = append(value, author...)
		cursor, err := c.connectClient(author, cluster.Endpoints[0]).Put(ctx, "billing/rule", value)
		require.NoError(t, err)
		cursors = append(cursors, cursor)
	}

	connection := c.connectWith(c.issueFiles(auth.RoleReplica, "observer"), cluster.Endpoints[0])
	stream, err := peerpb.NewReplicationClient(connection).Subscribe(ctx, &peerpb.SubscribeRequest{StripeCount: 1, AcceptsDeltas: true})
	require.NoError(t, err)
	refuseBase := func(*compression.Base, []byte, uint64) error { return errors.New("no base") }
	var wholeCursor uint64
	for hasDelta := false; !hasDelta; {
		group, err := stream.Recv()
		require.NoError(t, err)
		for i := 0; i < len(group.Batches) && !hasDelta; i++ {
			whole, err := batch.Unpack(group.Batches[i], refuseBase)
			if hasDelta = errors.Is(err, batch.ErrBaseMissing); !hasDelta {
				require.NoError(t, err)
				wholeCursor = whole.GetPosition().Cursor
			}
		}
	}
	require.Equal(t, cursors[1], wholeCursor, "the cursor before the first delta")
}
