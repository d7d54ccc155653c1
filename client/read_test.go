package client_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/client"
)

// It saturates the process, and so runs alone.
func TestEveryGetIsAnsweredOnceWhileStreamsBreak(t *testing.T) {
	node := newFakeCluster("a").startNode(t, fakeFaults{getBatchesPerStream: 3})
	c := connectClient(t, node)
	const keyCount, getCount = 10, 100_000
	for i := range keyCount {
		putValue(t, c, fmt.Sprint(i), fmt.Sprint("value-", i))
	}

	ctx := newContext(t, testTimeout)
	answerCounts := make([]atomic.Int32, getCount)
	for i := range getCount {
		key := fmt.Sprint(i % keyCount)
		c.GetAsync(ctx, key, func(result client.GetResult, err error) {
			answerCounts[i].Add(1)
			if !errors.Is(err, client.ErrClosed) {
				assert.NoError(t, err)
				assert.Equal(t, "value-"+key, string(result.Value))
			}
		})
	}
	require.NoError(t, c.Close())
	for i := range answerCounts {
		require.EqualValues(t, 1, answerCounts[i].Load(), "callbacks of get %d", i)
	}
}

func TestFailedGetDoesNotFailItsBatch(t *testing.T) {
	t.Parallel()
	c := connectClient(t, newFakeCluster("a").startNode(t, fakeFaults{}))
	putValue(t, c, "allowed", "value")
	var pending sync.WaitGroup
	for range 500 {
		pending.Add(2)
		c.GetAsync(t.Context(), "allowed", func(result client.GetResult, err error) {
			defer pending.Done()
			assert.NoError(t, err)
			assert.Equal(t, "value", string(result.Value))
		})
		c.GetAsync(t.Context(), forbiddenKey, func(_ client.GetResult, err error) {
			defer pending.Done()
			assert.Equal(t, codes.PermissionDenied, status.Code(err))
		})
	}
	pending.Wait()
}

func TestReadWaitsForALaggingNodeAfterFailover(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	first, lagging := cluster.startNode(t, fakeFaults{}), cluster.startNode(t, fakeFaults{frozenCursor: 2})
	c := connectClient(t, first, lagging)
	putValue(t, c, "key", "old")
	putValue(t, c, "key", "new")
	first.server.Stop()

	_, err := c.Get(newContext(t, 500*time.Millisecond), "key")
	require.ErrorIs(t, err, context.DeadlineExceeded)

	lagging.setFaults(fakeFaults{})
	result, err := c.Get(newContext(t, testTimeout), "key")
	require.NoError(t, err)
	require.Equal(t, "new", string(result.Value))
}

func TestStaleNodeIsKeptWhileNoneIsLive(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	cluster.cursor = 5
	c := connectClient(t, cluster.startNode(t, fakeFaults{staleReason: "first", frozenCursor: 1}), cluster.startNode(t, fakeFaults{staleReason: "second"}))
	for start := time.Now(); time.Since(start) < 3*time.Second; time.Sleep(50 * time.Millisecond) {
		result, err := c.Get(newContext(t, testTimeout), "key")
		require.NoError(t, err)
		require.Equal(t, client.Header{ClusterID: "a", Cursor: 1, Stale: true, StaleReason: "first"}, result.Header)
	}
	require.EqualValues(t, 1, c.GetCursor(), "reads must not wait for the cursor of a node that was only probed")
}

func TestAnotherClusterIsRejected(t *testing.T) {
	t.Parallel()
	original, restored := newFakeCluster("a").startNode(t, fakeFaults{}), newFakeCluster("b")
	c := connectClient(t, original, restored.startNode(t, fakeFaults{}))
	putValue(t, c, "key", "value")
	original.server.Stop()

	_, err := c.Get(newContext(t, testTimeout), "key")
	require.ErrorIs(t, err, client.ErrClusterChanged)
	require.ErrorIs(t, <-startPut(t.Context(), c), client.ErrClusterChanged)
	require.Empty(t, restored.getAttempts())
}

func TestListShowsOneCursorThroughWritesAndAFailover(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	first := cluster.startNode(t, fakeFaults{})
	c := connectClient(t, first, cluster.startNode(t, fakeFaults{}))
	putValue(t, c, "a", "old")
	putValue(t, c, "b", "old")
	cursor := putValue(t, c, "c", "old")

	var listed []string
	for page, err := range c.List(newContext(t, testTimeout), "") {
		require.NoError(t, err)
		require.Equal(t, cursor, page.Cursor)
		listed = append(listed, page.Records[0].Key+"="+string(page.Records[0].Value))
		first.server.Stop()
		putValue(t, c, "c", "new")
	}
	require.Equal(t, []string{"a=old", "b=old", "c=old"}, listed)
}

func TestListDoesNotDependOnReadAhead(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]fakeFaults{
		"correct": {}, "skips a key": {pageEndOffset: 1}, "overloaded": {pageEndError: status.Error(codes.ResourceExhausted, "overloaded")},
	} {
		c := connectClient(t, newFakeCluster("a").startNode(t, faults))
		expected := strings.Split("abcdefghijkl", "")
		for _, key := range expected {
			putValue(t, c, key, "value")
		}
		for _, pageLimit := range []int{len(expected), 3} {
			var listed []string
			for page, err := range c.List(newContext(t, testTimeout), "") {
				require.NoError(t, err, name)
				if listed = append(listed, page.Records[0].Key); len(listed) == pageLimit {
					break
				}
			}
			require.Equal(t, expected[:pageLimit], listed, name)
		}
	}
}

func TestNewRejectsInvalidEndpoints(t *testing.T) {
	_, err := client.New(client.Options{})
	require.ErrorContains(t, err, "no endpoint")
	_, err = client.New(client.Options{Endpoints: []string{"localhost"}})
	require.ErrorContains(t, err, `"localhost" is not host:port`)
}

func TestGetStatusSkipsTheNodesOfAnotherCluster(t *testing.T) {
	t.Parallel()
	own, foreign := newFakeCluster("a").startNode(t, fakeFaults{}), newFakeCluster("b").startNode(t, fakeFaults{})
	unreachable := newFakeCluster("a").startNode(t, fakeFaults{})
	unreachable.server.Stop()
	getStatus := func(endpoints ...string) (string, error) {
		c, err := client.New(client.Options{Endpoints: endpoints, ClusterID: "a"})
		require.NoError(t, err)
		defer c.Close()
		nodeStatus, err := c.GetStatus(newContext(t, testTimeout))
		return nodeStatus.GetClusterId(), err
	}
	clusterID, err := getStatus(foreign.address, own.address)
	require.NoError(t, err)
	require.Equal(t, "a", clusterID)

	_, err = getStatus(foreign.address)
	require.ErrorIs(t, err, client.ErrClusterChanged)

	for _, endpoints := range [][]string{{unreachable.address, foreign.address}, {foreign.address, unreachable.address}} {
		_, err = getStatus(endpoints...)
		require.ErrorContains(t, err, unreachable.address)
		require.NotErrorIs(t, err, client.ErrClusterChanged)
	}
}

func TestGetStatusKeepsTheAdoptedClusterBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	own, foreign := newFakeCluster("a").startNode(t, fakeFaults{}), newFakeCluster("b").startNode(t, fakeFaults{})
	backends := []*fakeNode{own, own, own, foreign}
	c := connectClient(t, startLoadBalancer(t, backends...))
	putValue(t, c, "key", "value")
	for range 2 * len(backends) {
		nodeStatus, err := c.GetStatus(newContext(t, testTimeout))
		require.NoError(t, err)
		require.Equal(t, "a", nodeStatus.ClusterId)
	}
}
