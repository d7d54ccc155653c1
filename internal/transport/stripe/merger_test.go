package stripe

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestMergerConsumesOverlappingStreamsOnceInOrder(t *testing.T) {
	const first, end = 5, 2000
	merger := NewMerger(first)
	var consumed, expected []uint64
	var group errgroup.Group
	for _, stripeCount := range []uint64{1, 3, 8} {
		for stripe := range stripeCount {
			group.Go(func() (err error) {
				for sequence := first + stripe; sequence < end && err == nil; sequence += stripeCount {
					err = merger.Deliver(t.Context(), sequence, func() error {
						consumed = append(consumed, sequence)
						return nil
					})
				}
				return err
			})
		}
	}
	require.NoError(t, group.Wait())
	for sequence := uint64(first); sequence < end; sequence++ {
		expected = append(expected, sequence)
	}
	require.Equal(t, expected, consumed)
}

func TestMergerStillExpectsAnItemThatFailed(t *testing.T) {
	merger, failure := NewMerger(0), errors.New("disk full")
	fail := func() error { return failure }
	require.ErrorIs(t, merger.Deliver(t.Context(), 0, fail), failure)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, merger.Deliver(ctx, 1, fail), context.Canceled)
	require.ErrorIs(t, merger.Deliver(t.Context(), 0, fail), failure)
}
