// Package voternode adds the voter to a node. It is separate from package node, so that a program with an embedded replica links no voter.
package voternode

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/node/tracing"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter"
	"github.com/dosmark/tidemark/internal/voter/admin"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// OpenVoter recovers a voter from its data directory. The caller must call Run.
func OpenVoter(settings *config.Voter, environment node.Environment) (*node.Node, error) {
	return node.OpenVoter(settings, environment, openRole)
}

// role implements node.VoterRole.
type role struct {
	*voter.Voter
	admin *admin.Server
	// resumeFile may be nil. resumeFileError is why the voter could not open it, or nil.
	resumeFile      *voter.ResumeFile
	resumeFileError error
}

func openRole(parts node.VoterParts) (node.VoterRole, error) {
	limits := consensus.DefaultLimits
	limits.RetainedSize = int64(admission.ScaleLimit(int(limits.RetainedSize)))
	resumeFile, resumeFileError := openResumeFile(parts)
	opened, err := voter.New(voter.Options{
		Config:      parts.Settings,
		FS:          parts.Environment.FS,
		Clock:       parts.Environment.Clock,
		Network:     parts.Network,
		Store:       parts.Store,
		Liveness:    parts.Liveness,
		TTLClock:    parts.TTLClock,
		Permissions: parts.Permissions,
		CatchUp:     parts.Replicator.CatchUp,
		Logger:      parts.Logger,
		Stages:      parts.Monitor.RecordStage,
		Spans:       tracing.NewSpanRecorder(parts.Environment.TracerProvider),
		Monitor:     parts.Monitor,
		Limits:      limits,
		ResumeFile:  resumeFile,

		GetArchiveBacklog: parts.ArchiveBacklog.GetBacklog,
	})
	if err != nil {
		return nil, err
	}
	return role{opened, &admin.Server{
		Store: parts.Store.Reader, Forwarder: parts.Forwarder, Voter: opened, Permissions: parts.Permissions, Network: parts.Network, Logger: parts.Logger,
	}, resumeFile, resumeFileError}, nil
}

// openResumeFile returns no file if there can be none. That costs only availability, so its error is not fatal.
func openResumeFile(parts node.VoterParts) (*voter.ResumeFile, error) {
	directory := parts.Environment.ResumeDirectory
	if directory == "" {
		return nil, nil
	}
	if err := voter.MoveResumeFile(directory, parts.Settings.Name, parts.ConfiguredPath); err != nil {
		parts.Logger.Warn("cannot take over the resume file of an earlier release", "error", err)
	}
	file, err := voter.OpenResumeFile(voter.GetResumePath(directory, parts.Settings.Name, parts.Settings.DataDirectory))
	if err != nil {
		parts.Logger.Warn("every restart of this voter will need an admission by the others", "error", err)
		return nil, fmt.Errorf("every restart of this voter counts as a reboot, because it has no resume file: %w", err)
	}
	parts.AddCloser(file)
	return file, nil
}

func (r role) CheckResumeFile() error {
	if r.resumeFile == nil {
		return r.resumeFileError
	}
	return r.resumeFile.CheckPath()
}

func (r role) RegisterAdmin(server grpc.ServiceRegistrar) { r.admin.Register(server) }

func (r role) SaveCommand(ctx context.Context, header *peerpb.CommandHeader, update *peerpb.StateUpdate) (isRepeat bool, err error) {
	return r.admin.SaveCommand(ctx, header, update)
}

func (r role) IsPromoted() bool {
	health := r.GetStatus().Health
	return health.Admitted && !health.Failed
}

func (role) IsRevertError(err error) bool { return errors.Is(err, consensus.ErrReverted) }

func (r role) GetIncarnation() batch.Incarnation { return r.GetStatus().Incarnation }

func (r role) ListMissingVoters() []string { return r.GetStatus().MissingVoters }

func (r role) ListUnreadyVoters() []string { return r.GetStatus().ListUnreadyVoters() }
