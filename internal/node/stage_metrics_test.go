package node_test

import (
	"io"
	"net/http"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/stage"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// The replica's start barrier passes through every stage.
func TestMetricsHoldTheStagesOfAWrite(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	tlsConfig := c.issueCredentials(auth.RoleAdministrator, "operator").NewClientConfig(nodeRoles...)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}, Timeout: testnode.Timeout}
	hasSample := func(address string, name stage.Stage) bool {
		response, err := httpClient.Get("https://" + address + "/metrics")
		require.NoError(t, err)
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return regexp.MustCompile(`tidemark_write_stage_duration_seconds_count\{stage="` + string(name) + `"\} [1-9]`).Match(metrics)
	}
	for _, name := range stage.All {
		testnode.WaitUntil(t, "a voter has timed the stage "+string(name), func() bool {
			return hasSample(c.voters[0].HTTPListen, name) || hasSample(c.voters[1].HTTPListen, name) || hasSample(c.voters[2].HTTPListen, name)
		})
	}
	testnode.WaitUntil(t, "the replica has timed an apply", func() bool { return hasSample(c.replica.HTTPListen, stage.Apply) })
}
