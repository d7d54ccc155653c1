// Package devcluster runs a multi-region cluster on one machine, with one
// process for each node, and injects faults into it. It serves "tidemark dev",
// the multi-process tests and the benchmarks.
//
// A cluster's directory holds:
//
//	cluster.json   the running nodes (Manifest)
//	layout.json    what a second start must keep (layout)
//	faults.json    the delays and current faults (faults.Plan)
//	config/        each voter's configuration
//	data/          each node's data directory
//	logs/          each node's output
package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/dev/faults"
	"github.com/dosmark/tidemark/internal/dev/topology"
	"github.com/dosmark/tidemark/internal/node"
)

// Options configures Start.
type Options struct {
	// Directory holds all files. A second start on it keeps the nodes and their data.
	Directory string
	// Executable is the path of the tidemark program.
	Executable string
	// Topology defaults to the one that Directory was created with, or else to topology.GetDefault.
	Topology topology.Topology
	// ReplicasPerRegion is the least number of replicas in each region.
	ReplicasPerRegion int
	// ReplicaFlags are appended to each replica's command line.
	ReplicaFlags []string
	// VoterRetention and VoterHistory go into each voter's configuration.
	VoterRetention config.Retention
	VoterHistory   config.History
	// PrepareVoter, if set, runs after a voter of a new cluster is formatted, before it starts.
	PrepareVoter func(NodeSpec) error
	// UsesTLS issues certificates and turns on TLS. NodeSpec.TLS then admits a client.
	UsesTLS bool
	// CreateHost, if set, returns the host of a new node. The network between the hosts
	// then replaces the delays and partitions of the fault layer.
	CreateHost func(NodeSpec) (Host, error)
	// OmitsFaultLayer starts the nodes as in production. Inject then fails for the faults that need the layer.
	OmitsFaultLayer bool
	// Prepare, if set, runs when all nodes serve, before the manifest admits other clients.
	Prepare func(context.Context, *Cluster) error
	// Logger is told about nodes that exit by themselves. It may be nil.
	Logger *slog.Logger
}

// Cluster is a running local cluster. Its methods may be called concurrently.
type Cluster struct {
	options Options
	// resources holds the directory lock and the control server.
	resources []io.Closer
	security  security

	// mutex guards the fields below and the fields of each member. It is held
	// while a process starts or ends, but never during a request to a node.
	mutex   sync.Mutex
	layout  layout
	members []*member
	ports   portAllocator
	plan    faults.Plan
	// controlURL is empty until all nodes serve.
	controlURL  string
	stopped     bool
	exitedNodes []string
	// shutdownErrors holds the results of Process.checkTermination.
	shutdownErrors []error
}

// Start launches the cluster and returns once every node serves. ctx bounds
// only the start. The nodes end with Stop, or at the latest with this process.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if count := options.ReplicasPerRegion; count < 0 || count > maxReplicaCount {
		return nil, fmt.Errorf("replicas per region is %d, expected 0 to %d", count, maxReplicaCount)
	}
	var err error
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	lock, err := node.LockDataDirectory(options.Directory)
	if err != nil {
		return nil, err
	}
	c := &Cluster{options: options, resources: []io.Closer{lock}, ports: newPortAllocator()}
	if err := c.startAllNodes(ctx); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func (c *Cluster) startAllNodes(ctx context.Context) error {
	err := c.updateState(func() error {
		if err := c.removeManifest(); err != nil {
			return err
		}
		return c.prepareLayout(ctx)
	})
	if err != nil {
		return err
	}
	names, err := c.startNodes(c.layout.Topology.Regions)
	if err != nil {
		return err
	}
	if err := c.WaitUntilServing(ctx, names...); err != nil {
		return err
	}
	if c.options.Prepare != nil {
		if err := c.options.Prepare(ctx, c); err != nil {
			return err
		}
	}
	return c.updateState(c.startControlServer)
}

// updateState runs change under the mutex, then rewrites the manifest.
func (c *Cluster) updateState(change func() error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stopped {
		return errors.New("the cluster has stopped")
	}
	err := change()
	if c.controlURL == "" {
		return err
	}
	manifest := Manifest{Nodes: c.listNodes(), ControlURL: c.controlURL}
	return errors.Join(err, writeJSON(c.getPath(manifestFileName), manifest))
}

func (c *Cluster) removeManifest() error {
	if err := os.Remove(c.getPath(manifestFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Stop ends every node and keeps the data. Its error includes each node that has failed to shut down
// after SIGTERM, now or earlier. Later calls do nothing.
func (c *Cluster) Stop() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stopped {
		return nil
	}
	c.stopped = true
	err := c.removeManifest()
	c.endProcesses(c.members, (*Process).terminateAndWait)
	err = errors.Join(err, errors.Join(c.shutdownErrors...))
	for _, member := range c.members {
		err = errors.Join(err, member.releaseAddresses(), member.removeResumeFile())
	}
	for _, resource := range slices.Backward(c.resources) {
		err = errors.Join(err, resource.Close())
	}
	return err
}

// SetReplicaFlags replaces Options.ReplicaFlags for all later starts.
func (c *Cluster) SetReplicaFlags(flags ...string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.options.ReplicaFlags = flags
}

// GetTopology returns the cluster's topology.
func (c *Cluster) GetTopology() topology.Topology {
	return c.layout.Topology
}

// GetNodes returns all nodes, including those that are down: voters first, then
// replicas in the order of their creation.
func (c *Cluster) GetNodes() []NodeSpec {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.listNodes()
}

// GetExitedNodes returns the name of a node for each time that it exited without being told to.
func (c *Cluster) GetExitedNodes() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.exitedNodes)
}

// GetNames returns the name of each node.
func GetNames(nodes []NodeSpec) []string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = node.Name
	}
	return names
}

// AddReplicas starts count empty replicas in region. It returns as soon as they
// are in the manifest; WaitUntilServing waits for their bootstrap.
func (c *Cluster) AddReplicas(region string, count int) ([]NodeSpec, error) {
	if err := c.layout.Topology.CheckRegion(region); err != nil {
		return nil, err
	}
	if count < 1 || count > maxReplicaCount {
		return nil, fmt.Errorf("replica count is %d, expected 1 to %d", count, maxReplicaCount)
	}
	var added []NodeSpec
	err := c.updateState(func() error {
		firstIndex := len(c.members)
		if err := errors.Join(c.addMembers(RoleReplica, region, count), c.saveLayout()); err != nil {
			return err
		}
		for _, member := range c.members[firstIndex:] {
			if err := c.startMember(member); err != nil {
				return err
			}
			added = append(added, member.NodeSpec)
		}
		return nil
	})
	return added, err
}

// RemoveReplicas kills the named replicas, forgets them and deletes their data.
func (c *Cluster) RemoveReplicas(names ...string) error {
	return c.removeReplicas(names, (*Process).KillAndWait)
}

func (c *Cluster) removeReplicas(names []string, endProcess func(*Process)) error {
	var removed []*member
	err := c.updateState(func() (err error) {
		if removed, err = c.findMembers(names); err != nil {
			return err
		}
		if index := slices.IndexFunc(removed, func(m *member) bool { return m.Role != RoleReplica }); index >= 0 {
			return fmt.Errorf("%s is a voter; only replicas can be removed", removed[index].Name)
		}
		c.endProcesses(removed, endProcess)
		c.members = slices.DeleteFunc(c.members, func(m *member) bool { return slices.Contains(removed, m) })
		return c.saveLayout()
	})
	if err != nil {
		return err
	}
	for _, member := range removed {
		err = errors.Join(err, member.releaseAddresses(), os.RemoveAll(member.DataDirectory))
	}
	return err
}

func (c *Cluster) listNodes() []NodeSpec {
	nodes := make([]NodeSpec, len(c.members))
	for index, member := range c.members {
		nodes[index] = member.NodeSpec
	}
	return nodes
}

// findMembers returns the members that match any of the node names or regions.
func (c *Cluster) findMembers(targets []string) ([]*member, error) {
	for _, target := range targets {
		isNodeName := slices.ContainsFunc(c.members, func(m *member) bool { return m.Name == target })
		if !isNodeName && !slices.Contains(c.layout.Topology.Regions, target) {
			return nil, fmt.Errorf("unknown target %q, expected a node name from %s or one of the regions %v",
				target, c.getPath(manifestFileName), c.layout.Topology.Regions)
		}
	}
	return slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool {
		return !slices.Contains(targets, m.Name) && !slices.Contains(targets, m.Region)
	}), nil
}

func (c *Cluster) getPath(elements ...string) string {
	return filepath.Join(c.options.Directory, filepath.Join(elements...))
}
