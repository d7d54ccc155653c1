package node_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestNodeWritesNoFileToADirectoryThatReplacesItsOwn(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	settings := &config.Replica{Common: c.newSettings(auth.RoleReplica, "second", testnode.ReserveAddress(t)), Region: "south", Join: c.replica.Join}
	replica, err := node.OpenReplica(settings, c.environment)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- replica.Run(ctx) }()
	stopReplica := sync.OnceValue(func() error {
		cancel()
		return <-result
	})
	t.Cleanup(func() { _ = stopReplica() })
	testnode.WaitUntil(t, "the replica serves", func() bool { return replica.GetService().CheckServing() == nil })

	// The exchange is atomic, like a mount.
	volumeDirectory := filepath.Join(c.directory, "volume")
	require.NoError(t, os.MkdirAll(filepath.Join(volumeDirectory, node.StoreDirectoryName), 0o700))
	require.NoError(t, unix.Renameat2(unix.AT_FDCWD, volumeDirectory, unix.AT_FDCWD, settings.DataDirectory, unix.RENAME_EXCHANGE))
	const key = "billing/after-the-mount"
	cursor, err := c.connectClient("billing", c.replica.Listen).Put(t.Context(), key, []byte("value"))
	require.NoError(t, err)
	testnode.WaitUntil(t, "the replica has applied the put", func() bool { return replica.GetService().GetHeader().Cursor >= cursor })

	stopErr := stopReplica() // The shutdown flushes the store.
	paths, err := filepath.Glob(filepath.Join(settings.DataDirectory, node.StoreDirectoryName, "*"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.False(t, bytes.Contains(content, []byte(key)), "%s contains the put", path)
	}
	require.ErrorIs(t, stopErr, vfs.ErrDirectoryReplaced)
}
