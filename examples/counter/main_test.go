package main

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestConcurrentIncrementsGetDistinctCounts(t *testing.T) {
	node, ctx := testnode.Start(t, testnode.Options{}), testnode.NewContext(t)
	store, err := client.New(client.Options{Endpoints: []string{node.Address}})
	require.NoError(t, err)
	defer store.Close()

	counts, expected := make([]int64, 50), make([]int64, 50)
	var increments errgroup.Group
	for i := range counts {
		expected[i] = int64(i + 1)
		increments.Go(func() (err error) {
			counts[i], err = incrementCounter(ctx, store, "visits")
			return err
		})
	}
	require.NoError(t, increments.Wait())
	slices.Sort(counts)
	require.Equal(t, expected, counts)

	node.Put(t, "text", "many")
	_, err = incrementCounter(ctx, store, "text")
	require.ErrorContains(t, err, `key "text" does not hold a number`)
}
