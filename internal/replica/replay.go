package replica

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// A source can replay batches from before its trim point, but only with deltas, and no voter
// can confirm them to the auditor. A node that cannot apply such a batch needs a snapshot.

// recordFeedFailure takes the error that has ended a subscription.
func (n *Replicator) recordFeedFailure(err error) {
	if status.Code(err) == codes.OutOfRange || store.IsMismatch(err) {
		n.failedReplayIndex.Store(n.options.Store.GetHead().Index)
	}
}

// limitReplay hides the trimmed batches of source until the store has left the index at which a replay failed.
func (n *Replicator) limitReplay(source *peerpb.NodeStatus) {
	if n.failedReplayIndex.Load() == n.options.Store.GetHead().Index {
		source.PackedBatchCount = 0
	}
}
