package node_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// K365: a proxy may cache a response that has no Cache-Control, and a 404 too.
func TestNoHTTPResponseMayBeCached(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	tlsConfig := c.issueCredentials(auth.RoleAdministrator, "ops").NewClientConfig(auth.RoleReplica)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}, Timeout: testnode.Timeout}
	paths := []string{"/v1/get?key=a", "/v1/list", "/v1/history?key=a", "/v1/watch", "/v1/status", "/v1/absent", "/v3/kv/range", "/health", "/readyz", "/metrics", "/"}
	for _, address := range []string{c.replica.HTTPListen, c.replica.Listen} {
		for _, path := range paths {
			response, err := httpClient.Get("https://" + address + path)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, "no-store", response.Header.Get("Cache-Control"), path)
		}
	}
}
