package opa

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/agent/delivery/deliverytest"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

// K886.
func TestIdleConnectionsOfAnOPAAreBounded(t *testing.T) {
	s := NewServer(Options{Validity: time.Minute, FixedCount: -1, AllowStale: true, IsReadRefused: func() bool { return false }, Changed: syncutil.NewWakeup()})
	s.SetSnapshot(deliverytest.ApplyWrite(nil, nil), 0)
	var closedCount atomic.Int64
	mux := http.NewServeMux()
	httpServer := httptest.NewUnstartedServer(mux)
	httpServer.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context { return ctx }
	httpServer.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			closedCount.Add(1)
		}
	}
	s.Register(mux, httpServer.Config)
	httpServer.Start()
	defer httpServer.Close()
	sendOnNewConnection := func(method, path string) {
		request, err := http.NewRequestWithContext(t.Context(), method, httpServer.URL+path, strings.NewReader("{}"))
		require.NoError(t, err)
		request.Header.Set("User-Agent", "Open Policy Agent/1.14.1")
		response, err := new(http.Transport).RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, response.StatusCode)
	}
	sendOnNewConnection(http.MethodGet, "/opa/bundles/tidemark")
	const excessCount = 50
	for range minIdleConnectionLimit + 1 + excessCount {
		sendOnNewConnection(http.MethodPost, "/opa/status")
	}
	require.Eventually(t, func() bool { return closedCount.Load() == excessCount }, time.Minute, time.Millisecond)
	require.Equal(t, 1, s.TakeActivation().ConsumerCount, "the connection of the poll stays open")
}
