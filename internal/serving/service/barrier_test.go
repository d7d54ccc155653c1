package service_test

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/ttlclock"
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

// delayedBarriers saves each barrier in a batch whose uptime is the clock's elapsed time. Only the first waits for a connection.
type delayedBarriers struct {
	service.Forwarder
	clock           *clock.Manual
	journal         *batchtest.Journal
	store           *store.Store
	connectionDelay time.Duration
}

func (f *delayedBarriers) PassBarrier(context.Context) (uint64, error) {
	const oneWayDelay = 25 * time.Millisecond
	f.clock.Advance(f.connectionDelay + oneWayDelay)
	f.connectionDelay = 0
	f.journal.AdvanceTime(f.clock.GetElapsed()-f.journal.GetCluster().Uptime, time.Unix(0, 0))
	f.clock.Advance(oneWayDelay)
	return 0, f.store.Apply(f.journal.Seal(nil))
}

// K1101
func TestSlowFirstBarrierLeavesTheTTLClockWithinARoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		forwarder := &delayedBarriers{clock: new(clock.Manual), journal: batchtest.NewJournal(), store: openStore(t), connectionDelay: 200 * time.Millisecond}
		forwarder.clock.Advance(time.Second) // The time 0 stands for no proof.
		forwarder.journal.ChangeState(lease.Downtime{Epoch: 1}.EncodeRow())
		ttlClock := new(ttlclock.Estimator)
		started := service.New(service.Options{
			TTLClock: ttlClock, Store: forwarder.store.Reader, Liveness: liveness.NewTracker(forwarder.clock), Clock: forwarder.clock, Forwarder: forwarder,
			Admission: admission.NewController(admission.Limits{}, slog.Default()),
		})
		go started.Run(t.Context())
		synctest.Wait()

		now := forwarder.clock.GetElapsed()
		bounds := ttlClock.EstimateBounds(now, forwarder.store.GetHead())
		require.Zero(t, bounds.Uncertainty)
		require.GreaterOrEqual(t, bounds.Time, lease.RoundDown(now))
		require.LessOrEqual(t, bounds.Time, lease.RoundDown(now+50*time.Millisecond))
	})
}
