package native_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
)

func TestRefusalThatClosesNoIDIsReportedAsUnknown(t *testing.T) {
	_, client := startClient(t)
	for name, options := range map[string]*api.WriteOptions{
		"by the node":   {RequestId: "a", FirstAttempt: true, ClusterId: "other"},
		"by the writer": {RequestId: "b", FirstAttempt: true, RetryAfterCursor: 100},
	} {
		response, err := client.Put(t.Context(), &api.PutRequest{Key: []byte("key"), Options: options})
		require.NoError(t, err)
		require.Equal(t, api.Outcome_OUTCOME_UNKNOWN, response.Outcome, name)
		require.True(t, response.GetAttemptRefused(), name)

		options.FirstAttempt = false
		response, err = client.Put(t.Context(), &api.PutRequest{Key: []byte("key"), Options: options})
		require.NoError(t, err)
		require.False(t, response.GetAttemptRefused(), name)
	}
}
