package node_test

import (
	"crypto/tls"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestEachTLSHandshakeOfBothListenersIsAdmitted(t *testing.T) {
	t.Parallel()
	const handshakeCount = 50
	c := startTestCluster(t)
	tlsConfig := c.issueCredentials(auth.RoleAdministrator, "operator").NewClientConfig(nodeRoles...)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}, Timeout: testnode.Timeout}
	countAdmitted := func() int {
		response, err := httpClient.Get("https://" + c.replica.HTTPListen + "/metrics")
		require.NoError(t, err)
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		match := regexp.MustCompile(`admission_tls_handshakes_granted_total\{client="127\.0\.0\.1"\} (\d+)`).FindSubmatch(metrics)
		require.NotNil(t, match, "%s", metrics)
		count, err := strconv.Atoi(string(match[1]))
		require.NoError(t, err)
		return count
	}
	for _, address := range []string{c.replica.Listen, c.replica.HTTPListen} {
		previousCount := countAdmitted()
		var handshakes errgroup.Group
		for range handshakeCount {
			handshakes.Go(func() error {
				connection, err := (&tls.Dialer{Config: tlsConfig}).DialContext(t.Context(), "tcp", address)
				if err == nil {
					connection.Close()
				}
				return err
			})
		}
		require.NoError(t, handshakes.Wait())
		require.GreaterOrEqual(t, countAdmitted(), previousCount+handshakeCount, address)
	}
}
