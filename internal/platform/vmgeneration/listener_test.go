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
	acceptCall := func() net.Conn {
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { client.Close() })
		_, err = client.Write([]byte("call"))
		require.NoError(t, err)
		accepted, err := counter.GuardListener(listener).Accept()
		require.NoError(t, err)
		t.Cleanup(func() { accepted.Close() })
		return accepted
	}

	earlier := acceptCall()
	counter[GenerationOffset]++
	_, err = earlier.Read(make([]byte, 4))
	require.ErrorIs(t, err, ErrRestored)
	_, err = earlier.Write([]byte("refused"))
	require.ErrorIs(t, err, ErrRestored)

	later := acceptCall()
	_, err = later.Read(make([]byte, 4))
	require.NoError(t, err)
	_, err = later.Write([]byte("saved"))
	require.NoError(t, err)
}
