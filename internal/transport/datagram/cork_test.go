package datagram

import (
	"io"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// recordLayer divides each write, as TLS does.
type recordLayer struct{ net.Conn }

func (l recordLayer) Write(data []byte) (int, error) {
	for record := range slices.Chunk(data, 10) {
		if _, err := l.Conn.Write(record); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func TestCorkedWriteSharesDatagramsAndMayExceedTheSendBuffer(t *testing.T) {
	dialed, accepted := openConnPair(t, "127.0.0.1:0", nil)
	const size = 1 << 20
	go func() {
		_, err := dialed.CorkWrites(recordLayer{dialed}).Write(make([]byte, size))
		assert.NoError(t, err)
	}()
	_, err := io.ReadFull(accepted, make([]byte, size))
	require.NoError(t, err)
	require.Less(t, dialed.endpoint.counters.SentBytes.Load(), uint64(3*size), "a datagram for each record has over five times its size")
}
