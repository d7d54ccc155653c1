package checker

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport"
)

func TestNoKeyIsServedBetweenItsDeadlineAndItsDelete(t *testing.T) {
	cluster, err := testcluster.StartCluster(t.TempDir())
	require.NoError(t, err)
	defer func() { require.NoError(t, cluster.Stop()) }()
	for _, voter := range cluster.Nodes {
		testnode.WaitUntil(t, "the voter is live", func() bool { return !voter.GetService().GetHeader().IsStale() })
	}
	endpoints, closeEndpoints, err := ConnectEndpoints(transport.Network{Dialer: new(net.Dialer)}, cluster.Endpoints)
	require.NoError(t, err)
	defer closeEndpoints()

	const clientCount = 8
	run, err := Start(t.Context(), Workload{TTLClientCount: clientCount, ReadInterval: retryDelay, ValueSize: 64}, endpoints)
	require.NoError(t, err)
	testnode.WaitUntil(t, "the clients have probed their keys", func() bool {
		run.mutex.Lock()
		defer run.mutex.Unlock()
		return len(run.history.TemporaryKeys) >= clientCount
	})
	result := Check(run.Finish(testnode.Timeout)).GetResult(PromiseTTLs)
	require.Positive(t, result.CheckCount)
	require.Empty(t, result.Examples)
}
