package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/replica"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/history"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/store/archive"
)

// ArchiveDirectoryName is the subdirectory of a voter's data directory that holds its archive.
const ArchiveDirectoryName = "history"

// OpenVoter is the part of voternode.OpenVoter that holds no unsaved data.
func OpenVoter(settings *config.Voter, environment Environment, openRole func(VoterParts) (VoterRole, error)) (*Node, error) {
	if err := settings.Validate(); err != nil {
		return nil, err
	}
	configuredPath := settings.DataDirectory
	settings = new(*settings)
	if err := resolveDataDirectory(&settings.Common); err != nil {
		return nil, err
	}
	slot := settings.Voters[settings.GetSlotIndex()]
	n := &Node{settings: settings.Common, identity: service.NodeInfo{Name: slot.Name, Region: slot.Region, Address: slot.Address, IsVoter: true}}
	n.configuredPath = configuredPath
	n.minFreeBytes = settings.History.MinFreeBytes
	err := n.acquireResources(n.guardDataDirectory(environment), replica.Options{
		ClusterName: settings.Cluster, VerifyArchive: n.verifyArchive, CheckHistoryCopies: n.checkHistoryCopies, GetVoterSafeTime: n.getSafeTime,
	})
	if err == nil {
		err = n.openArchive(settings.History)
	}
	if err == nil {
		n.voter, err = openRole(VoterParts{
			Settings: settings, ConfiguredPath: configuredPath, Environment: n.environment, Logger: n.logger,
			Network: n.newNetwork(auth.RoleVoter), Store: n.store, Liveness: n.liveness, TTLClock: &n.ttlClock,
			Permissions: n.permissions, Replicator: n.replica, Forwarder: n.forwarder, Monitor: n.monitor, ArchiveBacklog: &n.archiveBacklog,
			AddCloser: func(closer io.Closer) { n.closers = append(n.closers, closer) },
		})
	}
	if err != nil {
		return nil, errors.Join(err, n.releaseResources())
	}
	n.reportArchiveState()
	return n, nil
}

// NewArchiveOptions returns the options of the archive in a voter's dataDirectory, without a store and a logger.
func NewArchiveOptions(dataDirectory string, settings config.History) archive.Options {
	directory := filepath.Join(dataDirectory, ArchiveDirectoryName)
	options := archive.Options{
		Directory: directory, MaxAge: settings.Duration.Duration, MaxBytes: settings.Bytes, MinFreeBytes: settings.MinFreeBytes,
		GetSpace: func() (vfs.Space, error) { return vfs.GetSpace(directory) },
	}
	if settings.Disabled {
		options.MaxBytes = -1
	}
	return options
}

func (n *Node) openArchive(settings config.History) (err error) {
	options := NewArchiveOptions(n.settings.DataDirectory, settings)
	options.Store, options.Logger = n.store, n.logger
	n.archive, err = archive.Open(options)
	n.history.Local = history.NewServer(n.store.Reader, n.archive)
	return err
}

func (n *Node) listArchiveWarnings() []string {
	if n.archive == nil {
		return nil
	}
	return n.archive.GetStats().ListWarnings()
}

// OpenReplica recovers a replica from its data directory, which may be empty. The caller must call Run.
func OpenReplica(settings *config.Replica, environment Environment) (*Node, error) {
	if err := settings.Validate(); err != nil {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(settings.DataDirectory, config.LogDirectoryName)); err == nil {
		return nil, fmt.Errorf("data directory %s belongs to a voter", settings.DataDirectory)
	}
	n := &Node{settings: settings.Common, identity: service.NodeInfo{Name: settings.Name, Region: settings.Region, Address: settings.Advertise}}
	n.maxConnectionAge, n.configuredPath = settings.MaxConnectionAge, settings.DataDirectory
	if err := resolveDataDirectory(&n.settings); err != nil {
		return nil, err
	}
	replication := replica.Options{
		ClusterName: settings.Cluster, Seeds: settings.Join, Successor: environment.Successor, CopyRateLimit: settings.CopyRateLimit,
	}
	if err := n.acquireResources(n.guardDataDirectory(environment), replication); err != nil {
		return nil, errors.Join(err, n.releaseResources())
	}
	return n, nil
}

// feedsRegion reports whether the journal enters the node's region through it.
func (n *Node) feedsRegion() bool {
	_, isRelay := n.replica.GetParents()
	return isRelay || n.voter != nil
}
