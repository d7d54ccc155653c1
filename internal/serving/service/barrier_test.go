package service_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// suspendedClock is the clock of a suspended machine: only its wall time advances.
type suspendedClock struct{ clock.Manual }

func (*suspendedClock) GetElapsed() time.Duration { return 0 }

func TestMaxStalenessCountsTimeInSuspend(t *testing.T) {
	machineClock := new(suspendedClock)
	node := testnode.Start(t, testnode.Options{Service: service.Options{Clock: machineClock}})
	read := func(ctx context.Context) error {
		_, err := node.Service.Read(ctx, service.ReadOptions{MaxStaleness: time.Minute}, func(service.View) error { return nil })
		return err
	}
	node.Writer.SetPaused(true)
	require.NoError(t, read(t.Context()))

	machineClock.Advance(time.Hour)
	shortContext, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	require.Error(t, read(shortContext))
	node.Writer.SetPaused(false)
	require.NoError(t, read(testnode.NewContext(t)))
}

func TestNegativeMaxStalenessRequiresABarrier(t *testing.T) {
	node, ctx := testnode.Start(t, testnode.Options{}), testnode.NewContext(t)
	_, _, err := getValue(ctx, node, "key", service.ReadOptions{MaxStaleness: -time.Second, NoWait: true})
	require.ErrorIs(t, err, service.ErrUnavailable)
	_, _, err = getValue(ctx, node, "key", service.ReadOptions{MaxStaleness: -time.Second, AtCursor: 1})
	require.ErrorIs(t, err, service.ErrInvalid)
	_, _, err = getValue(ctx, node, "key", service.ReadOptions{MaxStaleness: -time.Second})
	require.NoError(t, err)
}
