package replica

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// voterClient asks a voter what a replica must not take from another replica. It is safe for concurrent use.
type voterClient struct {
	node *Replicator
	// pool connects to voters only.
	pool *transport.Pool
	// voters is the membership as a voter last reported it, in order of preference. The store's may be made up.
	voters atomic.Pointer[[]*peerpb.Peer]
	// precedesSignatures is true if the last live voter reported a format version whose nodes may neither sign nor pass on signatures.
	// The store's format version cannot show that, since a forger would choose it.
	precedesSignatures atomic.Bool
}

// probeVoters returns the status of a voter that is live or has the batch at index.
// Failing that, it returns the status of the voter that is furthest ahead, or nil.
func (c *voterClient) probeVoters(ctx context.Context, index uint64) (best *peerpb.NodeStatus) {
	remaining := c.listVoters()
	results := make(chan *peerpb.NodeStatus, len(remaining))
	for pendingCount := 0; pendingCount > 0 || len(remaining) > 0; {
		if len(remaining) > 0 {
			go func(voter *peerpb.Peer) { results <- c.probeVoter(ctx, voter, index) }(remaining[0])
			remaining, pendingCount = remaining[1:], pendingCount+1
		}
		select {
		case <-time.After(auditHedgeDelay):
		case status := <-results:
			if pendingCount--; status != nil && (status.IsLive() || status.RequestedPosition != nil) {
				c.adoptMembership(status)
				return status
			} else if status.GetHead().GetIndex() > best.GetHead().GetIndex() {
				best = status
			}
		}
	}
	return best
}

// probeVoter returns nil unless a voter of this cluster answers.
func (c *voterClient) probeVoter(ctx context.Context, voter *peerpb.Peer, index uint64) *peerpb.NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, remoteTimeout)
	defer cancel()
	status, err := ProbeAddress(ctx, c.pool, voter.Address, &peerpb.ProbeRequest{PositionIndex: index})
	if err != nil || !status.IsVoter || c.node.checkCluster(status) != nil {
		return nil
	}
	if status.IsLive() {
		c.precedesSignatures.Store(!batch.Cluster{FormatVersion: status.FormatVersion}.HasSecureHashes())
	}
	return status
}

// listVoters adds the voters that the store and the upstream name. The writer comes last, because its load must not grow with the fleet.
func (c *voterClient) listVoters() []*peerpb.Peer {
	upstream := cmp.Or(c.node.view.Load().Upstream, c.node.selectedSeed.Load())
	voters := slices.Clone(*cmp.Or(c.voters.Load(), new([]*peerpb.Peer)))
	others := append(peerpb.ListVoters(c.node.options.Store.GetHead().Membership), upstream.GetVoters()...)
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
func (c *voterClient) adoptMembership(status *peerpb.NodeStatus) {
	others := peerpb.ExcludeAddress(status.Voters, status.Peer.Address)
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	c.voters.Store(new(append([]*peerpb.Peer{status.Peer}, others...)))
}

// demoteVoter lets the next call begin with another voter.
func (c *voterClient) demoteVoter(voter *peerpb.Peer) {
	c.voters.Store(new(append(peerpb.ExcludeAddress(*cmp.Or(c.voters.Load(), new([]*peerpb.Peer)), voter.Address), voter)))
}
