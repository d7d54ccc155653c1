package test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// clientLoad runs Go and etcd clients that never retry. The checker's clients each
// use one endpoint, and so count failures while that node is down.
type clientLoad struct {
	t       *testing.T
	callers errgroup.Group
	isOver  atomic.Bool
	// electionRefusalCount counts the writes that an unplanned election refused.
	roundCount, electionRefusalCount atomic.Int64
}

func TestRollingRestartFailsNoCallOfAClientWithTwoEndpoints(t *testing.T) { testRollingRestart(t, 2) }

func TestRollingRestartFailsNoCallOfAClientWithThreeEndpoints(t *testing.T) { testRollingRestart(t, 3) }

func testRollingRestart(t *testing.T, endpointCount int) {
	s := startCluster(t, devcluster.Options{UsesTLS: true})
	load, nodes := &clientLoad{t: t}, s.cluster.GetNodes()
	names := selectSize([]string{"ap-south-replica-1", s.findWriter()}, s.listNodes())
	for _, name := range names {
		node, i := s.getNode(name), slices.Index(s.listNodes(), name)
		endpoints := []string{node.Address, nodes[(i+1)%len(nodes)].Address, nodes[(i+2)%len(nodes)].Address}[:endpointCount]
		goClient, err := client.New(client.Options{Endpoints: endpoints, TLS: node.TLS})
		require.NoError(t, err)
		defer goClient.Close()
		etcdClient, err := clientv3.New(clientv3.Config{Endpoints: endpoints, TLS: node.TLS, Logger: zap.NewNop()})
		require.NoError(t, err)
		defer etcdClient.Close()
		for caller := range selectSize(8, 100) {
			load.startCaller(newGoRound(t.Context(), goClient, fmt.Sprint("go/", node.Name, "/", caller, "/")))
			load.startCaller(newEtcdRound(t.Context(), etcdClient, fmt.Sprint("etcd/", node.Name, "/", caller)))
		}
	}
	for _, name := range names {
		load.waitForRounds(len(nodes))
		s.restartNodes(s.injectAction(devcluster.ActionStop, name)...)
	}
	require.NoError(t, load.stopCallers())
	require.Zero(t, load.electionRefusalCount.Load())
	t.Logf("%d rounds of a put, a read and a watch event", load.roundCount.Load())
}

func TestFailoverEndsNoWatchThatRequiresALeader(t *testing.T) {
	s := startCluster(t, devcluster.Options{})
	load, survivors := &clientLoad{t: t}, s.listNodes(s.findWriter())
	for _, name := range survivors {
		load.startCaller(newEtcdRound(t.Context(), testnode.ConnectEtcdClient(t, s.getNode(name).Address), name))
	}
	load.waitForRounds(10 * len(survivors))
	s.injectAction(devcluster.ActionKill, devcluster.TargetWriter)
	load.waitForRounds(10 * len(survivors))
	require.NoError(t, load.stopCallers())
}

// A paused node sends nothing, and clientv3 has no timer for a watch. Only the keepalive of its connection can end the silence (K17).
func TestEtcdWatcherOfAPausedNodeMissesNothingButGetsNoNotice(t *testing.T) {
	s := startCluster(t, devcluster.Options{})
	const name = "ap-south-replica-1"
	etcdClient := testnode.ConnectEtcdClient(t, s.getNode(name).Address)
	watch := etcdClient.Watch(t.Context(), "key", clientv3.WithCreatedNotify())
	require.True(t, (<-watch).Created)
	s.injectAction(devcluster.ActionPause, name)
	saved := s.runFleetCommand(0, "put key deny")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	receiveValue(ctx, watch)
	require.ErrorIs(t, ctx.Err(), context.DeadlineExceeded)

	s.injectAction(devcluster.ActionResume, name)
	var response clientv3.WatchResponse
	for timeout := s.newContext().Done(); len(response.Events) == 0; {
		select {
		case response = <-watch:
			require.NoError(t, response.Err())
		case <-timeout:
			require.FailNow(t, "the watch has not received the event")
		}
	}
	require.EqualValues(t, saved.Cursor, response.Events[0].Kv.ModRevision)
}

// clientRound writes value, and checks that a read and a watch show it.
type clientRound func(ctx context.Context, value string) error

func (l *clientLoad) startCaller(runRound clientRound) {
	l.callers.Go(func() error {
		for sequence := 0; !l.isOver.Load(); sequence++ {
			ctx, cancel := context.WithTimeout(l.t.Context(), progressTimeout)
			err := runRound(ctx, strconv.Itoa(sequence))
			cancel()
			switch {
			case err == nil:
				l.roundCount.Add(1)
			case isElectionRefusal(err):
				l.electionRefusalCount.Add(1)
			default:
				l.isOver.Store(true)
				return err
			}
		}
		return nil
	})
}

func isElectionRefusal(err error) bool {
	return err != nil && strings.Contains(err.Error(), forward.ErrWriterChanged.Error())
}

// waitForRounds also returns after a failure.
func (l *clientLoad) waitForRounds(count int) {
	expectedCount := l.roundCount.Load() + int64(count)
	testnode.WaitUntil(l.t, "the clients make progress", func() bool { return l.roundCount.Load() >= expectedCount || l.isOver.Load() })
}

// stopCallers returns the first failure.
func (l *clientLoad) stopCallers() error {
	l.isOver.Store(true)
	return l.callers.Wait()
}

func newGoRound(lifetime context.Context, c *client.Client, key string) clientRound {
	events := make(chan client.Event, 1)
	var watchError error
	go func() {
		defer close(events)
		for update, err := range c.Watch(lifetime, key, 1) {
			for _, event := range update.Events {
				events <- event
			}
			watchError = err
		}
	}()
	return func(ctx context.Context, value string) error {
		version, err := c.Put(ctx, key, []byte(value))
		if err != nil {
			return fmt.Errorf("put %s: %w", key, err)
		}
		if record, err := c.Get(ctx, key); err != nil || record.Version != version {
			return errors.Join(err, fmt.Errorf("key %s has version %d, expected %d", key, record.Version, version))
		}
		if event, isOpen := receiveValue(ctx, events); ctx.Err() != nil {
			return fmt.Errorf("key %s has no event at %d: %w", key, version, ctx.Err())
		} else if !isOpen {
			return fmt.Errorf("watch %s: %w", key, watchError)
		} else if event.Cursor != version {
			return fmt.Errorf("key %s has an event at %d, expected %d", key, event.Cursor, version)
		}
		return nil
	}
}

func newEtcdRound(lifetime context.Context, c *clientv3.Client, key string) clientRound {
	watch := c.Watch(clientv3.WithRequireLeader(lifetime), key, clientv3.WithRev(2))
	return func(ctx context.Context, value string) error {
		ctx = clientv3.WithRequireLeader(ctx)
		put, err := c.Put(ctx, key, value)
		if err != nil {
			return fmt.Errorf("put %s: %w", key, err)
		}
		isCurrent := clientv3.Compare(clientv3.ModRevision(key), "=", put.Header.Revision)
		if read, err := c.Txn(ctx).If(isCurrent).Commit(); err != nil || !read.Succeeded {
			return errors.Join(err, fmt.Errorf("a transaction does not find key %s at revision %d", key, put.Header.Revision))
		}
		if _, err := c.Get(ctx, key, clientv3.WithSerializable()); err != nil {
			return fmt.Errorf("get %s: %w", key, err)
		}
		if response, _ := receiveValue(ctx, watch); len(response.Events) != 1 || response.Events[0].Kv.ModRevision != put.Header.Revision {
			return errors.Join(response.Err(), fmt.Errorf("key %s has events %v, expected one at %d", key, response.Events, put.Header.Revision))
		}
		return nil
	}
}

// receiveValue returns false if channel is closed or ctx ends first.
func receiveValue[T any](ctx context.Context, channel <-chan T) (value T, isReceived bool) {
	select {
	case value, isReceived = <-channel:
	case <-ctx.Done():
	}
	return value, isReceived
}
