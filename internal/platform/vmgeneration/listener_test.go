package vmgeneration

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConnectionFromBeforeARestoreCarriesNoCallAndNoAnswer(t *testing.T) {
	counter := make(Counter, GenerationOffset+8)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	listener = counter.GuardListener(listener)
	sendCall := func() {
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { client.Close() })
		_, err = client.Write([]byte("call"))
		require.NoError(t, err)
	}
	acceptConnection := func() net.Conn {
		accepted, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { accepted.Close() })
		return accepted
	}
	requireResults := func(connection net.Conn, expected error) {
		t.Helper()
		_, err := connection.Read(make([]byte, 4))
		require.ErrorIs(t, err, expected)
		_, err = connection.Write([]byte("answer"))
		require.ErrorIs(t, err, expected)
		require.Equal(t, expected != nil, GetOutdatedCheck(WithConnection(t.Context(), connection.LocalAddr()))())
	}

	sendCall()
	accepted := acceptConnection()
	sendCall()
	sendCall()
	counter[GenerationOffset]++
	requireResults(accepted, ErrRestored)
	requireResults(acceptConnection(), ErrRestored)
	requireResults(acceptConnection(), ErrRestored)
	sendCall()
	requireResults(acceptConnection(), nil)
}
