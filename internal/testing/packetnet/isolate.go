package packetnet

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"syscall"

	"github.com/dosmark/tidemark/internal/platform/timeslice"
)

// isolatedVariable holds the ID of the process that IsolateProcess has moved.
const isolatedVariable = "TIDEMARK_ISOLATED_PID"

// IsolateProcess executes this program again, with the same process ID and arguments, in network
// and mount namespaces of its own. It returns nil only in that second execution. The kernel then
// deletes every device, route and mount when the process ends, however it ends.
//
// The process and its paths get short time slices, so that they keep their schedule on a busy machine.
func IsolateProcess() error {
	if isIsolated() {
		return nil
	}
	flags := []string{"--net", "--mount"}
	if os.Geteuid() != 0 {
		flags = append(flags, "--map-root-user")
	}
	// A failure after Exec could not be returned, so a trial comes first.
	trial := exec.Command("unshare", slices.Concat(flags, []string{"test", "-w", tunnelDevicePath})...)
	if output, err := trial.CombinedOutput(); err != nil {
		return fmt.Errorf("the emulated network needs %s, and root or user namespaces: %s: %w: %s", tunnelDevicePath, trial, err, output)
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	if err := os.Setenv(isolatedVariable, strconv.Itoa(os.Getpid())); err != nil {
		return err
	}
	runtime.LockOSThread()
	timeslice.ShortenSlice()
	return syscall.Exec(trial.Path, slices.Concat([]string{"unshare"}, flags, []string{executable}, os.Args[1:]), os.Environ())
}

func isIsolated() bool { return os.Getenv(isolatedVariable) == strconv.Itoa(os.Getpid()) }
