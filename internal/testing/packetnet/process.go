package packetnet

import (
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"runtime/debug"
	"sync"
	"syscall"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/dev/netfault"
)

const (
	// pathProcessVariable makes any program that imports this package forward the packets of its parent's network.
	// In the parent, each garbage collection of a load generator would delay every packet.
	pathProcessVariable = "TIDEMARK_PATH_PROCESS"
	// pathProcessMemoryLimit starts the only collections of that process, which makes almost no garbage.
	pathProcessMemoryLimit = 2 << 30
)

func init() {
	if os.Getenv(pathProcessVariable) == "" {
		return
	}
	signal.Ignore(os.Interrupt, syscall.SIGTERM) // The process ends with its standard input.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(pathProcessMemoryLimit)
	server, service := rpc.NewServer(), new(PathService)
	exitOnError(server.Register(service))
	server.ServeConn(pipePair{os.Stdin, os.Stdout})
	var closings errgroup.Group // At the exit, the kernel would take tens of milliseconds for each device in turn.
	for _, forwarder := range service.forwarders {
		closings.Go(forwarder.closeDevices)
	}
	exitOnError(closings.Wait())
	os.Exit(0)
}

func exitOnError(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "the emulated network has failed:", err)
		os.Exit(1)
	}
}

type pipePair struct {
	io.Reader
	io.WriteCloser
}

// pathProcess is the parent's end of the process that runs PathService.
type pathProcess struct {
	command *exec.Cmd
	client  *rpc.Client
}

func startPathProcess() (*pathProcess, error) {
	command := exec.Command("/proc/self/exe")
	command.Env, command.Stderr = append(os.Environ(), pathProcessVariable+"=1"), os.Stderr
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	if err := errors.Join(inputError, outputError); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start the process of the paths: %w", err)
	}
	return &pathProcess{command: command, client: rpc.NewClient(pipePair{output, input})}, nil
}

// stopProcess returns once the kernel has deleted the devices of all paths.
func (p *pathProcess) stopProcess() error { return errors.Join(p.client.Close(), p.command.Wait()) }

// PathService runs the paths. It and its arguments are exported only for net/rpc.
type PathService struct {
	mutex      sync.Mutex
	forwarders []*pathForwarder
}

// PathSettings describes a new path.
type PathSettings struct {
	SourceRegionID, TargetRegionID int
	Delay                          time.Duration
	Seed                           uint64
	Options                        Options
}

// PathUpdate is a change of the path with PathIndex.
type PathUpdate[T any] struct {
	PathIndex int
	Value     T
}

// EncodedStatistics is Statistics in a form that has no unexported fields.
type EncodedStatistics struct {
	Counters      netfault.Counters
	Lateness      *hdrhistogram.Snapshot
	UnreadPackets int64
}

// StartPath adds a path.
func (s *PathService) StartPath(settings PathSettings, pathIndex *int) error {
	forwarder, err := openPathForwarder(settings)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	*pathIndex, s.forwarders = len(s.forwarders), append(s.forwarders, forwarder)
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + 1) // A thread that waits in a system call keeps its processor for a while.
	go func() { exitOnError(forwarder.forwardPackets()) }()
	return nil
}

func (s *PathService) getForwarder(pathIndex int) *pathForwarder {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.forwarders[pathIndex]
}

// SetConditions implements Path.SetConditions.
func (s *PathService) SetConditions(update PathUpdate[netfault.Conditions], _ *bool) error {
	s.getForwarder(update.PathIndex).updateModel(func(model *netfault.Path) { model.Conditions = update.Value })
	return nil
}

// SetRoute implements Path.SetRoute.
func (s *PathService) SetRoute(update PathUpdate[netfault.Route], _ *bool) error {
	s.getForwarder(update.PathIndex).updateModel(func(model *netfault.Path) { model.Route = update.Value })
	return nil
}

// GetDeliveredSize implements Path.GetDeliveredSize.
func (s *PathService) GetDeliveredSize(pathIndex int, size *int64) error {
	forwarder := s.getForwarder(pathIndex)
	forwarder.updateModel(func(model *netfault.Path) { *size = forwarder.reportedSize + model.Counters.DeliveredBytes })
	return nil
}

// TakeStatistics implements Path.TakeStatistics.
func (s *PathService) TakeStatistics(pathIndex int, statistics *EncodedStatistics) (err error) {
	forwarder := s.getForwarder(pathIndex)
	forwarder.updateModel(func(model *netfault.Path) {
		statistics.Counters, statistics.Lateness = model.Counters, forwarder.lateness.Export()
		statistics.UnreadPackets, err = forwarder.capture.takeDropCount()
		forwarder.reportedSize += model.Counters.DeliveredBytes
		forwarder.lateness.Reset()
		model.Counters = netfault.Counters{}
	})
	return err
}
