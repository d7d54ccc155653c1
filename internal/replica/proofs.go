package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

// A replica asks a voter for the hash of each snapshot, and for the signatures that its parent lacks (I2). See journal/batch-signatures.md.
const (
	// maxSnapshotHashCount bounds the cores that joiners take on a voter.
	maxSnapshotHashCount = 2
	// maxVoterDelay is how long a voter waits for a batch that another voter has already sent to the caller.
	maxVoterDelay = time.Second
	// A voter has minSnapshotHashTimeout and snapshotHashTimeoutPerKey to hash its state, which allows for a queue of joiners.
	minSnapshotHashTimeout    = 5 * time.Second
	snapshotHashTimeoutPerKey = 5 * time.Microsecond
)

var errNoVoter = errors.New("no voter answers")

func (s replicationServer) SignBatches(ctx context.Context, request *peerpb.SavedBatchRequest) (*peerpb.SignBatchesResponse, error) {
	if err := s.waitForSavedBatch(ctx, request.Index); err != nil {
		return nil, err
	}
	return s.subscriptions.ListSignatures(request.Index)
}

func (s replicationServer) HashSnapshot(ctx context.Context, request *peerpb.SavedBatchRequest) (*peerpb.HashSnapshotResponse, error) {
	if err := s.waitForSavedBatch(ctx, request.Index); err != nil {
		return nil, err
	}
	if err := s.hashPermits.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.hashPermits.Release(1)
	hash, err := s.node.options.Store.ComputeSnapshotHash(ctx, request.Index)
	if err != nil {
		return nil, err
	}
	return &peerpb.HashSnapshotResponse{Hash: hash[:]}, nil
}

func (s replicationServer) waitForSavedBatch(ctx context.Context, index uint64) error {
	if !s.node.options.IsVoter {
		return status.Error(codes.FailedPrecondition, "this node is no voter")
	}
	ctx, cancel := context.WithTimeout(ctx, maxVoterDelay)
	defer cancel()
	if s.node.waitForIndex(ctx, index) != nil {
		return status.Errorf(codes.Unavailable, "the journal ends at batch %d, before %d", s.node.options.Store.GetHead().Index, index)
	}
	return nil
}

// findVoter returns a voter to ask about the batch at index. Both results are nil if the cluster's format version has no proofs.
func (c *voterClient) findVoter(ctx context.Context, index uint64) (voter *peerpb.NodeStatus, err error) {
	voter = c.probeVoters(ctx, index)
	switch {
	case voter == nil:
		err = errNoVoter
	case voter.IsLive() && c.precedesSignatures.Load() && !c.node.options.Store.GetHead().HasSecureHashes():
		voter = nil
	}
	return voter, err
}

func (c *voterClient) callVoter(ctx context.Context, voter *peerpb.Peer, timeout time.Duration, call func(context.Context, peerpb.ReplicationClient) error) (codes.Code, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := c.pool.UseConnection(voter.Address, func(connection *grpc.ClientConn) error { return call(ctx, peerpb.NewReplicationClient(connection)) })
	if err == nil {
		return codes.OK, nil
	}
	c.demoteVoter(voter)
	// Without the status, the caller does not take this for the answer of its source.
	return status.Code(err), fmt.Errorf("%s: %s", voter.Name, rpc.DescribeError(err))
}

// fetchSignatures implements subscription.Verifier.FetchSignatures.
func (c *voterClient) fetchSignatures(ctx context.Context, firstIndex uint64) ([]*peerpb.BatchSignature, error) {
	voter, err := c.findVoter(ctx, firstIndex)
	if voter == nil {
		return nil, err
	}
	var response *peerpb.SignBatchesResponse
	code, err := c.callVoter(ctx, voter.Peer, maxVoterDelay+remoteTimeout, func(ctx context.Context, client peerpb.ReplicationClient) (err error) {
		response, err = client.SignBatches(ctx, &peerpb.SavedBatchRequest{Index: firstIndex})
		return err
	})
	if code == codes.OutOfRange {
		c.node.unprovableIndex.Store(firstIndex - 1)
	}
	return response.GetSignatures(), err
}

// fetchSnapshotHash implements snapshot.IndexTransfer.FetchHash.
func (c *voterClient) fetchSnapshotHash(ctx context.Context, index uint64) ([]byte, error) {
	voter, err := c.findVoter(ctx, index)
	if voter == nil {
		return nil, err
	}
	hash, timeout := []byte{}, minSnapshotHashTimeout+time.Duration(voter.KeyCount)*snapshotHashTimeoutPerKey
	_, err = c.callVoter(ctx, voter.Peer, timeout, func(ctx context.Context, client peerpb.ReplicationClient) error {
		response, err := client.HashSnapshot(ctx, &peerpb.SavedBatchRequest{Index: index})
		hash = append(hash, response.GetHash()...)
		return err
	})
	return hash, err
}
