package server_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestStreamedResponseDoesNotBlockItsConnectionForAPeer(t *testing.T) {
	var fetchTimeout atomic.Int64
	resumeFetch := make(chan struct{})
	fetchFromSilentPeer := func(ctx context.Context, _ []store.ValueRef) error {
		deadline, _ := ctx.Deadline()
		fetchTimeout.Store(int64(time.Until(deadline)))
		select {
		case <-ctx.Done():
		case <-resumeFetch:
		}
		return context.DeadlineExceeded
	}
	disk := faultfs.NewMemory(1)
	node := testnode.Start(t, testnode.Options{Store: store.Options{FS: disk}, Service: service.Options{FetchValues: fetchFromSilentPeer}})
	request, marker := &api.MultiGetRequest{}, rand.Text()
	for i, value := range []string{string(largeValue), string(largeValue), marker, "the newest value stays in memory"} {
		node.Put(t, fmt.Sprint(i), value)
		require.NoError(t, keepError(node.Store.Sync()))
		request.Keys = append(request.Keys, fmt.Append(nil, i))
	}
	names, err := disk.ListDirectory("store")
	require.NoError(t, err)
	for _, name := range names {
		data, _ := vfs.ReadFile(disk, path.Join("store", name)) // The assertions below fail if no file is changed.
		if offset := bytes.Index(data, []byte(marker)); offset >= 0 {
			require.NoError(t, disk.FlipBit(path.Join("store", name), 8*uint64(offset)))
		}
	}

	ctx := testnode.NewContext(t)
	require.Equal(t, codes.Unavailable, status.Code(keepError(api.NewTidemarkClient(node.Connect(t, nil)).MultiGet(ctx, request))))
	require.LessOrEqual(t, time.Duration(fetchTimeout.Load()), service.HeartbeatInterval, "the timeout of a fetch that blocks the connection")

	client, result := api.NewTidemarkClient(node.Connect(t, nil)), make(chan error, 1)
	go func() { result <- keepError(client.MultiGet(ctx, request)) }()
	testnode.WaitUntil(t, "the repeat waits for the peer", func() bool { return time.Duration(fetchTimeout.Load()) > service.HeartbeatInterval })
	require.NoError(t, keepError(client.GetStatus(ctx, &api.GetStatusRequest{})))
	close(resumeFetch)
	require.ErrorContains(t, <-result, "from a peer")
}
