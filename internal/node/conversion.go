package node

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// A writer of this release converts a journal of format version 1 or 2. No node runs in such a cluster beside an earlier release.

const (
	// releaseProbeTimeout allows the TCP and TLS handshakes and one request between any two regions.
	releaseProbeTimeout     = 1500 * time.Millisecond
	conversionCheckInterval = 100 * time.Millisecond
)

func (n *Node) needsConversion() bool {
	head := n.store.GetHead()
	return head.Index > 0 && head.FormatVersion < batch.MinRunningFormatVersion
}

// checkVoterReleases returns an error if the store needs a conversion that a running voter could not read.
// It precedes the node's first vote, so the earlier release can still use the data directory.
func (n *Node) checkVoterReleases(ctx context.Context) error {
	if !n.needsConversion() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, releaseProbeTimeout)
	defer cancel()
	probes, ctx := errgroup.WithContext(ctx)
	for _, voter := range peerpb.ListVoters(n.store.GetHead().Membership) {
		if voter.Address != n.identity.Address {
			probes.Go(func() error { return n.checkVoterRelease(ctx, voter) })
		}
	}
	return probes.Wait()
}

func (n *Node) checkVoterRelease(ctx context.Context, voter *peerpb.Peer) error {
	connection, err := n.newNetwork(auth.RoleVoter).Connect(voter.Address)
	if err != nil {
		return err
	}
	defer connection.Close()
	status, err := peerpb.NewInspectionClient(connection).Probe(ctx, &peerpb.ProbeRequest{})
	if err == nil && status.MaxFormatVersion < batch.MinRunningFormatVersion {
		return peerpb.NewReleaseError(fmt.Sprintf("voter %q at %s", voter.Name, voter.Address))
	}
	return nil
}

// requireConversion returns an error if a writer answers a barrier without converting the journal. Otherwise it returns when ctx ends.
func (n *Node) requireConversion(ctx context.Context) error {
	for n.store.GetHead().FormatVersion < batch.MinRunningFormatVersion && ctx.Err() == nil {
		if n.needsConversion() {
			barrier := n.forwarder.Write(ctx, forward.Request{})
			if barrier.Outcome == forward.Saved && n.needsConversion() {
				return fmt.Errorf("the cluster runs in format version %d, which this release only converts; %s", n.store.GetHead().FormatVersion, peerpb.ConversionStep)
			}
		}
		clock.Sleep(ctx, conversionCheckInterval)
	}
	<-ctx.Done()
	return nil
}
