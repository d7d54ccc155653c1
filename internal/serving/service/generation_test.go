package service

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vmgeneration"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/serving/mirroring"
)

func TestNewGenerationOfTheMachineNeedsANewBarrier(t *testing.T) {
	manual := &clock.Manual{}
	var hasForgottenLeases bool
	s := &Service{
		mirrors:   mirroring.NewHub(mirroring.Options{Clock: manual, Notify: func() { hasForgottenLeases = true }}),
		serving:   newServingMachine(Options{Clock: manual, Liveness: liveness.NewTracker(manual)}),
		vmCounter: make(vmgeneration.Counter, vmgeneration.GenerationOffset+8),
	}
	s.serving.ObserveBarrier(0)
	manual.Advance(time.Second)
	require.NoError(t, s.GetServingState().Refusal)

	s.vmCounter[vmgeneration.GenerationOffset]++
	require.ErrorIs(t, s.GetServingState().Refusal, servingstate.ErrStarting)
	require.True(t, hasForgottenLeases)
	s.serving.ObserveBarrier(time.Second)
	require.NoError(t, s.GetServingState().Refusal)
}
