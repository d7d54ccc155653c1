package devcluster

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"github.com/dosmark/tidemark/internal/node"
)

const (
	// terminationTimeout is how long a node has to exit after SIGTERM. It exceeds the node's own limit of 20 s.
	terminationTimeout = 30 * time.Second
	// errorExitStatus is that of a node that reports an error. A panic and the race detector have others.
	errorExitStatus = 1
)

// Process is one run of a server.
type Process struct {
	command *exec.Cmd
	// exited is closed once the process has been reaped.
	exited chan struct{}
	// isTerminated is true once the process has got SIGTERM.
	isTerminated bool
	// The output of this run begins at logOffset in the file at logPath.
	logPath   string
	logOffset int64
}

// StartProcess starts command on host, or on this machine if host is nil, and appends its output to logPath.
func StartProcess(command *exec.Cmd, logPath string, host Host) (*Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	logInfo, err := logFile.Stat()
	if err != nil {
		return nil, err
	}
	command.Stdout, command.Stderr = logFile, logFile
	// The terminal's Ctrl-C does not reach the node, and the kernel kills the node if this process dies.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	p := &Process{command: command, exited: make(chan struct{}), logPath: logPath, logOffset: logInfo.Size()}
	started := make(chan error)
	go func() {
		// Linux sends the parent-death signal when the parent thread exits, so
		// this goroutine keeps its thread for as long as the child runs.
		runtime.LockOSThread()
		defer close(p.exited)
		var err error
		if host != nil {
			err = host.EnterNamespace()
		}
		if err == nil {
			err = command.Start()
		}
		if started <- err; err == nil {
			_ = command.Wait() // The outcome is in command.ProcessState.
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

func (p *Process) sendSignal(signal syscall.Signal) {
	_ = p.command.Process.Signal(signal) // It fails only if the process has exited.
}

// terminateAndWait ends the process, even a paused one, and waits for its exit.
func (p *Process) terminateAndWait() {
	p.isTerminated = true
	p.sendSignal(syscall.SIGTERM)
	p.sendSignal(syscall.SIGCONT)
	select {
	case <-p.exited:
	case <-time.After(terminationTimeout):
		p.KillAndWait()
	}
}

// checkTermination returns an error if the process, which has exited, got SIGTERM and then crashed, needed SIGKILL or,
// unless mayReportError is true, reported an error. SIGTERM itself ends a process that has not installed its handler yet.
// The error may be node.ErrShutdownTimeout only if isDiskSlow is true.
func (p *Process) checkTermination(mayReportError, isDiskSlow bool) error {
	state := p.command.ProcessState
	if !p.isTerminated || state.Success() || state.Sys().(syscall.WaitStatus).Signal() == syscall.SIGTERM {
		return nil
	}
	if !mayReportError || state.ExitCode() != errorExitStatus {
		return fmt.Errorf("SIGTERM was followed by %v", state)
	}
	output, err := os.ReadFile(p.logPath)
	if !isDiskSlow && int64(bytes.LastIndex(output, []byte(node.ErrShutdownTimeout.Error()))) >= p.logOffset {
		return fmt.Errorf("SIGTERM was followed by %v without a slow disk: %w", state, node.ErrShutdownTimeout)
	}
	return err
}

// KillAndWait sends SIGKILL, and waits for the exit.
func (p *Process) KillAndWait() {
	p.sendSignal(syscall.SIGKILL)
	<-p.exited
}
