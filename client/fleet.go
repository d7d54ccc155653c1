package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dosmark/tidemark/api"
)

// ErrUnconfirmed means that some node may still answer reads from before a cursor.
var ErrUnconfirmed = errors.New("not confirmed by the whole fleet")

// Confirmation says how far a cursor is enforced.
type Confirmation struct {
	Cursor uint64
	// ConfirmedCount is the number of nodes that have reported reaching Cursor.
	ConfirmedCount int
	// Fenced names the nodes that have not, but now refuse reads unless they have reached it.
	Fenced []string
	// Unconfirmed names the nodes that may still answer from before Cursor.
	Unconfirmed []string
	// Values is Result.Values after TransactAndWaitFleet.
	Values []int64
}

// WaitFleet returns nil once no node can answer a read from before cursor, or without a write
// or permission change that was saved before the call. If regions are given, only their nodes count.
//
// Shortly before the deadline of ctx, or after 15 s without one, it returns
// ErrUnconfirmed together with the names of the nodes in doubt.
func (c *Client) WaitFleet(ctx context.Context, cursor uint64, regions ...string) (Confirmation, error) {
	return c.waitFleet(ctx, &api.WaitFleetRequest{Cursor: cursor, Options: &api.FleetOptions{Regions: regions}})
}

// TransactAndWaitFleet is Transact followed by WaitFleet, but is faster by one commit latency.
// An error is either the *WriteError of Transact, or matches ErrUnconfirmed: the
// write is then saved at Confirmation.Cursor.
func (c *Client) TransactAndWaitFleet(ctx context.Context, transaction Transaction, regions ...string) (Confirmation, error) {
	request, options := encodeTransaction(transaction), &api.FleetOptions{Regions: slices.Clone(regions)}
	request.Options.WaitFleet = options
	result, err := c.sendWrite(ctx, request)
	if err != nil {
		return Confirmation{}, err
	}
	confirmation, err := c.waitFleet(ctx, &api.WaitFleetRequest{Cursor: result.Cursor, Options: options, CursorOnly: true})
	confirmation.Values = result.Values
	if err != nil && !errors.Is(err, ErrUnconfirmed) {
		err = fmt.Errorf("%w: %w", ErrUnconfirmed, err)
	}
	return confirmation, err
}

func (c *Client) waitFleet(ctx context.Context, request *api.WaitFleetRequest) (Confirmation, error) {
	response, err := callWithRetry(ctx, c, func(s *session) (*api.FleetConfirmation, error) {
		request.ClusterId = s.clusterID
		return s.writeConnection.stub.WaitFleet(ctx, request) // Behind a load balancer, only it reaches the node that took the write.
	})
	if err == nil && !response.Confirmed {
		err = fmt.Errorf("%w: %s", ErrUnconfirmed, response.Reason)
	}
	return Confirmation{
		Cursor: request.Cursor, ConfirmedCount: int(response.GetConfirmedCount()), Fenced: response.GetFenced(), Unconfirmed: response.GetUnconfirmed(),
	}, err
}
