package test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
)

// patroniTimeout is what Patroni's default retry_timeout leaves for each of three endpoints. It tries the next one only after a timeout.
const patroniTimeout = 10 * time.Second / 3

func TestGatewayClientsLeaveAnIsolatedNode(t *testing.T) {
	s := startCluster(t, devcluster.Options{})
	url := "http://" + s.getNode(remoteReplica).Address + "/v3/"
	const watchRequest = `{"create_request": {"key": "YQ=="}}`
	watch, err := sendHTTP(s.newContext(), http.DefaultClient, http.MethodPost, url+"watch", watchRequest)
	require.NoError(t, err)
	defer watch.Close()
	s.injectAction(devcluster.ActionIsolate, farthestRegion)
	responses, err := io.ReadAll(watch)
	require.NoError(t, err)
	require.Contains(t, string(responses), `{"error":{"code":14,"message":"this node is stale`)

	response, err := http.Post(url+"watch", "application/json", strings.NewReader(watchRequest))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, "true", response.Header.Get("Grpc-Metadata-Stale"))

	// The first calls may still be sent to the writer, and then wait for their result. The later ones are refused.
	for range 2 {
		calls := map[string]string{"lease/keepalive": `{"ID": 1}`, "lease/grant": `{"TTL": 30}`, "kv/put": `{"key": "YQ=="}`, "kv/range": `{"key": "YQ=="}`}
		results := make(chan error)
		for path, body := range calls {
			go func() {
				ctx, cancel := context.WithTimeout(t.Context(), patroniTimeout)
				defer cancel()
				results <- keepError(sendHTTP(ctx, http.DefaultClient, http.MethodPost, url+path, body))
			}()
		}
		for range calls {
			require.ErrorIs(t, <-results, context.DeadlineExceeded)
		}
	}
}

func TestRestrictedClientFindsMembersAndTheirStatus(t *testing.T) {
	c := startSecuredCluster(t)
	address, files := c.replica.settings.Listen, c.authority.GetFiles(auth.RoleClient, "policy-editor")
	output := runProgram(t, "", "etcdctl", "endpoint", "status", "--endpoints", address, "--command-timeout=30s",
		"--cacert", files.CAFile, "--cert", files.CertificateFile, "--key", files.KeyFile)
	require.Contains(t, output, "3.6.0, , 1 B, 1 B", "the client may not see sizes")

	client := &http.Client{Transport: &http.Transport{TLSClientConfig: testtls.LoadClientConfig(files)}}
	defer client.CloseIdleConnections()
	body, err := sendHTTP(testnode.NewContext(t), client, http.MethodPost, "https://"+address+"/v3/cluster/member/list", "{}")
	require.NoError(t, err)
	defer body.Close()
	members, err := io.ReadAll(body)
	require.NoError(t, err)
	require.Contains(t, string(members), `"clientURLs":["https://`+address)
}
