package timeslice

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSliceOnlyShrinksAndKeepsTheNiceValue(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test.
	ResetSlice()
	defaultDuration := GetDuration()
	if defaultDuration == 0 {
		t.Skip("this kernel or scheduling policy has no custom time slices")
	}
	const lowestPriority = 19
	require.NoError(t, unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), lowestPriority))
	ShortenSlice()
	require.Equal(t, ShortDuration, GetDuration())
	require.EqualValues(t, lowestPriority, getAttributes().Nice)

	setDuration(ShortDuration / 2)
	ShortenSlice()
	require.Equal(t, ShortDuration/2, GetDuration())

	ResetSlice()
	require.Equal(t, defaultDuration, GetDuration())
}
