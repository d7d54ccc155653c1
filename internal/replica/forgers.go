package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/dosmark/tidemark/internal/model/signing"
	"github.com/dosmark/tidemark/internal/replica/snapshot"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// forgerSuspension lets the replica find another source, even by becoming a relay. An address can pass to an honest node afterwards.
const forgerSuspension = time.Minute

// recordForgery makes the probes of source fail for a while, if err proves that it has sent forged data.
func (n *Replicator) recordForgery(source *peerpb.Peer, err error) {
	if errors.Is(err, signing.ErrForged) || errors.Is(err, snapshot.ErrForged) {
		n.suspendForger(source, err)
	}
}

func (n *Replicator) suspendForger(source *peerpb.Peer, err error) {
	n.options.Logger.Error("a source has sent data that the voters did not save", "source", source.Name, "address", source.Address, "error", err)
	n.forgers.Store(source.Address, n.options.Clock.GetElapsed()+forgerSuspension)
}

func (n *Replicator) isForger(peer *peerpb.Peer) bool { return n.checkForger(peer) != nil }

func (n *Replicator) checkForger(peer *peerpb.Peer) error {
	if end, isKnown := n.forgers.Load(peer.Address); isKnown {
		if n.options.Clock.GetElapsed() < end.(time.Duration) {
			return fmt.Errorf("%s has recently sent forged data", peer.Address)
		}
		n.forgers.Delete(peer.Address)
	}
	return nil
}
