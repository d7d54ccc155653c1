package files

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/dosmark/tidemark/internal/platform/timerslack"
)

const (
	// maxOutputSize is how much of the end of a failed command's output is reported.
	maxOutputSize = 200
	// outputTimeout bounds the wait for a server that the command has started, and that keeps its output open.
	outputTimeout = 100 * time.Millisecond
)

// outputTail keeps the last maxOutputSize bytes.
type outputTail struct{ text []byte }

func (t *outputTail) Write(data []byte) (int, error) {
	t.text = append(t.text, data...)
	t.text = t.text[max(0, len(t.text)-maxOutputSize):]
	return len(data), nil
}

// startWatchdog starts the leader of a new process group, which kills that group if this process ends before the call of stop.
// A reload command that outlived its agent could install old files after the next agent has acknowledged newer ones.
func startWatchdog() (groupID int, stop func(), _ error) {
	watchdog := exec.CommandContext(context.Background(), "/bin/sh", "-c", "read -r line; kill -s KILL 0")
	watchdog.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if _, err := watchdog.StdinPipe(); err != nil {
		return 0, nil, err
	}
	if err := watchdog.Start(); err != nil {
		return 0, nil, err
	}
	return watchdog.Process.Pid, func() {
		_ = watchdog.Process.Kill() // A timeout may have killed the whole group.
		_ = watchdog.Wait()
	}, nil
}

// runReloadCommand passes no key and no value to the shell.
func runReloadCommand(ctx context.Context, options Options, cursor uint64) error {
	ctx, cancel := context.WithTimeoutCause(ctx, options.ReloadTimeout, fmt.Errorf("no exit within %v", options.ReloadTimeout))
	defer cancel()
	groupID, stopWatchdog, err := startWatchdog()
	if err != nil {
		return fmt.Errorf("start the watchdog of the reload command: %w", err)
	}
	defer stopWatchdog()
	executable, _ := os.Executable() // A command that needs it then looks on PATH.
	var output outputTail
	command := exec.CommandContext(ctx, "/bin/sh", "-c", options.ReloadCommand)
	command.Env = append(os.Environ(), "TIDEMARK_OUTPUT_DIR="+options.Directory, fmt.Sprint("TIDEMARK_CURSOR=", cursor), "TIDEMARK_EXECUTABLE="+executable)
	command.Stdout, command.Stderr, command.WaitDelay = &output, &output, outputTimeout
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: groupID}
	command.Cancel = func() error { return syscall.Kill(-groupID, syscall.SIGKILL) }
	err = timerslack.StartWithDefault(command)
	if err == nil {
		err = command.Wait()
	}
	if err == nil || errors.Is(err, exec.ErrWaitDelay) {
		return nil
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return fmt.Errorf("the reload command has failed: %w: %q", err, strings.TrimSpace(string(output.text)))
}
