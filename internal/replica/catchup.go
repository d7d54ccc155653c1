package replica

import (
	"context"
	"errors"
	"fmt"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// CatchUp feeds a voter's store from the first node among addresses that can
// supply it. It returns once the store is complete and has reached a recent
// head of that node, whether or not the cluster has a writer. Run must be
// running, and nothing else may call Store.Apply meanwhile.
func (n *Node) CatchUp(ctx context.Context, addresses []string) error {
	defer n.catchUpSource.Store(nil)
	failures := []error{errors.New("no node could supply saved data")}
	for _, address := range addresses {
		err := n.catchUpFromPeer(ctx, &peerpb.Peer{Address: address})
		if err == nil || store.IsMismatch(err) || ctx.Err() != nil {
			return err
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

func (n *Node) catchUpFromPeer(ctx context.Context, peer *peerpb.Peer) error {
	source, err := n.probePeer(ctx, peer, &peerpb.ProbeRequest{})
	if err != nil {
		return err
	}
	if !source.HasData() {
		return fmt.Errorf("%s has no saved data", source.Peer.Name)
	}
	n.catchUpSource.Store(source.Peer)
	catchUp := feed{node: n}
	defer catchUp.stopSubscriptions()
	if err := catchUp.switchSource(ctx, source); err != nil {
		return err
	}
	// The last round starts with a complete store, so its target is recent.
	for isLastRound := false; !isLastRound; {
		if isLastRound = n.options.Store.GetHead().IsComplete(); !isLastRound {
			clock.Sleep(ctx, reviewInterval)
		}
		if source, err = n.probePeer(ctx, source.Peer, &peerpb.ProbeRequest{}); err != nil {
			return err
		}
		if !catchUp.waitForIndex(ctx, source.Head.GetIndex()) {
			catchUp.stopSubscriptions()
			return catchUp.current.err
		}
	}
	return nil
}
