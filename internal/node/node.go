// Package node assembles a voter or a replica from its parts, and starts and
// stops them in the right order. It holds no protocol logic.
package node

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/signing"
	"github.com/dosmark/tidemark/internal/node/diagnosis"
	"github.com/dosmark/tidemark/internal/node/monitoring"
	"github.com/dosmark/tidemark/internal/node/tracing"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/version"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/replica"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/history"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/archive"
	"github.com/dosmark/tidemark/internal/store/ttlclock"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/datagram"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// StoreDirectoryName is the subdirectory of a data directory that holds the store.
const StoreDirectoryName = "store"

var errShutdown = errors.New("shutdown was requested")

// Node is an open voter or replica.
type Node struct {
	maxConnectionAge time.Duration
	// minFreeBytes is that setting of a voter's history, or 0.
	minFreeBytes int64
	settings     config.Common
	identity     service.NodeInfo
	logger       *slog.Logger
	// configuredPath is the data directory as configured, which may be relative.
	configuredPath string

	environment Environment
	fs          vfs.FS
	clock       clock.Clock

	credentials *auth.Credentials
	// seedError is the invalid grant in the permissions file at the start, if any.
	seedError      error
	permissions    *auth.Permissions
	connections    *auth.Connections
	securityStatus atomic.Pointer[securityStatus]
	// policyBatchCount counts the batches that have changed the policy.
	policyBatchCount atomic.Int64

	listener     net.Listener
	endpoint     *datagram.Endpoint
	httpListener net.Listener // nil without config.Common.HTTPListen

	store     *store.Store
	liveness  *liveness.Tracker
	ttlClock  ttlclock.Estimator
	replica   *replica.Replicator
	forwarder *forward.Forwarder
	admission *admission.Controller
	roster    *roster.Agent
	service   *service.Service
	monitor   *monitoring.Monitor
	history   *history.Fetcher
	// These are nil on a replica.
	voter   VoterRole
	archive *archive.Archive

	archiveBacklog history.BacklogMonitor

	// closers are closed in reverse order.
	closers []io.Closer
}

// acquireResources opens what both roles need. The steps that can fail on a mistake in
// the settings come before the first that writes to the data directory.
func (n *Node) acquireResources(environment Environment, replication replica.Options) (err error) {
	n.environment = environment.applyDefaults()
	n.fs, n.clock = n.environment.FS, n.environment.Clock
	if err := n.openListeners(); err != nil {
		return err
	}
	n.identity.Version = version.Get()
	n.logger = environment.Logger.With("node", n.identity.Name)
	n.openEndpoint()
	if err := n.loadSecurity(); err != nil {
		return err
	}
	lock, err := LockDataDirectory(n.settings.DataDirectory)
	if err != nil {
		return err
	}
	n.closers = append(n.closers, lock)
	if environment.Successor != nil {
		if err := n.discardStore(); err != nil {
			return err
		}
	}
	entry, err := n.newRosterEntry()
	if err != nil {
		return err
	}
	if err := n.openStore(); err != nil {
		return err
	}
	if err := n.checkSeed(); err != nil {
		return err
	}
	n.assembleParts(replication, entry)
	return nil
}

func (n *Node) assembleParts(replication replica.Options, entry roster.Entry) {
	n.liveness = liveness.NewTracker(n.clock)
	n.loadTTLClock()

	replication.Name, replication.Region, replication.Address = n.identity.Name, n.identity.Region, n.identity.Address
	replication.IsVoter, replication.Store, replication.Liveness = n.identity.IsVoter, n.store, n.liveness
	replication.Network, replication.Clock, replication.Logger = n.newNetwork(auth.RoleVoter, auth.RoleReplica), n.clock, n.logger
	replication.MemberID = entry.MemberId
	replication.VoterNetwork = n.newNetwork(auth.RoleVoter)
	if n.credentials != nil && n.identity.IsVoter {
		replication.Signer = &signing.Signer{GetCertificate: n.credentials.GetCertificate}
	} else if n.credentials != nil {
		replication.NewSignerCheck = n.permissions.NewSignerCheck
	}
	replication.ExpectWriter = func(writer *peerpb.Peer) { n.forwarder.ExpectWriter(writer) }
	replication.IsServing = n.servesAllKeys
	replication.SetReplaced = func(reason string) { n.service.SetReplaced(reason) }
	n.monitor = monitoring.New(diagnosis.New(n.identity.Name, n.logger))
	replication.GetDiagnosis = func() *peerpb.Diagnosis { return n.monitor.Diagnoser.GetReport().Diagnosis }
	replication.Stages = n.monitor.RecordStage
	n.replica = replica.New(replication)

	n.forwarder = forward.New(forward.Options{
		Store: n.store.Reader, Network: n.newMemberNetwork(), Clock: n.clock, Logger: n.logger,
		FeedsRegion: n.feedsRegion,
	})
	n.roster = n.buildRosterAgent(entry)
	n.history = history.NewFetcher(n.store.Reader, n.newMemberNetwork(), n.identity.Address)
	n.closers = append(n.closers, n.history)
	n.admission = admission.NewController(admission.Limits{}, n.logger)
	n.service = service.New(service.Options{
		NodeName:     n.identity.Name,
		Tracer:       tracing.NewWriteTracer(n.environment.TracerProvider, n.monitor.DescribeBottlenecks),
		Admission:    n.admission,
		Store:        n.store.Reader,
		Forwarder:    n.monitor.MeasureWrites(n.forwarder),
		Liveness:     n.liveness,
		TTLClock:     &n.ttlClock,
		Clock:        n.clock,
		FetchValues:  n.replica.FetchValues,
		ReadArchive:  n.history.ReadPage,
		DescribeNode: n.describeNode,
		Permissions:  n.permissions,
		Roster:       n.roster,

		CheckRecoveryAccess:  n.checkRecoveryAccess,
		EtcdProgressInterval: n.settings.EtcdProgressInterval.Duration,
	})
}

// newNetwork returns a network that connects only to nodes with one of serverRoles.
func (n *Node) newNetwork(serverRoles ...auth.Role) transport.Network {
	return transport.Network{
		Dialer: n.environment.Dialer, Region: n.identity.Region, Endpoint: n.endpoint,
		TLS: n.credentials.NewClientConfig(serverRoles...), WrapCredentials: n.connections.TrackGRPC,
	}
}

func (n *Node) describeNode() service.NodeInfo {
	description := n.identity
	replication := n.replica.GetStatus()
	description.Upstream, description.Phase = replication.Upstream, string(replication.Phase)
	description.CopiedBytes, description.TotalBytes, description.TimeLeft = replication.CopiedBytes, replication.TotalBytes, replication.TimeLeft
	if n.voter != nil {
		description.IsAdmitted = n.voter.IsPromoted()
	}
	description.Warnings = slices.Concat(n.listSecurityWarnings(n.securityStatus.Load()), n.listFallbackWarnings(), n.listRosterWarnings(), n.listArchiveWarnings())
	if n.voter != nil {
		description.Warnings = append(description.Warnings, n.voter.ListConfigurationWarnings()...)
		if err := n.voter.CheckResumeFile(); err != nil {
			description.Warnings = append(description.Warnings, err.Error())
		}
	}
	report := n.monitor.Diagnoser.GetReport()
	description.Bottlenecks, description.StageDurations = report.GetBottlenecks(), report.StageDurations
	if description.DiskError = replication.DiskError; replication.AddressError != nil {
		description.Warnings = append(description.Warnings, "the advertised address accepts no connection: "+replication.AddressError.Error())
	}
	return description
}

// GetService returns the node's reads, writes and watches, for callers in the same process.
func (n *Node) GetService() *service.Service { return n.service }

// Run serves until ctx ends or the node finds that its data contradicts the
// cluster's. It then hands over its duties, and releases the node's resources.
// After "tidemark fleet rejoin", a replica of the replaced cluster returns a *RejoiningError.
func (n *Node) Run(ctx context.Context) error {
	if err := n.checkVoterReleases(ctx); err != nil {
		return errors.Join(err, n.releaseResources())
	}
	servers, err := n.newServers()
	if err != nil {
		return errors.Join(err, n.releaseResources())
	}
	// The parts outlive ctx, because a handover needs them.
	running, stopParts := context.WithCancelCause(context.WithoutCancel(ctx))
	var tasks sync.WaitGroup
	for _, run := range []func(context.Context){n.store.Run, n.store.RunScrubs, n.liveness.Run, n.sampleTTLClock, n.forwarder.Run, n.roster.Run, n.monitorSecurity, n.runDiagnoser} {
		tasks.Go(func() { run(running) })
	}
	serving, stopService := context.WithCancelCause(running)
	var servingTasks sync.WaitGroup
	servingTasks.Go(func() { n.runService(serving) })
	critical := append(servers.listTasks(), n.requireConversion, n.replica.Run)
	if n.voter != nil {
		critical = append(critical, n.voter.Run)
		tasks.Go(func() { n.runArchive(running) })
	}
	for _, run := range critical {
		tasks.Go(func() {
			// The servers also end in a shutdown, while the deregistration still needs the other parts.
			if err := run(running); serving.Err() == nil {
				stopParts(err)
			}
		})
	}
	n.logger.Info("node started", "address", n.identity.Address, "http_address", n.settings.HTTPListen,
		"region", n.identity.Region, "version", n.identity.Version, "cursor", n.store.GetHead().Cursor)

	isRequested := false
	select {
	case <-running.Done():
		err = context.Cause(running)
		n.logger.Error("node stops serving", "error", err)
	case successor := <-n.replica.GetRejoinChannel():
		err = &RejoiningError{Successor: successor}
		n.logger.Warn("node stops serving", "error", err)
	case <-ctx.Done():
		isRequested = true
	}
	return runShutdown(func() error {
		if isRequested {
			n.leaveCluster(running)
			servers.beginDrain()
		}
		stopService(errShutdown)
		var draining sync.WaitGroup
		draining.Go(servers.stopServing)
		servingTasks.Wait()
		// A restored process shares its entry with the original, which may still run.
		if n.voter == nil || !n.voter.IsRevertError(err) {
			n.roster.Deregister(running) // Only now that no read can begin (I13).
		}
		draining.Wait()
		stopParts(errShutdown)
		tasks.Wait()
		return errors.Join(err, n.releaseResources())
	})
}

// leaveCluster hands the node's mirrors, the writer's role and the node's children to other nodes.
func (n *Node) leaveCluster(ctx context.Context) {
	n.logger.Info("node is shutting down")
	n.service.MoveMirrors(ctx, "the node is shutting down")
	if n.voter != nil {
		n.voter.Leave(ctx)
	}
	n.replica.Leave(ctx)
}

func (n *Node) releaseResources() (err error) {
	for _, closer := range slices.Backward(n.closers) {
		if closeErr := closer.Close(); !errors.Is(closeErr, net.ErrClosed) {
			err = errors.Join(err, closeErr)
		}
	}
	return err
}
