package migration

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestResolvedConflictIsNotRepeatedIfTheRunEndsBeforeDeletingTheConflictLog(t *testing.T) {
	f := startPolicyFixture(t, 0)
	f.writeDestination(client.NewPut("policy", []byte("x")))
	require.ErrorContains(t, f.migrate(), policyConflictMessage)
	revision := f.writeSource(clientv3.OpPut("policy", "x"))

	ctx, cancel := context.WithCancel(testnode.NewContext(t))
	defer cancel()
	cancelAtWatch := func(context.Context, *grpc.StreamDesc, *grpc.ClientConn, string, grpc.Streamer, ...grpc.CallOption) (grpc.ClientStream, error) {
		cancel()
		return nil, ctx.Err()
	}
	source, err := clientv3.New(clientv3.Config{Endpoints: f.source.Endpoints(), DialOptions: []grpc.DialOption{grpc.WithChainStreamInterceptor(cancelAtWatch)}})
	require.NoError(t, err)
	defer source.Close()
	m := f.newMigration()
	m.Source = source
	require.ErrorIs(t, m.Run(ctx), context.Canceled)
	require.Equal(t, revision, m.state.Revision)

	f.writeSource(clientv3.OpPut("policy", "allow"))
	knownbug.ExpectFailure(t, "K242", f.migrate(), policyConflictMessage)
	f.writeDestination(client.NewPut("policy", []byte("allow")))
	require.NoError(t, f.migrate())
}
