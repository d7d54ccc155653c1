package rpc

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/testdns"
)

// A paused node accepts connections, so a caller that reports a failure must reach another address (K368).
func TestDialAfterAFailureReachesAnotherAddressOfTheHost(t *testing.T) {
	first, err := net.Listen("tcp", "127.0.0.201:0")
	require.NoError(t, err)
	defer first.Close()
	_, port, err := net.SplitHostPort(first.Addr().String())
	require.NoError(t, err)
	third, err := net.Listen("tcp", "127.0.0.203:"+port)
	require.NoError(t, err)
	defer third.Close()

	dialer := Dialer{Base: net.Dialer{Resolver: testdns.NewResolver(func(string) []byte { return []byte{201, 202, 203} })}}
	address := "nodes.tidemark.test.:" + port
	requireDialReaches := func(expected net.Listener) {
		t.Helper()
		connection, err := dialer.DialContext(t.Context(), "tcp", address)
		require.NoError(t, err)
		require.Equal(t, expected.Addr().String(), connection.RemoteAddr().String())
		require.NoError(t, connection.Close())
	}
	requireDialReaches(first)
	requireDialReaches(first)
	dialer.ReportFailure(address)
	dialer.ReportFailure(address) // Concurrent callers report one failure.
	requireDialReaches(third)

	// The wait for the second address may have caused this failure, so the third gets another attempt.
	dialer.ReportFailure(address)
	requireDialReaches(third)
	dialer.ReportFailure(address)
	requireDialReaches(first)
}
