package service

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vmgeneration"
	"github.com/dosmark/tidemark/internal/replica/liveness"
)

func TestNewGenerationOfTheMachineNeedsANewBarrier(t *testing.T) {
	manual := &clock.Manual{}
	s := &Service{
		serving:   newServingMachine(Options{Clock: manual, Liveness: liveness.NewTracker(manual)}),
		vmCounter: make(vmgeneration.Counter, vmgeneration.GenerationOffset+8),
	}
	s.serving.ObserveBarrier(0)
	manual.Advance(time.Second)
	require.NoError(t, s.GetServingState().Refusal)

	s.vmCounter[vmgeneration.GenerationOffset]++
	require.ErrorIs(t, s.GetServingState().Refusal, servingstate.ErrStarting)
	s.serving.ObserveBarrier(time.Second)
	require.NoError(t, s.GetServingState().Refusal)
}
