package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/clock"
)

const removalCheckInterval = 50 * time.Millisecond

var errRemoved = errors.New("this voter is being removed from the cluster")

// runService answers clients until ctx ends or this voter's removal has become final. The voter then leaves
// the roster while its certificate still counts. It goes on voting until the writer has completed the change.
func (n *Node) runService(ctx context.Context) {
	serving, stopService := context.WithCancelCause(ctx)
	defer stopService(nil)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { n.service.Run(serving) })
	tasks.Go(func() { n.roster.KeepRegistered(serving) })
	if n.voter == nil || !n.waitUntilOutgoing(ctx) {
		return
	}
	n.logger.Info("node stops serving", "reason", errRemoved)
	n.service.MoveMirrors(ctx, errRemoved.Error())
	stopService(errRemoved)
	tasks.Wait()
	tasks.Go(func() { n.replica.Leave(ctx) })
	n.roster.Deregister(ctx) // Only now that no read can begin (I13).
	tasks.Wait()
	n.voter.Leave(ctx)
}

// waitUntilOutgoing returns false if ctx ends before the store has a joint record that removes this incarnation.
func (n *Node) waitUntilOutgoing(ctx context.Context) bool {
	isOwnOutgoingSlot := func(voter batch.Voter) bool {
		return voter.Transition == batch.TransitionOutgoing && voter.Incarnation == n.voter.GetIncarnation()
	}
	for clock.Sleep(ctx, removalCheckInterval) {
		if membership := n.store.GetHead().Membership; membership != nil && slices.ContainsFunc(membership.Voters, isOwnOutgoingSlot) {
			return true
		}
	}
	return false
}
