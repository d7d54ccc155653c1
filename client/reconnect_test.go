package client_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// A session needs two connections, and the node never admits two in a row.
func TestClientKeepsItsWriteConnectionWhileItDialsForReads(t *testing.T) {
	t.Parallel()
	const dialsPerAdmission = 3
	cluster, dialCount := newFakeCluster("a"), 0
	c := connectClient(t, startProxy(t, func(backend net.Conn) net.Conn {
		if dialCount++; dialCount%dialsPerAdmission != 0 {
			backend.Close()
		}
		return backend
	}, cluster.startNode(t, fakeFaults{})))
	_, err := c.MultiGet(testnode.NewContext(t), []string{"key"})
	require.NoError(t, err)
}
