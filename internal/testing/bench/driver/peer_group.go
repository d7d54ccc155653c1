package driver

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/bench"
)

const (
	// peerStartTimeout bounds each step of starting a peer's cluster.
	peerStartTimeout        = time.Minute
	peerCertificateLifetime = 24 * time.Hour
	peerClientPort          = 2379
	peerClusterPort         = 2380
)

// peerServer is one process of etcd or NATS.
type peerServer struct {
	bench.Endpoint
	// clusterAddress is where the server listens for other servers.
	clusterAddress string
	certificate    config.TLS
	machine        *machine
	process        *devcluster.Process
}

// peerGroup runs the servers of etcd or NATS, each on a machine of its own.
type peerGroup struct {
	options    bench.ClusterOptions
	executable string
	// initialNodes is what GetNodes returns.
	initialNodes []bench.Endpoint
	// authority is nil without TLS.
	authority   *auth.Authority
	credentials bench.Credentials

	mutex   sync.Mutex
	servers []*peerServer
}

// issueCertificate returns no files without TLS.
func (g *peerGroup) issueCertificate(identity auth.Identity, hosts ...string) (_ config.TLS, err error) {
	if g.options.IsPlaintext {
		return config.TLS{}, nil
	}
	if g.authority == nil {
		if g.authority, err = auth.OpenAuthority(filepath.Join(g.options.Directory, "tls")); err != nil {
			return config.TLS{}, err
		}
	}
	return g.authority.IssueCertificate(identity, hosts, peerCertificateLifetime)
}

// allocateServer creates the machine and the certificate of a new server.
func (g *peerGroup) allocateServer(region string, isVoter bool) (_ *peerServer, err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	role := auth.RoleReplica
	if isVoter {
		role = auth.RoleVoter
	}
	name := fmt.Sprintf("%s-%s-%d", region, role, len(g.servers)+1)
	server := &peerServer{Endpoint: bench.Endpoint{
		Name: name, Region: region, IsVoter: isVoter, DataDirectory: filepath.Join(g.options.Directory, name), Credentials: g.credentials,
	}}
	if server.machine, err = createMachine(g.options, region, server.DataDirectory); err != nil {
		return nil, err
	}
	g.servers = append(g.servers, server)
	address := server.machine.GetAddress()
	server.Address, server.clusterAddress = netip.AddrPortFrom(address, peerClientPort).String(), netip.AddrPortFrom(address, peerClusterPort).String()
	server.certificate, err = g.issueCertificate(auth.Identity{Name: name, Role: role}, address.String())
	return server, err
}

// allocateVoters issues the clients' certificate, and allocates one server for each voter of the topology.
func (g *peerGroup) allocateVoters() ([]*peerServer, error) {
	files, err := g.issueCertificate(auth.Identity{Name: "bench", Role: auth.RoleAdministrator})
	if err != nil {
		return nil, err
	}
	if g.credentials, err = bench.LoadCredentials(files); err != nil {
		return nil, err
	}
	for _, region := range g.options.Topology.Voters {
		if _, err := g.allocateServer(region, true); err != nil {
			return nil, err
		}
	}
	return slices.Clone(g.servers), nil
}

// getPreferredVoter returns the first voter in the preferred writer region.
func (g *peerGroup) getPreferredVoter() *peerServer {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.servers[slices.Index(g.options.Topology.Voters, g.options.Topology.PreferredWriterRegion)]
}

func (g *peerGroup) startServer(server *peerServer, arguments ...string) (err error) {
	logDirectory := filepath.Join(g.options.Directory, bench.LogDirectoryName)
	if err := os.MkdirAll(logDirectory, 0o755); err != nil {
		return err
	}
	command := exec.Command(g.executable, arguments...)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if server.process, err = devcluster.StartProcess(command, filepath.Join(logDirectory, server.Name+".log"), server.machine); err != nil {
		return err
	}
	server.PID = command.Process.Pid
	return nil
}

func (g *peerGroup) findServer(name string) *peerServer {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.servers[slices.IndexFunc(g.servers, func(server *peerServer) bool { return server.Name == name })]
}

func (g *peerGroup) GetNodes() []bench.Endpoint { return g.initialNodes }

func (g *peerGroup) RemoveReplica(_ context.Context, node bench.Endpoint) error {
	server := g.findServer(node.Name)
	g.mutex.Lock()
	g.servers = slices.DeleteFunc(g.servers, func(other *peerServer) bool { return other == server })
	g.mutex.Unlock()
	return server.stopProcess()
}

func (g *peerGroup) InjectFault(ctx context.Context, fault bench.Fault, node bench.Endpoint) (bench.Recovery, error) {
	return g.findServer(node.Name).machine.injectFault(ctx, fault, node.PID)
}

// stopProcess kills the server, if it runs, and deletes its machine and data.
func (s *peerServer) stopProcess() error {
	if s.process != nil {
		s.process.KillAndWait()
	}
	return errors.Join(s.machine.Close(), os.RemoveAll(s.DataDirectory))
}

func (g *peerGroup) Close() error {
	var err error
	for _, server := range g.servers {
		err = errors.Join(err, server.stopProcess())
	}
	return err
}
