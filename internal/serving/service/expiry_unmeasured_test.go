package service_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestTTLAtACursorBeforeAnUnmeasuredOutageIsUndecided(t *testing.T) {
	n := startTTLNode(t)
	n.Write(t, &txn.Operation{Key: []byte("a/short"), TtlMs: 30_000})
	temporaryCursor := n.Write(t, &txn.Operation{Key: []byte("a/temporary"), TtlMs: 45_000})
	n.Put(t, "a/short", "permanent")
	n.saveDowntime(lease.Downtime{}.DiscardGap(n.Put(t, "a/temporary", "permanent")))
	readAtCursor := func(key string) error {
		_, err := n.native.Get(testnode.NewContext(t), &api.GetRequest{Key: []byte(key), Options: &api.ReadOptions{AtCursor: temporaryCursor}})
		return err
	}
	err := readAtCursor("a/temporary")
	require.Equal(t, codes.Aborted, status.Code(err))
	require.ErrorContains(t, err, "no clock has measured the outage")
	require.Equal(t, codes.Aborted, status.Code(readAtCursor("a/short")))
	require.NoError(t, readAtCursor("a/permanent"))

	n.saveDowntime(lease.GetDowntime(n.Store.GetHead().State).FillGap(time.Minute))
	require.NoError(t, readAtCursor("a/temporary"), "its TTL has certainly passed")
}
