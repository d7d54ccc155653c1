package main

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/embed"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestAccessFollowsThePolicyAndFailsClosed(t *testing.T) {
	ctx := testnode.NewContext(t)
	voters, err := testcluster.StartCluster(t.TempDir())
	require.NoError(t, err)
	stopVoters := sync.OnceFunc(func() { require.NoError(t, voters.Stop()) })
	defer stopVoters()
	store, err := client.New(client.Options{Endpoints: voters.Endpoints})
	require.NoError(t, err)
	defer store.Close()
	replica, err := embed.Start(ctx, embed.Options{DataDirectory: t.TempDir(), Region: "south", Join: voters.Endpoints, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer replica.Close()
	waitForStatus := func(caller string, expected int) {
		testnode.WaitUntil(t, caller+" gets "+http.StatusText(expected), func() bool {
			response := httptest.NewRecorder()
			accessHandler{replica}.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/?service=payments&caller="+caller, nil))
			return response.Code == expected
		})
	}
	putPolicy := func(text string) {
		_, err := store.Put(ctx, "access/payments", []byte(text))
		require.NoError(t, err)
	}

	waitForStatus("checkout", http.StatusForbidden)
	putPolicy(`{"allow": ["checkout", "refunds"]}`)
	waitForStatus("refunds", http.StatusOK)
	putPolicy(`{"allow": ["checkout", "refunds"`)
	waitForStatus("checkout", http.StatusServiceUnavailable)
	putPolicy(`{"allow": ["checkout"]}`)
	waitForStatus("refunds", http.StatusForbidden)
	waitForStatus("checkout", http.StatusOK)

	stopVoters()
	waitForStatus("checkout", http.StatusServiceUnavailable)
}
