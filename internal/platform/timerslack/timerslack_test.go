package timerslack

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const childVariable = "TIMERSLACK_TEST_CHILD"

// The child prints its argument, and the slack of a thread other than the one that called ExecWithSlack.
func init() {
	if os.Getenv(childVariable) == "" {
		return
	}
	ExecWithSlack()
	go func() {
		current, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		fmt.Println(os.Args[1], time.Duration(current), err)
		os.Exit(0)
	}()
	select {}
}

func TestOnlyTheDefaultSlackIsRaisedAndOnlyWithSpareProcessors(t *testing.T) {
	runtime.LockOSThread() // A child inherits this thread's slack, and the thread ends with the test.
	for _, test := range []struct {
		processorCount      int
		inherited, expected time.Duration
	}{
		{minProcessorCount, kernelDefault, slack},
		{minProcessorCount, 2 * kernelDefault, 2 * kernelDefault},
		{minProcessorCount - 1, kernelDefault, kernelDefault},
	} {
		require.NoError(t, unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(test.inherited), 0, 0, 0))
		child := exec.CommandContext(t.Context(), os.Args[0], "argument")
		child.Env = append(os.Environ(), childVariable+"=1", fmt.Sprint("GOMAXPROCS=", test.processorCount))
		output, err := child.Output()
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintln("argument", test.expected, nil), string(output))
	}
}

func TestStartedCommandHasTheDefaultSlack(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test.
	require.NoError(t, unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0))
	var output strings.Builder
	child := exec.CommandContext(t.Context(), os.Args[0], "argument")
	child.Env, child.Stdout = append(os.Environ(), childVariable+"=1", "GOMAXPROCS=1"), &output
	require.NoError(t, StartWithDefault(child))
	require.NoError(t, child.Wait())
	require.Equal(t, fmt.Sprintln("argument", kernelDefault, nil), output.String())
	current, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	require.NoError(t, err)
	require.Equal(t, slack, time.Duration(current))
}
