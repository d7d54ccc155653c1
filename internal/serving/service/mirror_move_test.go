package service_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestStoppingNodeWaitsForAMirrorThatIsStillMoving(t *testing.T) {
	t.Parallel()
	const moveDuration = 9 * time.Second // The node ends a stream without heartbeats after 10 s.
	node := testnode.Start(t, testnode.Options{})
	stream, err := api.NewTidemarkClient(node.Connect(t, nil)).Subscribe(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&api.SubscribeRequest{Start: &api.SubscribeStart{Prefixes: [][]byte{nil}, AllowStale: true}, HeartbeatTime: new(uint64(1))}))
	testnode.WaitUntil(t, "the stream is open", func() bool { return node.Service.GetStatus().Mirrors.StreamCount == 1 })

	ctx, cancel := context.WithTimeout(t.Context(), moveDuration)
	defer cancel()
	if node.Service.MoveMirrors(ctx, "the node is shutting down"); ctx.Err() == nil {
		err = errors.New("the node stops before its mirror has moved")
	}
	knownbug.ExpectFailure(t, "K976", err, "before its mirror has moved")
}
