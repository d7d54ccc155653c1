package rpc

import (
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/knownbug"
	"github.com/dosmark/tidemark/internal/testing/testdns"
)

// A paused node accepts connections, so a caller that dials again must reach another address.
func TestRepeatedDialsReachEveryAddressOfAHost(t *testing.T) {
	first, err := net.Listen("tcp", "127.0.0.201:0")
	require.NoError(t, err)
	defer first.Close()
	_, port, err := net.SplitHostPort(first.Addr().String())
	require.NoError(t, err)
	second, err := net.Listen("tcp", "127.0.0.202:"+port)
	require.NoError(t, err)
	defer second.Close()

	dialer := Dialer{Base: net.Dialer{Resolver: testdns.NewResolver(func(string) []byte { return []byte{201, 202} })}}
	isReached := map[string]bool{}
	for range 32 {
		connection, err := dialer.DialContext(t.Context(), "tcp", "nodes.tidemark.test.:"+port)
		require.NoError(t, err)
		isReached[connection.RemoteAddr().String()] = true
		require.NoError(t, connection.Close())
	}
	if len(isReached) == 1 {
		err = errors.New("every dial reached the same address")
	}
	knownbug.ExpectFailure(t, "K368", err, "the same address")
}
