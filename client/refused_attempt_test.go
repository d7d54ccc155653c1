package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
)

func TestRefusedFirstAttemptIsFinalAndHidesItsID(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	c := connectClient(t, cluster.startNode(t, fakeFaults{result: &api.WriteResponse{Code: api.WriteCode_WRITE_CODE_OVERLOADED, AttemptRefused: new(true)}}))
	var failure *client.WriteError
	require.ErrorAs(t, <-startPut(newContext(t, testTimeout), c), &failure)
	require.ErrorIs(t, failure, client.ErrRefused)
	require.Empty(t, failure.RequestID)
	require.Len(t, cluster.getAttempts(), 1)
}

func TestWriteIsNotResentUnderAnotherName(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	first := cluster.startNode(t, fakeFaults{caller: "old", dropResults: true})
	c := connectClient(t, first, cluster.startNode(t, fakeFaults{caller: "new"}))
	result := startPut(newContext(t, testTimeout), c)
	cluster.awaitAttempts(t, 1)
	first.server.Stop()
	require.ErrorIs(t, <-result, client.ErrUnknown)
	require.Len(t, cluster.getAttempts(), 1)
	putValue(t, c, "later", "value")
}

func TestNewClientSendsNoWriteToAStaleNodeBesideALiveOne(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	silent := cluster.startNode(t, fakeFaults{silent: true})
	c := connectClient(t, cluster.startNode(t, fakeFaults{staleReason: "isolated", dropResults: true}), silent, silent, cluster.startNode(t, fakeFaults{}))
	putValue(t, c, "key", "value")
	require.Len(t, cluster.getAttempts(), 1, "the writer closes the ID of a resend from an ended epoch")
}

func TestHeldWriteIsSentOnceItsNodeIsLive(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	first, silent := cluster.startNode(t, fakeFaults{staleReason: "failover"}), cluster.startNode(t, fakeFaults{silent: true})
	c := connectClient(t, append([]*fakeNode{first}, slices.Repeat([]*fakeNode{silent}, 20)...)...) // A search of these outlasts testTimeout.
	result := startPut(newContext(t, testTimeout), c)
	time.Sleep(time.Second)
	first.setFaults(fakeFaults{})
	require.NoError(t, <-result)
}
