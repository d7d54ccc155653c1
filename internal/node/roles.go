package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/replica"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/history"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/store/archive"
	"github.com/dosmark/tidemark/internal/voter"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// archiveDirectoryName is the subdirectory of a voter's data directory that holds its archive.
const archiveDirectoryName = "history"

// FormatVoter prepares the data directory of a voter of a new cluster.
func FormatVoter(settings *config.Voter) error {
	if err := settings.Validate(); err != nil {
		return err
	}
	lock, err := LockDataDirectory(settings.DataDirectory)
	if err != nil {
		return err
	}
	return errors.Join(voter.Format(vfs.OS{}, settings), lock.Close())
}

// OpenVoter recovers a voter from its data directory. The caller must call Run.
func OpenVoter(settings *config.Voter, environment Environment) (*Node, error) {
	if err := settings.Validate(); err != nil {
		return nil, err
	}
	spelledDirectory := settings.DataDirectory
	settings = new(*settings)
	if err := resolveDataDirectory(&settings.Common); err != nil {
		return nil, err
	}
	slot := settings.Voters[settings.GetSlotIndex()]
	n := &Node{settings: settings.Common, identity: service.NodeInfo{Name: slot.Name, Region: slot.Region, Address: slot.Address, IsVoter: true}}
	n.spelledDirectory = spelledDirectory
	n.minFreeBytes = settings.History.MinFreeBytes
	err := n.acquireResources(n.guardDataDirectory(environment), replica.Options{ClusterName: settings.Cluster, VerifyArchive: n.verifyArchive, GetVoterProofTime: n.getProofTime})
	if err == nil {
		err = n.openArchive(settings.History)
	}
	if err == nil {
		limits := consensus.DefaultLimits
		limits.RetainedSize = int64(admission.ScaleLimit(int(limits.RetainedSize)))
		n.voter, err = voter.New(voter.Options{
			Config:      settings,
			FS:          n.fs,
			Clock:       n.clock,
			Network:     n.newNetwork(auth.RoleVoter),
			Store:       n.store,
			Liveness:    n.liveness,
			TTLClock:    &n.ttlClock,
			Permissions: n.permissions,
			CatchUp:     n.replica.CatchUp,
			Logger:      n.logger,
			Stages:      n.monitor.RecordStage,
			Limits:      limits,
			ResumeFile:  n.openResumeFile(environment.ResumeDirectory),

			GetArchiveBacklog: n.archiveBacklog.GetBacklog,
		})
	}
	if err != nil {
		return nil, errors.Join(err, n.releaseResources())
	}
	return n, nil
}

func (n *Node) openArchive(settings config.History) (err error) {
	directory := filepath.Join(n.settings.DataDirectory, archiveDirectoryName)
	options := archive.Options{
		Store: n.store, Directory: directory, Logger: n.logger, MaxAge: settings.Duration.Duration, MaxBytes: settings.Bytes,
		MinFreeBytes: settings.MinFreeBytes,
		GetSpace:     func() (vfs.Space, error) { return vfs.GetSpace(directory) },
	}
	if settings.Disabled {
		options.MaxBytes = -1
	}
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

// openResumeFile returns nil if there can be none, which costs only availability.
func (n *Node) openResumeFile(directory string) *voter.ResumeFile {
	if directory == "" {
		return nil
	}
	if err := voter.MoveResumeFile(directory, n.settings.Name, n.spelledDirectory); err != nil {
		n.logger.Warn("cannot take over the resume file of an earlier release", "error", err)
	}
	file, err := voter.OpenResumeFile(voter.GetResumePath(directory, n.settings.Name, n.settings.DataDirectory))
	if err != nil {
		n.logger.Warn("every restart of this voter will need an admission by the others", "error", err)
		return nil
	}
	n.closers = append(n.closers, file)
	return file
}

// OpenReplica recovers a replica from its data directory, which may be empty. The caller must call Run.
func OpenReplica(settings *config.Replica, environment Environment) (*Node, error) {
	if err := settings.Validate(); err != nil {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(settings.DataDirectory, voter.LogDirectoryName)); err == nil {
		return nil, fmt.Errorf("data directory %s belongs to a voter", settings.DataDirectory)
	}
	n := &Node{settings: settings.Common, identity: service.NodeInfo{Name: settings.Name, Region: settings.Region, Address: settings.Advertise}}
	n.maxConnectionAge, n.spelledDirectory = settings.MaxConnectionAge, settings.DataDirectory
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
