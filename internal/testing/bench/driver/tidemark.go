// Package driver adapts Tidemark, etcd and NATS JetStream to the interfaces of package bench.
package driver

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"

	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/testing/bench"
)

// TidemarkOptions says which Tidemark cluster a system uses.
type TidemarkOptions struct {
	// Executable is the tidemark program that runs a local cluster.
	Executable string
	// Manifest, if it has a path, lists running nodes to use instead.
	Manifest Manifest
	// UsesEtcdAPI sends requests through the etcd v3 API instead of the Go client.
	UsesEtcdAPI bool
}

// NewTidemark returns the Tidemark system with name.
func NewTidemark(name string, options TidemarkOptions) bench.System {
	return bench.System{Name: name, Start: func(ctx context.Context, clusterOptions bench.ClusterOptions) (bench.Cluster, error) {
		if options.Manifest.Path != "" && clusterOptions.HasSchema {
			return nil, errAttached
		}
		if options.Manifest.Path != "" {
			return attachTidemark(options, clusterOptions.Topology.Regions)
		}
		return startTidemark(ctx, options, clusterOptions)
	}}
}

// attachedTidemark is a cluster whose processes this program does not control.
type attachedTidemark struct {
	nodes       []devcluster.NodeSpec
	credentials bench.Credentials
	usesEtcdAPI bool
	// regionTLS holds the identity of each region's clients. A region without one uses credentials.
	regionTLS map[string]*tls.Config

	joinersMutex sync.Mutex
	// joiners are the nodes with roleJoiner that AddReplica has not returned yet.
	joiners []devcluster.NodeSpec
}

var errAttached = fmt.Errorf("%w: this needs a cluster that the benchmark starts", errors.ErrUnsupported)

func attachTidemark(options TidemarkOptions, regions []string) (bench.Cluster, error) {
	nodes, err := options.Manifest.readNodes()
	if err != nil {
		return nil, err
	}
	attached := &attachedTidemark{credentials: options.Manifest.Credentials, usesEtcdAPI: options.UsesEtcdAPI}
	for _, node := range nodes {
		if node.Role == roleJoiner {
			attached.joiners = append(attached.joiners, node)
		} else {
			attached.nodes = append(attached.nodes, node)
		}
	}
	if options.Manifest.RegionCertificateDirectory != "" {
		attached.regionTLS, err = loadRegionCertificates(options.Manifest.RegionCertificateDirectory, attached.credentials.AdministratorFiles.CAFile, regions)
	}
	return attached, err
}

func convertNode(node devcluster.NodeSpec, credentials bench.Credentials) bench.Endpoint {
	return bench.Endpoint{
		Name: node.Name, Region: node.Region, Address: node.Address, IsVoter: node.Role == devcluster.RoleVoter,
		PID: node.PID, DataDirectory: node.DataDirectory, HTTPAddress: node.HTTPAddress, Credentials: credentials,
	}
}

func (a *attachedTidemark) GetNodes() []bench.Endpoint {
	nodes := make([]bench.Endpoint, len(a.nodes))
	for index, node := range a.nodes {
		nodes[index] = convertNode(node, a.credentials)
	}
	return nodes
}

func (a *attachedTidemark) GetWriter(ctx context.Context) (bench.Endpoint, error) {
	status, err := a.nodes[0].GetStatus(ctx)
	if err != nil {
		return bench.Endpoint{}, err
	}
	index := slices.IndexFunc(a.nodes, func(node devcluster.NodeSpec) bool { return node.Name == status.Writer })
	if index < 0 {
		return bench.Endpoint{}, fmt.Errorf("%s reports the writer %q, which is not a listed node", a.nodes[0].Name, status.Writer)
	}
	return convertNode(a.nodes[index], a.credentials), nil
}

func (a *attachedTidemark) Connect(node bench.Endpoint) (bench.Client, error) {
	node.TLS = cmp.Or(a.regionTLS[node.Region], node.TLS)
	native, err := connectTidemark(node.Address, node.TLS)
	if err != nil || !a.usesEtcdAPI {
		return native, err
	}
	etcd, err := connectEtcd(node)
	if err != nil {
		return nil, errors.Join(err, native.Close())
	}
	return tidemarkEtcdClient{etcdClient: etcd, native: native}, nil
}

// AddReplica returns the next joiner of region. Its join is timed from this call, whenever it starts.
func (a *attachedTidemark) AddReplica(_ context.Context, region string) (bench.Endpoint, error) {
	a.joinersMutex.Lock()
	defer a.joinersMutex.Unlock()
	index := slices.IndexFunc(a.joiners, func(node devcluster.NodeSpec) bool { return node.Region == region })
	if index < 0 {
		return bench.Endpoint{}, fmt.Errorf("%w: the manifest has no unused node with role %q in %s", errors.ErrUnsupported, roleJoiner, region)
	}
	joiner := a.joiners[index]
	a.joiners = slices.Delete(a.joiners, index, index+1)
	return convertNode(joiner, a.credentials), nil
}

// RemoveReplica accepts only a joiner, whose end it leaves to whatever started that node.
func (a *attachedTidemark) RemoveReplica(_ context.Context, node bench.Endpoint) error {
	if slices.Contains(a.GetNodes(), node) {
		return errAttached
	}
	return nil
}

func (*attachedTidemark) InjectFault(context.Context, bench.Fault, bench.Endpoint) (bench.Recovery, error) {
	return nil, errAttached
}

func (*attachedTidemark) Close() error { return nil }

// localTidemark adds process control to attachedTidemark.
type localTidemark struct {
	attachedTidemark
	cluster    *devcluster.Cluster
	preload    *preloader
	executable string
	// machines maps each node's name to its *machine.
	machines sync.Map
}

func startTidemark(ctx context.Context, options TidemarkOptions, clusterOptions bench.ClusterOptions) (_ bench.Cluster, err error) {
	local := &localTidemark{executable: options.Executable}
	devOptions := devcluster.Options{
		Directory: clusterOptions.Directory, Executable: options.Executable, Topology: clusterOptions.Topology, Logger: slog.Default(),
		UsesTLS: !clusterOptions.IsPlaintext, OmitsFaultLayer: !clusterOptions.HasFaultLayer,
		CreateHost: func(node devcluster.NodeSpec) (devcluster.Host, error) {
			machine, err := createMachine(clusterOptions, node.Region, node.DataDirectory)
			local.machines.Store(node.Name, machine)
			return machine, err
		},
	}
	if clusterOptions.HasReplicas {
		devOptions.ReplicasPerRegion = 1
	}
	if local.preload, err = applyFleetOptions(&devOptions, clusterOptions); err != nil {
		return nil, err
	}
	if local.cluster, err = devcluster.Start(ctx, devOptions); err != nil {
		return nil, errors.Join(err, os.RemoveAll(local.preload.directory))
	}
	local.nodes, local.usesEtcdAPI = local.cluster.GetNodes(), options.UsesEtcdAPI
	local.credentials.TLS = local.nodes[0].TLS
	local.credentials.AdministratorFiles, local.credentials.ReplicaFiles = local.cluster.GetCertificateFiles()
	if devOptions.UsesTLS {
		local.regionTLS, err = issueRegionCertificates(local.credentials.AdministratorFiles.CAFile, clusterOptions.Topology.Regions)
	}
	if err == nil && clusterOptions.HasSchema {
		err = local.setPolicySchema(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, local.Close())
	}
	return local, nil
}

func (l *localTidemark) AddReplica(_ context.Context, region string) (bench.Endpoint, error) {
	nodes, err := l.cluster.AddReplicas(region, 1)
	if err != nil {
		return bench.Endpoint{}, err
	}
	return convertNode(nodes[0], l.credentials), nil
}

func (l *localTidemark) RemoveReplica(_ context.Context, node bench.Endpoint) error {
	return l.cluster.RemoveReplicas(node.Name)
}

func (l *localTidemark) InjectFault(ctx context.Context, fault bench.Fault, node bench.Endpoint) (bench.Recovery, error) {
	switch fault {
	case bench.Kill, bench.Stop, bench.FailSync:
		return bench.SkipRecovery, l.applyAction(ctx, devcluster.Action(fault), node.Name)
	case bench.SkewClock:
		_, err := l.cluster.Inject(ctx, devcluster.Fault{Action: devcluster.ActionSkewClock, Targets: []string{node.Name}, Skew: bench.ClockSkew})
		return bench.SkipRecovery, err
	case bench.SlowDisk:
		return func() error { return l.applyAction(ctx, devcluster.ActionHeal) }, l.applyAction(ctx, devcluster.ActionSlowDisk, node.Name)
	}
	target, _ := l.machines.Load(node.Name)
	return target.(*machine).injectFault(ctx, fault, node.PID)
}

func (l *localTidemark) applyAction(ctx context.Context, action devcluster.Action, targets ...string) error {
	_, err := l.cluster.Inject(ctx, devcluster.Fault{Action: action, Targets: targets})
	return err
}

// Close kills the nodes, whose handovers would take seconds.
func (l *localTidemark) Close() error {
	killError := l.applyAction(context.Background(), devcluster.ActionKill, l.cluster.GetTopology().Regions...)
	return errors.Join(killError, l.cluster.Stop(), os.RemoveAll(l.preload.directory))
}
