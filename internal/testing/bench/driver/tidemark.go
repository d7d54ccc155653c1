// Package driver adapts Tidemark, etcd and NATS JetStream to the interfaces of package bench.
package driver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"

	"github.com/dosmark/tidemark/internal/testing/bench"
	"github.com/dosmark/tidemark/internal/testing/devcluster"
)

// TidemarkOptions says which Tidemark cluster a system uses.
type TidemarkOptions struct {
	// Executable is the tidemark program that runs a local cluster.
	Executable string
	// ManifestPath, if set, is a cluster.json file that lists running nodes to use instead.
	ManifestPath string
	// UsesEtcdAPI sends requests through the etcd v3 API instead of the Go client.
	UsesEtcdAPI bool
	// UsesTLS turns on mutual TLS in a local cluster, for nodes and the Go client.
	UsesTLS bool
}

// NewTidemark returns the Tidemark system with name.
func NewTidemark(name string, options TidemarkOptions) bench.System {
	return bench.System{Name: name, Start: func(ctx context.Context, clusterOptions bench.ClusterOptions) (bench.Cluster, error) {
		if options.ManifestPath != "" {
			return attachTidemark(options)
		}
		return startTidemark(ctx, options, clusterOptions)
	}}
}

// attachedTidemark is a cluster whose processes this program does not control.
type attachedTidemark struct {
	nodes       []devcluster.Node
	usesEtcdAPI bool
	// joiners are the nodes with roleJoiner that AddReplica has not returned yet.
	joiners []devcluster.Node
}

var errAttached = fmt.Errorf("%w: this needs a cluster that the benchmark starts", errors.ErrUnsupported)

func attachTidemark(options TidemarkOptions) (bench.Cluster, error) {
	nodes, err := readManifest(options.ManifestPath)
	if err != nil {
		return nil, err
	}
	attached := &attachedTidemark{usesEtcdAPI: options.UsesEtcdAPI}
	for _, node := range nodes {
		if node.Role == roleJoiner {
			attached.joiners = append(attached.joiners, node)
		} else {
			attached.nodes = append(attached.nodes, node)
		}
	}
	return attached, nil
}

func convertNode(node devcluster.Node) bench.Node {
	return bench.Node{
		Name: node.Name, Region: node.Region, Address: node.Address, IsVoter: node.Role == devcluster.RoleVoter,
		PID: node.PID, DataDirectory: node.DataDirectory, HTTPAddress: node.HTTPAddress,
	}
}

func (a *attachedTidemark) GetNodes() []bench.Node {
	nodes := make([]bench.Node, len(a.nodes))
	for index, node := range a.nodes {
		nodes[index] = convertNode(node)
	}
	return nodes
}

func (a *attachedTidemark) GetWriter(ctx context.Context) (bench.Node, error) {
	status, err := a.nodes[0].GetStatus(ctx)
	if err != nil {
		return bench.Node{}, err
	}
	index := slices.IndexFunc(a.nodes, func(node devcluster.Node) bool { return node.Name == status.Writer })
	if index < 0 {
		return bench.Node{}, fmt.Errorf("%s reports the writer %q, which is not a listed node", a.nodes[0].Name, status.Writer)
	}
	return convertNode(a.nodes[index]), nil
}

func (a *attachedTidemark) Connect(node bench.Node) (bench.Client, error) {
	native, err := connectTidemark(node.Address, a.nodes[0].TLS)
	if err != nil || !a.usesEtcdAPI {
		return native, err
	}
	etcd, err := connectEtcd(node.Address, 0)
	if err != nil {
		return nil, errors.Join(err, native.Close())
	}
	return tidemarkEtcdClient{etcdClient: etcd, native: native}, nil
}

// AddReplica returns the next joiner of region. Its join is timed from this call, whenever it starts.
func (a *attachedTidemark) AddReplica(_ context.Context, region string) (bench.Node, error) {
	index := slices.IndexFunc(a.joiners, func(node devcluster.Node) bool { return node.Region == region })
	if index < 0 {
		return bench.Node{}, fmt.Errorf("%w: the manifest has no unused node with role %q in %s", errors.ErrUnsupported, roleJoiner, region)
	}
	joiner := a.joiners[index]
	a.joiners = slices.Delete(a.joiners, index, index+1)
	return convertNode(joiner), nil
}

func (*attachedTidemark) RemoveReplica(context.Context, bench.Node) error { return errAttached }

// InjectFault accepts only the end of a joiner, which it leaves to whatever started that node.
func (a *attachedTidemark) InjectFault(_ context.Context, fault bench.Fault, node bench.Node) error {
	if fault == bench.Kill && !slices.Contains(a.GetNodes(), node) {
		return nil
	}
	return errAttached
}

func (*attachedTidemark) Close() error { return nil }

// localTidemark adds process control to attachedTidemark.
type localTidemark struct {
	attachedTidemark
	cluster    *devcluster.Cluster
	preload    *preloader
	executable string
}

func startTidemark(ctx context.Context, options TidemarkOptions, clusterOptions bench.ClusterOptions) (bench.Cluster, error) {
	devOptions := devcluster.Options{
		Directory: clusterOptions.Directory, Executable: options.Executable, Topology: clusterOptions.Topology, Logger: slog.Default(),
		UsesTLS: options.UsesTLS,
	}
	if clusterOptions.HasReplicas {
		devOptions.ReplicasPerRegion = 1
	}
	preload, err := applyFleetOptions(&devOptions, clusterOptions)
	if err != nil {
		return nil, err
	}
	cluster, err := devcluster.Start(ctx, devOptions)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(preload.directory))
	}
	return &localTidemark{attachedTidemark{nodes: cluster.GetNodes(), usesEtcdAPI: options.UsesEtcdAPI}, cluster, preload, options.Executable}, nil
}

func (l *localTidemark) AddReplica(_ context.Context, region string) (bench.Node, error) {
	nodes, err := l.cluster.AddReplicas(region, 1)
	if err != nil {
		return bench.Node{}, err
	}
	return convertNode(nodes[0]), nil
}

func (l *localTidemark) RemoveReplica(_ context.Context, node bench.Node) error {
	return l.cluster.RemoveReplicas(node.Name)
}

func (l *localTidemark) InjectFault(ctx context.Context, fault bench.Fault, node bench.Node) error {
	request := devcluster.Fault{Action: devcluster.Action(fault)}
	if fault != bench.Heal { // It applies to every node.
		request.Targets = []string{node.Name}
	}
	_, err := l.cluster.Inject(ctx, request)
	return err
}

func (l *localTidemark) Close() error {
	return errors.Join(l.cluster.Stop(), os.RemoveAll(l.preload.directory))
}
