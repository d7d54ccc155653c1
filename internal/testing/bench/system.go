// Package bench measures a replicated store under open-loop load and checks every answer.
// A scenario drives any System; package driver implements Tidemark, etcd and NATS JetStream.
package bench

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/dosmark/tidemark/internal/dev/topology"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
	"github.com/dosmark/tidemark/internal/testing/packetnet"
)

// RequestTimeout is the time after which a Client completes a request with an error.
const RequestTimeout = 20 * time.Second

// ErrRefused is wrapped by the error of a write that the store will never apply.
// Every other write error means that the outcome is unknown.
var ErrRefused = errors.New("write refused")

// System is a store under test.
type System struct {
	Name string
	// Start returns an empty cluster that accepts writes, with its writer in the preferred region.
	Start func(context.Context, ClusterOptions) (Cluster, error)
	// IsPeer is set for a system other than Tidemark.
	IsPeer bool
	// SkipsOverwrittenVersions is set if a replica may never receive a version that a later write
	// replaced. It disables the check that a watch delivers every write.
	SkipsOverwrittenVersions bool
	// MayReadBehindWatch is set if a read that follows an event may show an older state. etcd
	// notifies its watchers just before it advances the revision that reads use.
	MayReadBehindWatch bool
	// CannotWatchJoiners is set if a node from AddReplica refuses watches, as an etcd learner does.
	// The main job then runs without joins, which favours the system.
	CannotWatchJoiners bool
}

// ClusterOptions describes the cluster that a scenario needs.
type ClusterOptions struct {
	// Directory is empty, and is deleted after Cluster.Close.
	Directory string
	Topology  topology.Topology
	// Network connects the nodes. It is nil for nodes that are already running.
	Network     *packetnet.Network
	IsPlaintext bool
	// HasFaultLayer is set if the scenario injects FailSync or SlowDisk.
	HasFaultLayer bool
	// HasReplicas requests a node other than the writer in every region. Otherwise only voters run.
	HasReplicas bool
	FleetOptions
	// Preload, if not nil, yields in key order the records that the voters start with.
	Preload iter.Seq[workload.Record]
}

// FleetOptions are the options that only Tidemark has.
type FleetOptions struct {
	// Retention, if not 0, is the age at which every node trims its history.
	Retention time.Duration `json:",omitempty"`
	// CopyRateLimit, if not 0, limits a joiner's copy of values, in bytes per second.
	CopyRateLimit int64 `json:",omitempty"`
	// PreloadDirectory, if set, holds the preloaded stores of the voters, apart from all other files.
	PreloadDirectory string `json:",omitempty"`
	// HasSchema makes every node validate every value against workload.PolicySchema.
	HasSchema bool `json:",omitempty"`
	// DiskSize, if not 0, is the size in bytes of each node's tmpfs. Nodes fit their garbage and their archives to it.
	DiskSize uint64 `json:",omitempty"`
	// HistorySize, if not 0, bounds each voter's archive, in bytes.
	HistorySize int64 `json:",omitempty"`
}

// Endpoint is one server process.
type Endpoint struct {
	Name, Region, Address string
	IsVoter               bool
	// PID and DataDirectory are set for a node on this machine.
	PID           int
	DataDirectory string
	// HTTPAddress is set for a Tidemark node.
	HTTPAddress string
	Credentials
}

// Fault is a failure of one node.
type Fault string

// The faults that scenarios inject. Stop sends SIGTERM and waits for the exit, and faultSummaries describes the others.
const (
	Kill          Fault = "kill"
	Stop          Fault = "stop"
	Pause         Fault = "pause"
	FailSync      Fault = "fail-sync"
	SlowDisk      Fault = "slow-disk"
	FillDisk      Fault = "fill-disk"
	BlockOutbound Fault = "block-outbound"
	BlockInbound  Fault = "block-inbound"
	ThrottleCPU   Fault = "throttle-cpu"
)

// Recovery ends a fault.
type Recovery func() error

// SkipRecovery is the Recovery of a fault that needs none, or that lasts until the run ends.
func SkipRecovery() error { return nil }

// Cluster controls the nodes of a running System. A method returns an error that wraps
// errors.ErrUnsupported if the system lacks the feature.
type Cluster interface {
	// GetNodes returns the nodes that the cluster started with.
	GetNodes() []Endpoint
	// GetWriter returns the node that orders writes.
	GetWriter(context.Context) (Endpoint, error)
	// Connect returns a client that sends every request to node, which may still be starting.
	Connect(node Endpoint) (Client, error)
	// AddReplica starts an empty replica in region, and returns without waiting for it to serve.
	AddReplica(ctx context.Context, region string) (Endpoint, error)
	// RemoveReplica kills a replica and deletes its data.
	RemoveReplica(context.Context, Endpoint) error
	// InjectFault returns once the fault is in place.
	InjectFault(context.Context, Fault, Endpoint) (Recovery, error)
	Close() error
}

// Put is a write of one key.
type Put struct {
	Key, Value []byte
	// ExpectedVersion, if not 0, makes the write conditional on the key's version.
	ExpectedVersion uint64
}

// Status is the progress of one node.
type Status struct {
	// Cursor is the highest version that the node serves.
	Cursor uint64
	// Epoch increases with every election. It is 0 if the system reports none.
	Epoch uint64
	// IsComplete is set once the node stores every value up to Cursor.
	IsComplete bool
}

// ValueCopier is a Client whose Put keeps no reference to the value after it returns.
type ValueCopier interface{ CopiesValues() }

// Client sends requests to one node, and is safe for concurrent use. Put and Get return without
// waiting, and call done exactly once, within RequestTimeout. Callbacks must not block or retain
// a record.
type Client interface {
	// Import writes records as fast as the system allows, and sets their versions.
	Import(ctx context.Context, records []workload.Record) error
	Put(put Put, done func(version uint64, err error))
	// Get reads the node's local state. cursor is 0 if the system reports none.
	Get(key []byte, done func(record workload.Record, cursor uint64, err error))
	// Watch delivers the writes under prefix after afterVersion in order, until ctx ends or the stream fails.
	Watch(ctx context.Context, prefix string, afterVersion uint64, deliver func(workload.Record)) error
	GetStatus(context.Context) (Status, error)
	Close() error
}
