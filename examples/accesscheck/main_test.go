package main

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
)

func TestAccessFollowsThePolicyAndFailsClosed(t *testing.T) {
	ctx := testnode.NewContext(t)
	testtls.Current = testtls.NewAuthority(t.TempDir(), `grants = [{client = "payments", read = ["access/payments/"]}]`)
	voters, err := testcluster.StartCluster(t.TempDir())
	require.NoError(t, err)
	stopVoters := sync.OnceFunc(func() { require.NoError(t, voters.Stop()) })
	defer stopVoters()
	administrator, err := client.New(client.Options{Endpoints: voters.Endpoints, TLS: testtls.Current.NewClientConfig(auth.RoleAdministrator, "ops")})
	require.NoError(t, err)
	defer administrator.Close()
	confirmChange := func(operation client.Operation) {
		_, err := administrator.TransactAndWaitFleet(ctx, client.Transaction{Operations: []client.Operation{operation}})
		require.NoError(t, err)
	}
	confirmChange(client.NewPut("access/payments/checkout", []byte("allow")))

	options := client.MirrorOptions{Endpoints: voters.Endpoints, TLS: testtls.Current.NewClientConfig(auth.RoleClient, "payments")}
	_, err = openAccessHandler(ctx, options, "billing")
	require.ErrorIs(t, err, client.ErrPermissionDenied)
	handler, err := openAccessHandler(ctx, options, "payments")
	require.NoError(t, err)
	defer handler.mirror.Close()
	getStatusCode := func(caller string) int {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/?caller="+caller, nil))
		return response.Code
	}

	require.Equal(t, http.StatusOK, getStatusCode("checkout"))
	require.Equal(t, http.StatusForbidden, getStatusCode("refunds"))
	confirmChange(client.NewPut("access/payments/refunds", []byte("allow")))
	require.Equal(t, http.StatusOK, getStatusCode("refunds"))
	confirmChange(client.NewDelete("access/payments/refunds"))
	require.Equal(t, http.StatusForbidden, getStatusCode("refunds"))

	stopVoters()
	testnode.WaitUntil(t, "the lease ends", func() bool { return getStatusCode("checkout") == http.StatusServiceUnavailable })
}
