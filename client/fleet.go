package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

// ErrUnconfirmed means that some node may still answer reads from before a cursor.
var ErrUnconfirmed = errors.New("not confirmed by the whole fleet")

// Confirmation says how far a cursor is enforced.
type Confirmation struct {
	Cursor uint64
	// ConfirmedCount is the number of nodes that have reported reaching Cursor.
	ConfirmedCount int
	// Fenced names up to 100 of the nodes that have not, but now refuse reads unless they have reached it.
	Fenced []string
	// Unconfirmed names up to 100 of the nodes that may still answer from before Cursor.
	Unconfirmed []string
	// ExpiredCount is the number of nodes that were silent for so long that confirmations no longer wait for them. One that
	// still runs may answer from before Cursor, but marks those reads stale, and refuses every key that has a staleness bound.
	ExpiredCount int
	// Expired names up to 20 of those, the latest first.
	Expired []string
	// Regions counts every node that has not confirmed. It is sorted by region.
	Regions []RegionConfirmation
	// AgentCount agents hold one of the keys, and the consumers of ConfirmedAgentCount have activated Cursor.
	// The others also count as nodes do in Unconfirmed, ExpiredCount, Expired and Regions. Agents explains up to 100 of them.
	AgentCount, ConfirmedAgentCount int
	Agents                          []AgentConfirmation
	// Values is Result.Values after TransactAndWaitFleet.
	Values []int64
}

// AgentConfirmation says why an agent has not confirmed.
type AgentConfirmation struct {
	Name, Region string
	// State is "rejecting", "lagging", "silent" or "expired".
	State, Reason string
}

// RegionConfirmation counts the nodes of one region that have not confirmed.
type RegionConfirmation struct {
	Region                                      string
	FencedCount, ExpiredCount, UnconfirmedCount int
}

// WaitFleet returns nil once no node, and no mirror with a lease, can answer a read from before cursor, or without a
// write or permission change that was saved before the call, and the consumers of every agent have activated it. If regions are given, only their nodes count.
// An expired node or agent is an error as soon as the others have answered, except with Options.AcceptExpired.
//
// Shortly before the deadline of ctx it returns ErrUnconfirmed, together with the names of the nodes in
// doubt. Without a deadline, the node waits for as long as a silent member can take to expire, and at least 15 s.
func (c *Client) WaitFleet(ctx context.Context, cursor uint64, regions ...string) (Confirmation, error) {
	return c.WaitFleetForPrefixes(ctx, cursor, nil, regions...)
}

// WaitFleetForPrefixes is WaitFleet, but covers only the mirrors' and agents' keys with one of prefixes, if there is any. Every node counts in any case.
func (c *Client) WaitFleetForPrefixes(ctx context.Context, cursor uint64, prefixes []string, regions ...string) (Confirmation, error) {
	request := &api.WaitFleetRequest{Cursor: cursor, Options: c.newFleetOptions(regions), IgnoreAgents: c.options.IgnoreAgents}
	for _, prefix := range prefixes {
		request.Prefixes = append(request.Prefixes, []byte(prefix))
	}
	return c.waitFleet(ctx, request)
}

func (c *Client) newFleetOptions(regions []string) *api.FleetOptions {
	return &api.FleetOptions{Regions: slices.Clone(regions), AcceptExpired: new(c.options.AcceptExpired)}
}

// TransactAndWaitFleet is Transact followed by WaitFleet, but is faster by one commit latency.
// Of the mirrors and agents, it waits only for those that hold a key of the transaction's operations.
// An error is either the *WriteError of Transact, or matches ErrUnconfirmed: the
// write is then saved at Confirmation.Cursor.
func (c *Client) TransactAndWaitFleet(ctx context.Context, transaction Transaction, regions ...string) (Confirmation, error) {
	request, options := encodeTransaction(transaction), c.newFleetOptions(regions)
	request.Options.WaitFleet = options
	result, err := c.sendWrite(ctx, request)
	if err != nil {
		return Confirmation{}, err
	}
	wait := &api.WaitFleetRequest{Cursor: result.Cursor, Options: options, CursorOnly: true}
	for _, operation := range transaction.Operations {
		switch operation.Type {
		case api.OperationType_OPERATION_TYPE_DELETE_PREFIX, api.OperationType_OPERATION_TYPE_LOCK_PREFIX, api.OperationType_OPERATION_TYPE_UNLOCK_PREFIX:
			wait.Prefixes = append(wait.Prefixes, []byte(operation.Key))
		default:
			wait.Keys = append(wait.Keys, []byte(operation.Key))
		}
	}
	confirmation, err := c.waitFleet(ctx, wait)
	confirmation.Values = result.Values
	if err != nil && !errors.Is(err, ErrUnconfirmed) {
		err = fmt.Errorf("%w: %w", ErrUnconfirmed, err)
	}
	return confirmation, err
}

func (c *Client) waitFleet(ctx context.Context, request *api.WaitFleetRequest) (Confirmation, error) {
	response, err := callWithRetry(ctx, c, func(s *session) (*api.FleetConfirmation, error) {
		// Behind a TCP load balancer, only writeConnection reaches the node that took the write.
		response, err := s.writeConnection.stub.WaitFleet(ctx, &api.WaitFleetRequest{
			Cursor: request.Cursor, Options: request.Options, CursorOnly: request.CursorOnly, ClusterId: s.clusterID,
			Keys: request.Keys, Prefixes: request.Prefixes, IgnoreAgents: request.IgnoreAgents,
		}, rpc.KeepSilentCall{})
		s.recordIfUnavailable(err, passBarrier)
		return response, err
	})
	if err == nil && !response.Confirmed {
		err = fmt.Errorf("%w: %s", ErrUnconfirmed, response.Reason)
	}
	confirmation := Confirmation{
		Cursor: request.Cursor, ConfirmedCount: int(response.GetConfirmedCount()), Fenced: response.GetFenced(), Unconfirmed: response.GetUnconfirmed(),
		ExpiredCount: int(response.GetExpiredCount()), Expired: response.GetExpired(),
		AgentCount: int(response.GetAgentCount()), ConfirmedAgentCount: int(response.GetConfirmedAgentCount()),
	}
	for _, agent := range response.GetAgents() {
		confirmation.Agents = append(confirmation.Agents, AgentConfirmation{agent.Name, agent.Region, agent.State, agent.Reason})
	}
	for _, region := range response.GetRegions() {
		confirmation.Regions = append(confirmation.Regions, RegionConfirmation{
			Region: region.Region, FencedCount: int(region.FencedCount),
			ExpiredCount: int(region.ExpiredCount), UnconfirmedCount: int(region.UnconfirmedCount),
		})
	}
	return confirmation, err
}
