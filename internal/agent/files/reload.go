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

// runReloadCommand passes no key and no value to the shell.
func runReloadCommand(ctx context.Context, options Options, cursor uint64) error {
	ctx, cancel := context.WithTimeoutCause(ctx, options.ReloadTimeout, fmt.Errorf("no exit within %v", options.ReloadTimeout))
	defer cancel()
	var output outputTail
	command := exec.CommandContext(ctx, "/bin/sh", "-c", options.ReloadCommand)
	command.Env = append(os.Environ(), "TIDEMARK_OUTPUT_DIR="+options.Directory, fmt.Sprint("TIDEMARK_CURSOR=", cursor))
	command.Stdout, command.Stderr, command.WaitDelay = &output, &output, outputTimeout
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	err := command.Run()
	if err == nil || errors.Is(err, exec.ErrWaitDelay) {
		return nil
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return fmt.Errorf("the reload command has failed: %w: %q", err, strings.TrimSpace(string(output.text)))
}
