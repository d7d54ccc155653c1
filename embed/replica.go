// Package embed runs a Tidemark replica inside a service, for reads without a socket.
//
// It is the replica that "tidemark replica" runs: it joins its region's relay
// tree, feeds other replicas, and serves the network APIs at its address. Use
// package client with that address for writes.
package embed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/platform/logqueue"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const startPollInterval = 5 * time.Millisecond

// Options configures a Replica. DataDirectory, Region and Join are required.
// Each field means the same as the flag of "tidemark replica" with that name.
type Options struct {
	DataDirectory string
	Region        string
	// Join holds the addresses of any nodes of the cluster.
	Join []string
	// Cluster, if set, is the name of the only cluster that the replica joins.
	Cluster string
	// Listen is where other nodes connect. It defaults to a free loopback port,
	// which suits only a cluster on one machine.
	Listen          string
	Advertise, Name string
	// HTTPListen, if set, serves metrics, probes and the status page.
	HTTPListen string
	// The TLS files are PEM files; set all or none. The certificate needs the replica role.
	TLSCAFile, TLSCertificateFile, TLSKeyFile string
	// TLSClientCAFile, if set, holds further CAs, which can sign only for clients.
	TLSClientCAFile string
	// Insecure allows a Listen address other than loopback without TLS.
	Insecure bool
	// Logger defaults to slog.Default. It is called from a separate goroutine; if it blocks, records are dropped.
	Logger *slog.Logger
}

// Replica is a running replica. It is safe for concurrent use.
type Replica struct {
	service *service.Service
	cancel  context.CancelFunc
	// stopped is closed after err is set.
	stopped chan struct{}
	err     error
}

// Start returns once the replica serves reads. It then still copies values in
// the background, and a read of one that it lacks waits for a peer. ctx bounds
// only the start. If the data is from before a restore of the cluster, Start waits
// until "tidemark fleet rejoin" lets it discard that data.
func Start(ctx context.Context, options Options) (*Replica, error) {
	settings := &config.Replica{
		Region: options.Region, Join: options.Join, Cluster: options.Cluster, Advertise: options.Advertise,
		Common: config.Common{
			Name: options.Name, DataDirectory: options.DataDirectory, Listen: options.Listen, HTTPListen: options.HTTPListen, Insecure: options.Insecure,
			TLS: config.TLS{CAFile: options.TLSCAFile, CertificateFile: options.TLSCertificateFile, KeyFile: options.TLSKeyFile, ClientCAFile: options.TLSClientCAFile},
		},
	}
	logs := logqueue.New(cmp.Or(options.Logger, slog.Default()).Handler())
	var successor *peerpb.NodeStatus
	for {
		replica, err := startReplica(ctx, settings, logs, successor)
		rejoining, isRejoining := errors.AsType[*node.RejoiningError](err)
		if !isRejoining {
			return replica, err
		}
		successor = rejoining.Successor
	}
}

func startReplica(ctx context.Context, settings *config.Replica, logs *logqueue.Queue, successor *peerpb.NodeStatus) (*Replica, error) {
	opened, err := node.OpenReplica(settings, node.Environment{Logger: logs.NewLogger(), Successor: successor})
	if err != nil {
		logs.Flush()
		return nil, err
	}
	running, cancel := context.WithCancel(context.Background())
	replica := &Replica{service: opened.GetService(), cancel: cancel, stopped: make(chan struct{})}
	go func() {
		defer close(replica.stopped)
		defer logs.Flush()
		replica.err = opened.Run(running)
	}()
	for {
		notServing := replica.service.CheckServing()
		if notServing == nil {
			// The program must learn that its cluster was replaced, since it holds cursors of the old one.
			replica.service.CallAfterStop(cancel)
			return replica, nil
		}
		select {
		case <-replica.stopped:
			return nil, replica.Close()
		case <-ctx.Done():
			return nil, errors.Join(fmt.Errorf("%w: %w", context.Cause(ctx), notServing), replica.Close())
		case <-time.After(startPollInterval):
		}
	}
}

// GetAddress returns the address at which the replica serves the native and etcd APIs.
func (r *Replica) GetAddress() string { return r.service.GetStatus().Address }

// IsComplete reports whether the replica holds every value, so that no read needs a peer.
func (r *Replica) IsComplete() bool { return r.service.GetStatus().IsComplete }

// GetStopChannel returns a channel that is closed when the replica has stopped.
// It stops by itself if its data contradicts the cluster's, and after "tidemark fleet rejoin"; Close then says why.
func (r *Replica) GetStopChannel() <-chan struct{} { return r.stopped }

// Close moves the replica's children to other nodes, stops it and keeps its data.
// Reads fail from then on. Later calls return the same result.
func (r *Replica) Close() error {
	r.cancel()
	<-r.stopped
	return r.err
}
