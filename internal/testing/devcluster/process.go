package devcluster

import (
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"
)

// terminationTimeout is how long a node has to exit after SIGTERM.
const terminationTimeout = 5 * time.Second

// Process is one run of a server.
type Process struct {
	command *exec.Cmd
	// exited is closed once the process has been reaped.
	exited chan struct{}
}

// StartProcess starts command on host, or on this machine if host is nil, and appends its output to logPath.
func StartProcess(command *exec.Cmd, logPath string, host Host) (*Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	// The terminal's Ctrl-C does not reach the node, and the kernel kills the node if this process dies.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	p := &Process{command: command, exited: make(chan struct{})}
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
	p.sendSignal(syscall.SIGTERM)
	p.sendSignal(syscall.SIGCONT)
	select {
	case <-p.exited:
	case <-time.After(terminationTimeout):
		p.KillAndWait()
	}
}

// KillAndWait sends SIGKILL, and waits for the exit.
func (p *Process) KillAndWait() {
	p.sendSignal(syscall.SIGKILL)
	<-p.exited
}
