package admission

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeValidationExcludesAnotherAndLeavesRoomForSmallOnes(t *testing.T) {
	controller := newController(Limits{}, 256<<20, slog.New(slog.DiscardHandler))
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	large, err := controller.BeginValidation(canceled, 64<<20)
	require.NoError(t, err)
	_, err = controller.BeginValidation(canceled, 64<<20)
	require.ErrorIs(t, err, ErrOverloaded)
	_, err = controller.BeginValidation(canceled, 1<<20)
	require.NoError(t, err)
	large.Release()
	_, err = controller.BeginValidation(canceled, 64<<20)
	require.NoError(t, err)
}
