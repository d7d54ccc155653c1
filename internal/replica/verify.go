package replica

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

const (
	// verifyConcurrency bounds the nodes that scan their index at one time.
	verifyConcurrency = 64
	// catchUpTimeout is the bound of I9. A node that was cut off a moment ago still calls itself live.
	catchUpTimeout = 2 * time.Second
)

// Verdict is the result of verifying one node.
type Verdict string

// The verdicts. Only VerdictAgrees and VerdictIncomplete prove that a node's index is right.
const (
	VerdictAgrees Verdict = "agrees"
	// VerdictIncomplete means that values are not copied yet, or are corrupt and being repaired.
	VerdictIncomplete Verdict = "incomplete"
	// VerdictLags means that the node is stale, does not reach the voters' head, has yet to copy history, or cannot be compared.
	VerdictLags        Verdict = "lags"
	VerdictDiffers     Verdict = "differs"
	VerdictUnreachable Verdict = "unreachable"
)

// Finding is a node's verdict and its evidence.
type Finding struct {
	Name    string  `json:"name"`
	Region  string  `json:"region"`
	Verdict Verdict `json:"verdict"`
	// Cursor and Digest describe the state that was checked. Digest is in hexadecimal.
	Cursor uint64 `json:"cursor"`
	Digest string `json:"digest"`
	Detail string `json:"detail,omitempty"`
}

// VerifyFleet returns a finding for each node of fleet, in the same order.
//
// Each node recomputes its digest at its own head. Nodes are never at the same
// head, so that position is then compared with the voters' journals at the
// same index: equal hashes there mean equal histories.
func VerifyFleet(ctx context.Context, pool *transport.Pool, fleet []FleetNode, withValues bool) []Finding {
	voters := slices.DeleteFunc(slices.Clone(fleet), func(node FleetNode) bool { return !node.Status.GetIsVoter() })
	findings := make([]Finding, len(fleet))
	var group errgroup.Group
	group.SetLimit(verifyConcurrency)
	for index, node := range fleet {
		group.Go(func() error {
			findings[index] = verifyNode(ctx, pool, node, voters, withValues)
			findings[index].Detail = node.AddSilence(findings[index].Detail)
			return nil
		})
	}
	_ = group.Wait() // Each error is recorded in its finding.
	return findings
}

func verifyNode(ctx context.Context, pool *transport.Pool, node FleetNode, voters []FleetNode, withValues bool) Finding {
	finding := Finding{Name: node.Peer.Name, Region: node.Peer.Region}
	var response *peerpb.VerifyResponse
	err := node.Err
	var headIndex uint64
	for _, voter := range voters {
		headIndex = max(headIndex, voter.Status.Head.GetIndex())
	}
	if err == nil {
		err = waitForNodeIndex(ctx, pool, node, headIndex)
	}
	if err == nil {
		err = pool.UseConnection(node.Peer.Address, func(connection *grpc.ClientConn) (err error) {
			response, err = peerpb.NewInspectionClient(connection).Verify(ctx, &peerpb.VerifyRequest{WithValues: withValues})
			return err
		})
	}
	if err != nil {
		finding.Verdict, finding.Detail = VerdictUnreachable, rpc.DescribeError(err)
		return finding
	}
	position := response.Position
	finding.Cursor, finding.Digest = position.Cursor, fmt.Sprintf("%016x", response.ComputedDigest)
	others := slices.DeleteFunc(slices.Clone(voters), func(voter FleetNode) bool { return voter.Peer == node.Peer })
	voter, expected := findReference(ctx, pool, others, position.Index)
	// The voters may have trimmed that batch during the scan. The hash of the node's newest batch covers it.
	for deadline := time.Now().Add(catchUpTimeout); expected == nil && time.Now().Before(deadline) && clock.Sleep(ctx, retryInterval); {
		status, _ := ProbeAddress(ctx, pool, node.Peer.Address, &peerpb.ProbeRequest{})
		if status.GetHead().GetIndex() > position.Index {
			position = status.Head
			voter, expected = findReference(ctx, pool, others, position.Index)
		}
	}
	switch {
	case response.ComputedDigest != response.Position.Digest:
		finding.Verdict, finding.Detail = VerdictDiffers, fmt.Sprintf("the writer computed digest %016x for this cursor", response.Position.Digest)
	case expected != nil && !proto.Equal(expected, position):
		finding.Verdict = VerdictDiffers
		finding.Detail = fmt.Sprintf("batch %d has hash %x, but %x on %s", position.Index, position.Hash, expected.Hash, voter)
	case !node.Status.IsLive():
		finding.Verdict, finding.Detail = VerdictLags, node.Status.StaleReason
	case response.Position.Index < headIndex:
		finding.Verdict, finding.Detail = VerdictLags, fmt.Sprintf("it has not reached batch %d within %v", headIndex, catchUpTimeout)
	case expected == nil:
		finding.Verdict, finding.Detail = VerdictLags, fmt.Sprintf("no other voter holds batch %d", position.Index)
	case response.PendingHistory != "":
		finding.Verdict, finding.Detail = VerdictLags, response.PendingHistory
	case response.MissingValueCount > 0:
		finding.Verdict, finding.Detail = VerdictIncomplete, fmt.Sprintf("%d values are corrupt or not copied yet", response.MissingValueCount)
	case response.DamagedHistoryFileCount > 0:
		finding.Verdict, finding.Detail = VerdictIncomplete, fmt.Sprintf("%d history files are corrupt or unreadable", response.DamagedHistoryFileCount)
	default:
		finding.Verdict = VerdictAgrees
	}
	return finding
}

// waitForNodeIndex returns once node has reached index, or catchUpTimeout has passed.
func waitForNodeIndex(ctx context.Context, pool *transport.Pool, node FleetNode, index uint64) (err error) {
	deadline := time.Now().Add(catchUpTimeout)
	ctx, cancel := context.WithDeadline(ctx, deadline.Add(remoteTimeout))
	defer cancel()
	for status := node.Status; err == nil && status.Head.GetIndex() < index && time.Now().Before(deadline); {
		clock.Sleep(ctx, retryInterval)
		status, err = ProbeAddress(ctx, pool, node.Peer.Address, &peerpb.ProbeRequest{})
	}
	return err
}

// findReference returns the position at index on the first of voters that holds it, or nil.
// It tries for a while, because a replica can learn of a batch before most voters do.
func findReference(ctx context.Context, pool *transport.Pool, voters []FleetNode, index uint64) (voterName string, position *peerpb.JournalPosition) {
	ctx, cancel := context.WithTimeout(ctx, 2*remoteTimeout)
	defer cancel()
	for isBehind := true; isBehind && ctx.Err() == nil; clock.Sleep(ctx, retryInterval) {
		isBehind = false
		for _, voter := range voters {
			status, _ := ProbeAddress(ctx, pool, voter.Peer.Address, &peerpb.ProbeRequest{PositionIndex: index})
			if status.GetRequestedPosition() != nil {
				return voter.Peer.Name, status.RequestedPosition
			}
			isBehind = isBehind || status != nil && status.Head.GetIndex() < index
		}
	}
	return "", nil
}
