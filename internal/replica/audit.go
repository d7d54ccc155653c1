package replica

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/replica/subscription"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// auditInterval, one auditHedgeDelay and a handshake with another region add up to less than 2 s.
	auditInterval = 800 * time.Millisecond
	// auditHedgeDelay is how long one voter may take before the next is asked too.
	auditHedgeDelay = 300 * time.Millisecond
	// maxLiveLag is the bound of I9: a live voter has every batch that was saved this long ago.
	maxLiveLag = 2 * time.Second
)

// auditor compares a replica's head with the voters' journal (I2). A batch's hash covers all earlier ones.
// It asks a voter directly, because a replica that made up a batch could make up a report as well.
// See journal/unsaved-batches.md.
type auditor struct {
	node *Replicator
	// pool connects to voters only.
	pool *transport.Pool
	// voters is the membership as a voter last reported it, in order of preference. The store's may be made up.
	voters []*peerpb.Peer
	// uncomparedIndex, unless it is 0, is a head that no voter had reached or could be compared with at uncomparedAt.
	uncomparedIndex uint64
	uncomparedAt    time.Duration
}

// requestAudit asks for a voter's verdict on a batch that the store has rejected.
func (n *Replicator) requestAudit(rejection *subscription.MismatchError) {
	select {
	case n.rejections <- rejection:
	default: // The next subscription meets the same batch.
	}
}

// runAudits stops the replica if it holds a batch that the voters did not save, or rejects one that they did.
func (n *Replicator) runAudits(ctx context.Context) {
	a := &auditor{node: n, pool: transport.NewPool(n.options.VoterNetwork)}
	defer a.pool.Close()
	for ticks := time.Tick(auditInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		case rejection := <-n.rejections:
			voter := a.probeVoters(ctx, rejection.Position.Index)
			if proto.Equal(voter.GetRequestedPosition(), peerpb.NewJournalPosition(rejection.Position)) {
				n.stopOnMismatch(fmt.Errorf("the store rejects a batch that %s has saved: %w", voter.Peer.Name, rejection))
			}
		}
		n.stopOnMismatch(a.checkHead(ctx))
	}
}

func (a *auditor) checkHead(ctx context.Context) error {
	reader, now := a.node.options.Store.Reader, a.node.options.Clock.GetElapsed()
	head := reader.GetHead().Position
	if head.Index == 0 {
		return nil
	}
	voter := a.probeVoters(ctx, head.Index)
	own, saved := head, voter.GetRequestedPosition()
	if voterIndex := voter.GetHead().GetIndex(); saved == nil && 0 < voterIndex && voterIndex < head.Index {
		// The replica's own voter may be earlier than this one. The next audit covers the rest.
		var err error
		if own, err = reader.GetPosition(voterIndex); err != nil {
			return a.checkSnapshotIndex(head.Index, voter, now)
		}
		saved = voter.Head
	}
	if a.uncomparedIndex = 0; saved != nil && !proto.Equal(saved, peerpb.NewJournalPosition(own)) {
		return fmt.Errorf("%w: batch %d has hash %v here, but %x on voter %s", batch.ErrChainMismatch, own.Index, own.Hash, saved.Hash, voter.Peer.Name)
	}
	return nil
}

// checkSnapshotIndex handles a store whose whole history, up to headIndex, is ahead of voter.
func (a *auditor) checkSnapshotIndex(headIndex uint64, voter *peerpb.NodeStatus, now time.Duration) error {
	if a.uncomparedIndex <= voter.Head.Index {
		a.uncomparedIndex, a.uncomparedAt = headIndex, now
	} else if voter.IsLive() && now-a.uncomparedAt > maxLiveLag {
		return fmt.Errorf("%w: batch %d has been here for %v, but the journal of voter %s ends at %d",
			batch.ErrChainMismatch, a.uncomparedIndex, now-a.uncomparedAt, voter.Peer.Name, voter.Head.Index)
	}
	return nil
}

// probeVoters returns the status of a voter that is live or has the batch at index.
// Failing that, it returns the status of the voter that is furthest ahead, or nil.
func (a *auditor) probeVoters(ctx context.Context, index uint64) (best *peerpb.NodeStatus) {
	remaining := a.listVoters()
	results := make(chan *peerpb.NodeStatus, len(remaining))
	for pendingCount := 0; pendingCount > 0 || len(remaining) > 0; {
		if len(remaining) > 0 {
			go func(voter *peerpb.Peer) { results <- a.probeVoter(ctx, voter, index) }(remaining[0])
			remaining, pendingCount = remaining[1:], pendingCount+1
		}
		select {
		case <-time.After(auditHedgeDelay):
		case status := <-results:
			if pendingCount--; status != nil && (status.IsLive() || status.RequestedPosition != nil) {
				a.adoptMembership(status)
				return status
			} else if status.GetHead().GetIndex() > best.GetHead().GetIndex() {
				best = status
			}
		}
	}
	return best
}

// probeVoter returns nil unless a voter of this cluster answers.
func (a *auditor) probeVoter(ctx context.Context, voter *peerpb.Peer, index uint64) *peerpb.NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, remoteTimeout)
	defer cancel()
	status, err := ProbeAddress(ctx, a.pool, voter.Address, &peerpb.ProbeRequest{PositionIndex: index})
	if err != nil || !status.IsVoter || a.node.checkCluster(status) != nil {
		return nil
	}
	return status
}

// listVoters adds the voters that the store and the upstream name. The writer comes last, because its load must not grow with the fleet.
func (a *auditor) listVoters() []*peerpb.Peer {
	upstream, voters := a.node.view.Load().Upstream, slices.Clone(a.voters)
	others := append(peerpb.ListVoters(a.node.options.Store.GetHead().Membership), upstream.GetVoters()...)
	for _, index := range rand.Perm(len(others)) {
		if !peerpb.ContainsAddress(voters, others[index].Address) {
			voters = append(voters, others[index])
		}
	}
	if index := slices.IndexFunc(voters, func(voter *peerpb.Peer) bool { return voter.Name == upstream.GetWriterName() }); index >= 0 {
		return slices.Concat(voters[:index], voters[index+1:], voters[index:index+1])
	}
	return voters
}

// adoptMembership keeps the voter that has answered in front, so that its connection is reused.
func (a *auditor) adoptMembership(status *peerpb.NodeStatus) {
	others := peerpb.ExcludeAddress(status.Voters, status.Peer.Address)
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	a.voters = append([]*peerpb.Peer{status.Peer}, others...)
}
