package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
)

const testTimeout = 30 * time.Second

func newContext(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}

func putValue(t *testing.T, c *client.Client, key, value string) uint64 {
	cursor, err := c.Put(newContext(t, testTimeout), key, []byte(value))
	require.NoError(t, err)
	return cursor
}

// startPut returns a channel that receives the error of one put.
func startPut(ctx context.Context, c *client.Client) <-chan error {
	result := make(chan error, 1)
	transaction := client.Transaction{Operations: []client.Operation{client.NewPut("key", nil)}}
	c.TransactAsync(ctx, transaction, func(_ uint64, err error) { result <- err })
	return result
}

func (c *fakeCluster) awaitAttempts(t *testing.T, count int) {
	require.Eventually(t, func() bool { return len(c.getAttempts()) >= count }, testTimeout, time.Millisecond)
}

func TestEachConcurrentWriteReceivesItsOwnResult(t *testing.T) {
	t.Parallel()
	c := connectClient(t, newFakeCluster("a").startNode(t, fakeFaults{}))
	ctx := newContext(t, testTimeout)
	var writers sync.WaitGroup
	for i := range 500 {
		writers.Go(func() {
			key := fmt.Sprint("key-", i)
			cursor, err := c.Put(ctx, key, []byte(key))
			assert.NoError(t, err)
			result, err := c.Get(ctx, key)
			assert.NoError(t, err)
			assert.Equal(t, client.Record{Key: key, Value: []byte(key), Version: cursor}, result.Record)
		})
	}
	writers.Wait()
}

func TestLostResultIsResolvedOnTheNextEndpoint(t *testing.T) {
	t.Parallel()
	failures := map[string]func(*fakeNode){
		"killed": func(node *fakeNode) { node.server.Stop() },
		"paused": func(node *fakeNode) { node.setFaults(fakeFaults{silent: true}) },
		"stale":  func(node *fakeNode) { node.setFaults(fakeFaults{staleReason: "isolated", dropResults: true}) },
	}
	for name, fail := range failures {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newFakeCluster("a")
			first := cluster.startNode(t, fakeFaults{dropResults: true})
			c := connectClient(t, first, cluster.startNode(t, fakeFaults{}))
			result := startPut(newContext(t, testTimeout), c)
			cluster.awaitAttempts(t, 1)
			fail(first)

			require.NoError(t, <-result)
			require.EqualValues(t, 2, c.GetCursor(), "the write is applied once")
			attempts := cluster.getAttempts()
			require.Len(t, attempts, 2)
			require.True(t, attempts[0].FirstAttempt)
			require.False(t, attempts[1].FirstAttempt)
			require.Zero(t, attempts[0].FirstAttemptEpoch)
			require.EqualValues(t, fakeEpoch, attempts[1].FirstAttemptEpoch)
			require.EqualValues(t, 1, attempts[0].RetryAfterCursor)
			require.EqualValues(t, 1, attempts[1].RetryAfterCursor)
		})
	}
}

func TestUnknownResultIsRetried(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	node := cluster.startNode(t, fakeFaults{result: &api.WriteResponse{Code: api.WriteCode_WRITE_CODE_RESULT_MISSED}})
	c := connectClient(t, node)
	result := startPut(newContext(t, testTimeout), c)
	cluster.awaitAttempts(t, 2)
	node.setFaults(fakeFaults{})
	require.NoError(t, <-result)
	require.EqualValues(t, 2, c.GetCursor())
}

func TestNodeThatLacksAnOperationTypeRefusesOnlyAFirstAttempt(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	newNode := cluster.startNode(t, fakeFaults{dropResults: true})
	oldNode := cluster.startNode(t, fakeFaults{result: &api.WriteResponse{
		Outcome: api.Outcome_OUTCOME_REFUSED, Code: api.WriteCode_WRITE_CODE_INVALID, Reason: "invalid request: operation 1: type 6 takes no value",
	}})
	result := startPut(newContext(t, testTimeout), connectClient(t, newNode, oldNode))
	cluster.awaitAttempts(t, 1)
	newNode.server.Stop()
	require.ErrorIs(t, <-result, client.ErrUnknown)
	require.ErrorIs(t, <-startPut(newContext(t, testTimeout), connectClient(t, oldNode)), client.ErrRefused)
}

// K1063.
func TestRetryWithExcludedKeysOnAnotherReleaseIsUnknown(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	newNode := cluster.startNode(t, fakeFaults{dropResults: true})
	oldNode := cluster.startNode(t, fakeFaults{result: &api.WriteResponse{Outcome: api.Outcome_OUTCOME_REFUSED, Code: api.WriteCode_WRITE_CODE_REQUEST_ID_REUSED}})
	transaction := client.Transaction{
		Unchanged:    &client.PrefixState{Prefix: "p/", Cursor: 1, KeyCount: 1},
		ExcludedKeys: []client.ExcludedKey{{Key: "p/.heartbeat"}},
		Operations:   []client.Operation{client.NewPut("p/key", nil)},
	}
	c, result := connectClient(t, newNode, oldNode), make(chan error, 1)
	c.TransactAsync(newContext(t, testTimeout), transaction, func(_ uint64, err error) { result <- err })
	cluster.awaitAttempts(t, 1)
	newNode.server.Stop()
	require.ErrorIs(t, <-result, client.ErrUnknown)
	require.Len(t, cluster.getAttempts(), 2)

	transaction.ExcludedKeys, transaction.RequestID = nil, "used before"
	_, err := c.Transact(newContext(t, testTimeout), transaction)
	require.ErrorIs(t, err, client.ErrRefused)
}

func TestExpiredRequestIDIsNotRetried(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	c := connectClient(t, cluster.startNode(t, fakeFaults{result: &api.WriteResponse{Code: api.WriteCode_WRITE_CODE_REQUEST_ID_EXPIRED}}))
	require.ErrorIs(t, <-startPut(newContext(t, testTimeout), c), client.ErrUnknown)
	require.Len(t, cluster.getAttempts(), 1)
}

func TestCanceledWriteIsUnknownAndCanBeResolved(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	ctx, cancel := context.WithCancel(t.Context())
	result := startPut(ctx, connectClient(t, cluster.startNode(t, fakeFaults{dropResults: true})))
	cluster.awaitAttempts(t, 1)
	cancel()
	err := <-result
	require.ErrorIs(t, err, client.ErrUnknown)
	require.ErrorIs(t, err, context.Canceled)
	require.NotErrorIs(t, err, client.ErrRefused)

	failure, _ := errors.AsType[*client.WriteError](err)
	cursor, err := connectClient(t, cluster.startNode(t, fakeFaults{})).Transact(newContext(t, testTimeout), client.Transaction{
		Operations: []client.Operation{client.NewPut("key", nil)},
		RequestID:  failure.RequestID, RetryAfterCursor: failure.RetryAfterCursor,
	})
	require.NoError(t, err)
	require.EqualValues(t, 2, cursor)
	require.False(t, cluster.getAttempts()[1].FirstAttempt)
}

func TestUnsentWriteIsRefusedOnlyWithAGeneratedID(t *testing.T) {
	t.Parallel()
	node := newFakeCluster("a").startNode(t, fakeFaults{})
	node.server.Stop()
	c := connectClient(t, node)

	_, err := c.Put(newContext(t, 100*time.Millisecond), "key", nil)
	require.ErrorIs(t, err, client.ErrRefused)
	_, err = c.Transact(newContext(t, 100*time.Millisecond), client.Transaction{RequestID: "sent by another process"})
	require.ErrorIs(t, err, client.ErrUnknown)
}

func TestRefusals(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	c := connectClient(t, cluster.startNode(t, fakeFaults{}))
	ctx := newContext(t, testTimeout)

	_, err := c.Put(ctx, "key", make([]byte, 6<<20))
	require.ErrorIs(t, err, client.ErrRefused)
	_, err = c.Transact(ctx, client.Transaction{Operations: make([]client.Operation, 200_000)})
	require.ErrorIs(t, err, client.ErrRefused)
	require.Empty(t, cluster.getAttempts())

	version := putValue(t, c, "key", "old")
	_, err = c.PutIfVersion(ctx, "key", nil, version-1)
	require.ErrorIs(t, err, client.ErrRefused)
	require.ErrorIs(t, err, client.ErrConditionFailed)
}

func TestCloseEndsPendingAndLaterCalls(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	c := connectClient(t, cluster.startNode(t, fakeFaults{dropResults: true}))
	result := startPut(t.Context(), c)
	cluster.awaitAttempts(t, 1)
	require.NoError(t, c.Close())

	err := <-result
	require.ErrorIs(t, err, client.ErrClosed)
	require.ErrorIs(t, err, client.ErrUnknown)
	require.ErrorIs(t, <-startPut(t.Context(), c), client.ErrRefused)
	_, err = c.Get(t.Context(), "key")
	require.ErrorIs(t, err, client.ErrClosed)
}
