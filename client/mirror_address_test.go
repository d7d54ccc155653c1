package client_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
)

func TestMirrorLeavesASilentAddressOfItsHost(t *testing.T) {
	t.Parallel()
	f := newMirrorFixture(t)
	options := f.getOptions()
	_, port, err := net.SplitHostPort(options.Endpoints[0])
	require.NoError(t, err)
	silent, err := net.Listen("tcp", net.JoinHostPort("127.0.0.2", port))
	require.NoError(t, err)
	defer silent.Close()
	options.Endpoints = []string{net.JoinHostPort(client.TwoAddressHost, port)}
	_, err = f.openMirror(options).Get(f.prefix + "key")
	require.NoError(t, err)
}
