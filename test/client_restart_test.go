package test

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/testing/devcluster"
)

// The checker's clients each use one endpoint, and so count failures while that node is down.
func TestRollingRestartFailsNoCallOfAClientWithTwoEndpoints(t *testing.T) {
	s := startCluster(t, devcluster.Options{})
	names := selectSize([]string{"ap-south-replica-1", "us-east-voter-1"}, s.listNodes())
	var clients errgroup.Group
	var isOver atomic.Bool
	for i, name := range names {
		endpoints := []string{s.getNode(name).Address, s.getNode(names[(i+1)%len(names)]).Address}
		c, err := client.New(client.Options{Endpoints: endpoints})
		require.NoError(t, err)
		defer c.Close()
		require.NoError(t, putAndGet(t.Context(), c, name, 0))
		clients.Go(func() (err error) {
			for sequence := 1; err == nil && !isOver.Load(); sequence++ {
				err = putAndGet(t.Context(), c, name, sequence)
			}
			return err
		})
	}
	for _, name := range names {
		s.restartNodes(s.injectAction(devcluster.ActionStop, name)...)
	}
	isOver.Store(true)
	require.NoError(t, clients.Wait())
}

// putAndGet ignores a refusal by an election, which a starved machine can cause at any time.
// TestRollingRestartNeedsNoFailover checks that the restart itself causes none.
func putAndGet(ctx context.Context, c *client.Client, key string, sequence int) error {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	version, err := c.Put(ctx, key, []byte(strconv.Itoa(sequence)))
	if refusal, ok := errors.AsType[*client.WriteError](err); ok && refusal.Code == api.WriteCode_WRITE_CODE_WRITER_CHANGED {
		return nil
	} else if err != nil {
		return err
	}
	record, err := c.Get(ctx, key)
	if err == nil && record.Version != version {
		err = fmt.Errorf("key %s has version %d, expected %d", key, record.Version, version)
	}
	return err
}
