package devcluster

import (
	"os/exec"
	"runtime"
	"syscall"
	"time"
)

// terminationTimeout is how long a node has to exit after SIGTERM.
const terminationTimeout = 5 * time.Second

// process is one run of a node.
type process struct {
	command *exec.Cmd
	// exited is closed once the process has been reaped.
	exited chan struct{}
}

func startProcess(command *exec.Cmd) (*process, error) {
	// The terminal's Ctrl-C does not reach the node, and the kernel kills the node if this process dies.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	p := &process{command: command, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// Linux sends the parent-death signal when the parent thread exits, so
		// this goroutine keeps its thread for as long as the child runs.
		runtime.LockOSThread()
		defer close(p.exited)
		err := command.Start()
		if started <- err; err == nil {
			_ = command.Wait() // The outcome is in command.ProcessState.
		}
	}()
	return p, <-started
}

func (p *process) sendSignal(signal syscall.Signal) {
	_ = p.command.Process.Signal(signal) // It fails only if the process has exited.
}

// terminateAndWait ends the process, even a paused one, and waits for its exit.
func (p *process) terminateAndWait() {
	p.sendSignal(syscall.SIGTERM)
	p.sendSignal(syscall.SIGCONT)
	select {
	case <-p.exited:
	case <-time.After(terminationTimeout):
		p.killAndWait()
	}
}

func (p *process) killAndWait() {
	p.sendSignal(syscall.SIGKILL)
	<-p.exited
}
