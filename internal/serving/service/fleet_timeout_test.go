package service

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFleetTimeoutLeavesTimeForTheNamesOfUnconfirmedNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, testCase := range []struct{ remaining, requested, expected time.Duration }{
			{700 * time.Millisecond, 0, 525 * time.Millisecond},
			{700 * time.Millisecond, 700 * time.Millisecond, 525 * time.Millisecond},
			{10 * time.Second, 0, 9 * time.Second},
			{10 * time.Second, time.Second, time.Second},
		} {
			ctx, cancel := context.WithTimeout(t.Context(), testCase.remaining)
			require.Equal(t, testCase.expected, new(Service).getFleetTimeout(ctx, testCase.requested), "%+v", testCase)
			cancel()
		}
	})
}
