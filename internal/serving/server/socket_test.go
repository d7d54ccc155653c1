package server

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/transport"
)

// slotRecorder records the number of slots of bulk work that are in use during each write.
type slotRecorder struct {
	net.Conn
	http.ResponseWriter
	controller *admission.Controller
	usedCounts []int64
}

func (r *slotRecorder) Write(data []byte) (int, error) {
	for _, report := range r.controller.GetReports() {
		if report.Name == "steps of bulk work" {
			r.usedCounts = append(r.usedCounts, report.UsedCount)
		}
	}
	return len(data), nil
}

// openUnreadSocket returns a connection of a node's listener, whose other end reads nothing.
// It is a Unix socket, so that no late acknowledgement frees its buffer.
func openUnreadSocket(t *testing.T) net.Conn {
	listener, err := net.Listen("unix", "@"+rand.Text())
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("unix", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { dialed.Close() })
	socket, err := transport.NewListener(listener, nil).Accept()
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	return socket
}

func TestWriteToAFullSocketHoldsNoSlotOfBulkWork(t *testing.T) {
	emptySocket, fullSocket := openUnreadSocket(t), openUnreadSocket(t)
	for writtenSize := 0; ; {
		require.NoError(t, fullSocket.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
		size, err := fullSocket.Write(make([]byte, 16<<20))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		if writtenSize += size; writtenSize > 0 && size == 0 {
			break
		}
	}
	for socket, expectedCount := range map[net.Conn]int64{emptySocket: 1, fullSocket: 0} {
		synctest.Test(t, func(t *testing.T) { // No step times out.
			logger := slog.New(slog.DiscardHandler)
			controller := admission.NewController(admission.Limits{}, logger)
			limiter, recorder := NewLimiter(controller, 0, logger), &slotRecorder{controller: controller}
			connection := &meteredConnection{Conn: recorder, socket: socket, limiter: limiter, account: controller.Transit.OpenAccount("client", func() {})}
			_, err := connection.Write(make([]byte, writeBufferSize))
			require.NoError(t, err)
			require.Equal(t, []int64{expectedCount}, recorder.usedCounts, "gRPC")

			writeSegment := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				_, err := writer.Write(make([]byte, SegmentSize))
				require.NoError(t, err)
			})
			dispatched := bufferedConnection{socket: socket}
			for _, wrapped := range []net.Conn{socket, tls.Server(socket, nil), dispatched, secureConnection{Conn: dispatched}} {
				recorder.usedCounts = nil
				request := httptest.NewRequestWithContext(context.WithValue(t.Context(), socketKey{}, wrapped), http.MethodGet, "/", nil)
				require.NoError(t, limiter.ServeCall(writeSegment, false, recorder, request))
				require.Equal(t, expectedCount, slices.Max(recorder.usedCounts), "HTTP on %T", wrapped)
			}
		})
	}
}

func TestHandshakeOfAClosedSocketIsNotAdmitted(t *testing.T) {
	listener, err := net.Listen("unix", "@"+rand.Text())
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("unix", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := transport.NewListener(listener, nil).Accept()
	require.NoError(t, err)
	defer accepted.Close()
	logger := slog.New(slog.DiscardHandler)
	limiter := NewLimiter(admission.NewController(admission.Limits{}, logger), 0, logger)

	client := tls.Client(dialed, &tls.Config{ServerName: "node", MinVersion: tls.VersionTLS13})
	go func() { _ = client.HandshakeContext(t.Context()) }() // It fails when the socket closes.
	// The hello has the socket as the credentials of a node wrap it.
	_, _, err = transport.NewCredentials(&tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		require.NoError(t, limiter.AdmitHandshake(t.Context(), hello.Conn))
		require.NoError(t, dialed.Close())
		return nil, cmp.Or(limiter.AdmitHandshake(t.Context(), hello.Conn), errors.New("the handshake was admitted"))
	}}).ServerHandshake(accepted)
	require.ErrorIs(t, err, net.ErrClosed)
}
