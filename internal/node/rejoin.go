package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/replica"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// ErrRejoining is the result of Run on a replica that has discarded the data of a
// replaced cluster. The caller opens the replica again, which then joins the new cluster.
var ErrRejoining = errors.New("the replica has discarded the data of its former cluster, as an administrator allowed")

// RejoiningError wraps ErrRejoining with the status of the voter that allowed the rejoin.
type RejoiningError struct{ Successor *peerpb.NodeStatus }

func (e *RejoiningError) Error() string { return ErrRejoining.Error() }

func (e *RejoiningError) Unwrap() error { return ErrRejoining }

// RunReplica opens and runs a replica, and does so again after ErrRejoining.
func RunReplica(ctx context.Context, settings *config.Replica, environment Environment) error {
	for {
		opened, err := OpenReplica(settings, environment)
		if err != nil {
			return err
		}
		err = opened.Run(ctx)
		rejoining, isRejoining := errors.AsType[*RejoiningError](err)
		if !isRejoining {
			return err
		}
		environment.Successor = rejoining.Successor
	}
}

// waitForRejoin returns a *RejoiningError, or replaced if ctx ends first. The node must have stopped serving.
func (n *Node) waitForRejoin(ctx context.Context, replaced *replica.ReplacedError) error {
	n.logger.Error("node stops serving", "error", replaced)
	successor := n.replica.WaitForRejoin(ctx, replaced)
	if successor == nil {
		return replaced
	}
	n.logger.Warn("node discards its data and joins the new cluster")
	return &RejoiningError{Successor: successor}
}

// discardStore renames the store first, so that a crash cannot leave a part of it. The node must have released its resources.
func (n *Node) discardStore() error {
	lock, err := LockDataDirectory(n.settings.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	directory := filepath.Join(n.settings.DataDirectory, StoreDirectoryName)
	discarded := directory + ".discarded"
	if err := os.RemoveAll(discarded); err != nil {
		return err
	}
	if err := n.fs.Rename(directory, discarded); err != nil {
		return err
	}
	if err := n.fs.SyncDirectory(n.settings.DataDirectory); err != nil {
		return err
	}
	return os.RemoveAll(discarded)
}
