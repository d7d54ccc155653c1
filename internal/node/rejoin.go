package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// RejoiningError is the result of Run on a replica that must join another cluster.
// The caller opens the replica again with Environment.Successor, which discards its data.
type RejoiningError struct {
	// Successor is the status of the voter that allowed the rejoin.
	Successor *peerpb.NodeStatus
}

func (e *RejoiningError) Error() string {
	return "an administrator has run tidemark fleet rejoin, so the replica discards its data and joins the new cluster when it starts again"
}

// RunReplica opens and runs a replica, and does so again after a *RejoiningError.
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

// discardStore renames the store first, so that a crash cannot leave a part of it. The store must not be open.
func (n *Node) discardStore() error {
	n.logger.Warn("node discards its data and joins the new cluster")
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
