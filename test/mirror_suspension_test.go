package test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// K907.
func TestMirrorYieldsNoKeyWhoseTTLIsSuspended(t *testing.T) {
	c := startSecuredCluster(t)
	c.runScript(exitSuccess, "tidemark put policy/temporary 1 --ttl 1h --wait-fleet")
	c.stopAndLoseTTLClocks()
	c.startHosts(c.listHosts()...)
	mirror := openMirror(t, c.getMirrorOptions("policy-editor", "policy/"))

	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := mirror.WaitForChange(cancelled, client.View{})
	require.ErrorIs(t, err, context.Canceled)

	isResumed := false
	for update, err := range mirror.Watch(testnode.NewContext(t)) {
		require.NoError(t, err)
		if !isResumed {
			require.ErrorIs(t, update.Refusal, client.ErrTTLUnknown)
			require.Empty(t, update.Events)
			c.runScript(exitSuccess, "tidemark admin resume-ttls --outage 1m")
			isResumed = true
		} else if update.Refusal == nil {
			require.Len(t, update.Events, 1)
			break
		}
	}
	_, err = mirror.WaitForChange(testnode.NewContext(t), client.View{})
	require.NoError(t, err)
}
