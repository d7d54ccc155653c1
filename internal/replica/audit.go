package replica

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/replica/subscription"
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
	a := &auditor{node: n}
	for ticks := time.Tick(auditInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		case rejection := <-n.rejections:
			voter := n.voters.probeVoters(ctx, rejection.Position.Index)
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
	voter := a.node.voters.probeVoters(ctx, head.Index)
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
