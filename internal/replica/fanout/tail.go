package fanout

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// maxGroupSize ends a message to a subscriber that is behind. One batch may exceed it.
	maxGroupSize   = 256 << 10
	maxStripeCount = 32
)

// ServeTail streams the batches that request asks for. Each stream reads the
// store from its own position, so a slow subscriber costs no memory (I10).
func ServeTail(reader *store.Reader, encode func(batch.Batch) []byte, request *peerpb.SubscribeRequest, stream peerpb.Replication_SubscribeServer) error {
	if request.Stripe >= request.StripeCount || request.StripeCount > maxStripeCount {
		return status.Errorf(codes.InvalidArgument, "stripe is %d and stripe_count is %d; expected stripe < stripe_count <= %d",
			request.Stripe, request.StripeCount, maxStripeCount)
	}
	step := uint64(request.StripeCount)
	next := request.AfterIndex + 1
	next += (uint64(request.Stripe) + step - next%step) % step
	for {
		applied := reader.GetBatchChannel(next)
		group, err := ReadGroup(reader, encode, next, step)
		if errors.Is(err, store.ErrTrimmed) {
			return status.Error(codes.OutOfRange, err.Error())
		} else if err != nil {
			return err
		}
		if len(group.Batches) == 0 {
			select {
			case <-stream.Context().Done():
				return nil
			case <-applied:
				continue
			}
		}
		next += step * uint64(len(group.Batches))
		if err := stream.Send(group); err != nil {
			return err
		}
	}
}

// ReadGroup returns the batches at first, first+step and so on, up to the head or about maxGroupSize.
func ReadGroup(reader *store.Reader, encode func(batch.Batch) []byte, first, step uint64) (*peerpb.BatchGroup, error) {
	group := &peerpb.BatchGroup{}
	// The other stripes' batches are read too: one long read of the disk costs less than many short ones.
	batches, err := reader.ReadBatches(first-1, maxGroupSize*int(step))
	for index := 0; index < len(batches); index += int(step) {
		group.Batches = append(group.Batches, encode(batches[index]))
	}
	return group, err
}

// Subscription asks one upstream for the batches after AfterIndex.
type Subscription struct {
	Pool            *transport.Pool
	Address         string
	Region          string
	AfterIndex      uint64
	ConnectionCount int
}

// Receive passes each batch to deliver until ctx ends or a stream fails, and
// returns the cause. deliver is called by one goroutine for each connection,
// and is expected to order the batches with a stripe.Merger.
func (s Subscription) Receive(ctx context.Context, deliver func(context.Context, batch.Batch) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for index := range s.ConnectionCount {
		request := &peerpb.SubscribeRequest{AfterIndex: s.AfterIndex, Stripe: uint32(index), StripeCount: uint32(s.ConnectionCount)}
		group.Go(func() error {
			return s.Pool.UseTarget(transport.Target{Address: s.Address, Region: s.Region, Class: transport.ClassJournal}, func(connection *grpc.ClientConn) error {
				return receiveStripe(ctx, connection, request, deliver)
			})
		})
	}
	return group.Wait()
}

func receiveStripe(
	ctx context.Context, connection *grpc.ClientConn, request *peerpb.SubscribeRequest, deliver func(context.Context, batch.Batch) error,
) error {
	stream, err := peerpb.NewReplicationClient(connection).Subscribe(ctx, request)
	if err != nil {
		return err
	}
	for {
		group, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, data := range group.Batches {
			received, err := batch.Unpack(data)
			if err != nil {
				return fmt.Errorf("upstream sent an invalid batch: %w", err)
			}
			if err := deliver(ctx, received); err != nil {
				return err
			}
		}
	}
}
