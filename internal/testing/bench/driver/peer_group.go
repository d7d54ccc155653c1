package driver

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/dosmark/tidemark/internal/testing/bench"
	"github.com/dosmark/tidemark/internal/testing/loopback"
)

// peerStartTimeout bounds each step of starting a peer's cluster.
const peerStartTimeout = time.Minute

var faultSignals = map[bench.Fault]syscall.Signal{bench.Kill: syscall.SIGKILL, bench.Pause: syscall.SIGSTOP, bench.Resume: syscall.SIGCONT}

// peerServer is one process of etcd or NATS.
type peerServer struct {
	bench.Node
	// The server listens for other servers on clusterAddress, and advertises the address of proxy.
	clusterAddress string
	proxy          net.Listener
	ports          []*loopback.Reservation
	command        *exec.Cmd
}

// peerGroup runs the servers of a system that cannot delay its own connections. All traffic between
// them passes through proxies that apply the topology's delays.
type peerGroup struct {
	options    bench.ClusterOptions
	executable string
	// initialNodes is what GetNodes returns.
	initialNodes []bench.Node

	mutex   sync.Mutex
	servers []*peerServer
}

// allocateServer chooses the name, addresses and directory of a new server, and starts its proxy.
func (g *peerGroup) allocateServer(region string, isVoter bool) (*peerServer, error) {
	clientPort, clientError := loopback.ReserveAnyPort()
	clusterPort, clusterError := loopback.ReserveAnyPort()
	proxy, proxyError := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(clientError, clusterError, proxyError); err != nil {
		return nil, err
	}

	g.mutex.Lock()
	defer g.mutex.Unlock()
	role := "replica"
	if isVoter {
		role = "voter"
	}
	name := fmt.Sprintf("%s-%s-%d", region, role, len(g.servers)+1)
	server := &peerServer{
		Node: bench.Node{
			Name: name, Region: region, IsVoter: isVoter, Address: clientPort.Address,
			DataDirectory: filepath.Join(g.options.Directory, name),
		},
		clusterAddress: clusterPort.Address,
		proxy:          proxy,
		ports:          []*loopback.Reservation{clientPort, clusterPort},
	}
	g.servers = append(g.servers, server)
	go g.serveProxy(server)
	return server, nil
}

// allocateVoters allocates one server for each voter of the topology.
func (g *peerGroup) allocateVoters() ([]*peerServer, error) {
	for _, region := range g.options.Topology.Voters {
		if _, err := g.allocateServer(region, true); err != nil {
			return nil, err
		}
	}
	return slices.Clone(g.servers), nil
}

// getPreferredVoter returns the first voter in the preferred writer region.
func (g *peerGroup) getPreferredVoter() *peerServer {
	return g.servers[slices.Index(g.options.Topology.Voters, g.options.Topology.PreferredWriterRegion)]
}

func (g *peerGroup) startServer(server *peerServer, arguments ...string) error {
	log, err := os.Create(server.DataDirectory + ".log")
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(g.executable, arguments...)
	command.Stdout, command.Stderr = log, log

	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err := command.Start(); err != nil {
		return err
	}
	server.command, server.PID = command, command.Process.Pid
	return nil
}

func (g *peerGroup) findServer(name string) *peerServer {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.servers[slices.IndexFunc(g.servers, func(server *peerServer) bool { return server.Name == name })]
}

func (g *peerGroup) GetNodes() []bench.Node { return g.initialNodes }

func (*peerGroup) RemoveReplica(context.Context, bench.Node) error {
	return fmt.Errorf("%w: only Tidemark replicas are removed during a run", errors.ErrUnsupported)
}

func (g *peerGroup) InjectFault(_ context.Context, fault bench.Fault, node bench.Node) error {
	signal, ok := faultSignals[fault]
	if !ok {
		return fmt.Errorf("%w: %s has no fault %s", errors.ErrUnsupported, filepath.Base(g.executable), fault)
	}
	return g.findServer(node.Name).command.Process.Signal(signal)
}

// stopProcess kills the server, if it runs, and deletes its data.
func (s *peerServer) stopProcess() error {
	_ = s.proxy.Close()
	if s.command != nil {
		_ = s.command.Process.Kill()
		_ = s.command.Wait()
	}
	for _, port := range s.ports {
		port.Release()
	}
	return os.RemoveAll(s.DataDirectory)
}

func (g *peerGroup) Close() error {
	var err error
	for _, server := range g.servers {
		err = errors.Join(err, server.stopProcess())
	}
	return err
}
