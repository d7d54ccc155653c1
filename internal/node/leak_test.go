package node_test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport"
)

func TestRefusedWriteReachesNoJoiner(t *testing.T) {
	t.Parallel()
	const secret = "hunter2-correct-horse-battery-staple-0123456789-abcdefghijklmnopqrstuvwxyz"
	c, ctx := startTestCluster(t), testnode.NewContext(t)
	writer := c.connectClient("billing", c.voters[0].Listen)
	refused := client.Transaction{Conditions: []client.Condition{{Key: "billing/absent", Version: 1}}}
	for number := range 500 {
		refused.Operations = append(refused.Operations, client.NewPut(fmt.Sprint("billing/", number), []byte(secret)))
	}
	_, err := writer.Transact(ctx, refused)
	require.ErrorIs(t, err, client.ErrRefused)
	time.Sleep(time.Second) // For anything that the writer might derive from it in the background.

	settings := &config.Replica{Common: c.newSettings(auth.RoleReplica, "joiner", "127.0.0.1:0"), Region: "south", Join: c.replica.Join}
	c.runNode(node.OpenReplica(settings, c.environment))
	var paths []string
	testnode.WaitUntil(t, "the joiner has a checkpoint", func() bool {
		paths, _ = filepath.Glob(filepath.Join(settings.DataDirectory, node.StoreDirectoryName, "*.checkpoint"))
		return len(paths) > 0
	})
	checkpoint, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.False(t, bytes.Contains(checkpoint, []byte(secret)))
}

func TestSizesNeedReadAccessToEveryKey(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t), testnode.NewContext(t)
	for name, maySeeSizes := range map[string]bool{"billing": true, "other": false} {
		credentials := c.issueCredentials(auth.RoleClient, name)
		httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.NewClientConfig(nodeRoles...), DisableKeepAlives: true}}
		response, err := httpClient.Get("https://" + c.voters[0].HTTPListen + "/metrics")
		require.NoError(t, err)
		metrics, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Contains(t, string(metrics), "tidemark_cursor")
		require.Equal(t, maySeeSizes, strings.Contains(string(metrics), "_bytes"), name)

		connection, err := transport.Network{Dialer: &net.Dialer{}, TLS: credentials.NewClientConfig(nodeRoles...)}.Connect(c.voters[0].Listen)
		require.NoError(t, err)
		status, err := etcdserverpb.NewMaintenanceClient(connection).Status(ctx, &etcdserverpb.StatusRequest{})
		require.NoError(t, err)
		require.NoError(t, connection.Close())
		require.Equal(t, maySeeSizes, status.DbSize > 1, name)
	}
}
