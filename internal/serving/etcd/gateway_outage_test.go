package etcd_test

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestGatewayDelaysErrorsOfALiveNodeThatCannotReachTheWriter(t *testing.T) {
	t.Parallel()
	node := testnode.Start(t, testnode.Options{})
	url := node.StartGateway(t) + "/v3/"
	node.Writer.SetPaused(true)
	head := node.Store.GetHead()
	require.NoError(t, node.Store.Apply(batch.BuildControl(head.ClusterID, head.Position, head.Epoch+1, &batch.Membership{
		Voters: []batch.Voter{{Name: "unreachable", Region: "test", Address: testnode.ReserveAddress(t)}},
	})))
	var calls sync.WaitGroup
	for path, body := range map[string]string{"lease/keepalive": `{"ID": 1}`, "kv/put": `{"key": "YQ=="}`, "kv/range": `{"key": "YQ=="}`} {
		calls.Go(func() {
			startTime := time.Now()
			response, err := http.Post(url+path, "application/json", strings.NewReader(body))
			if !assert.NoError(t, err, path) {
				return
			}
			defer response.Body.Close()
			assert.GreaterOrEqual(t, time.Since(startTime), 7*time.Second, path)
			message, err := io.ReadAll(response.Body)
			assert.NoError(t, err, path)
			assert.Contains(t, []int{http.StatusServiceUnavailable, http.StatusConflict}, response.StatusCode, "%s: %s", path, message)
		})
	}
	calls.Wait()
	require.Zero(t, node.Service.GetOutageDuration())
}
