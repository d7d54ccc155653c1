package snapshot

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

const (
	maxFetchCount = 16
	// maxFetchLength keeps a response within the message limit even if every value has the largest size.
	maxFetchLength = batch.MaxSize / kv.MaxValueSize
	// fetchTimeout is how long a read waits for a silent peer before it asks the next.
	fetchTimeout = 2 * time.Second
	// maxStreamIdleTime is how long a stream holds one of its source's permits between two requests.
	maxStreamIdleTime = 2 * maxJournalSilence
)

// ErrValueUnavailable reports that no peer supplied a value. Either a later
// write has superseded it, or the peers that hold it cannot be reached.
var ErrValueUnavailable = errors.New("no peer has the value")

// FetchValues stores the values of references now, for a read that needs them.
// Its error wraps store.ErrValueMissing only if every peer has answered. After store.ErrBacklogFull,
// the first value that a peer supplied is still readable for a short time; see store.Store.CacheValues.
func (c *Copier) FetchValues(ctx context.Context, references []store.ValueRef) error {
	if err := c.fetchPermits.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.fetchPermits.Release(1)
	buffers := transferBufferPool.Get()
	defer transferBufferPool.Put(buffers)
	var failures []error
	var backlogErr error
	peers := c.options.Topology.ListFetchSources()
	for _, peer := range peers {
		var absent []store.ValueRef
		err := c.useValueStream(ctx, peer, transport.ClassJournal, fetchTimeout, references, func(readValues readValuesFunc) error {
			for len(references) > 0 {
				requested := references[:min(len(references), maxFetchLength)]
				buffers.BuildRequest(requested).IsUrgent = true
				response, err := readValues(buffers)
				if err != nil {
					return err
				}
				lacked, err := buffers.StoreValues(c.options.Store, requested, response)
				if errors.Is(err, store.ErrBacklogFull) {
					backlogErr, references = err, requested // Further values would only evict these.
					err = c.options.Store.CacheValues(buffers.records)
				}
				if err != nil {
					return err
				}
				absent, references = append(absent, lacked...), references[len(requested):]
			}
			return nil
		})
		c.reportForgery(peer, err)
		references = append(absent, references...)
		if len(references) == 0 || ctx.Err() != nil {
			break
		}
		if err != nil {
			if _, isStatus := status.FromError(err); isStatus {
				err = errors.New(rpc.DescribeError(err)) // gRPC would return a wrapped status to the reader, as that of its own call.
			}
			failures = append(failures, fmt.Errorf("%s: %w", peer.Name, err))
		}
	}
	if len(references) == 0 {
		return backlogErr
	}
	if backlogErr != nil {
		failures = append(failures, backlogErr)
	}
	if len(peers) > 0 && len(failures) == 0 && ctx.Err() == nil {
		failures = append(failures, store.ErrValueMissing)
	}
	return errors.Join(fmt.Errorf("%w at version %d", ErrValueUnavailable, references[0].Version), ctx.Err(), errors.Join(failures...))
}

// readValuesFunc sends the request in buffers and waits for its response, which is valid until buffers is used again.
type readValuesFunc func(buffers *TransferBuffers) (*peerpb.ReadValuesResponse, error)

// useValueStream calls use with a ReadValues stream to peer, for references or, if that is nil, for current values.
// A request fails once no byte has arrived for timeout.
// The stream is closed while use is slow, as under a rate limit or on a slow disk, so that the source can serve others (I11).
func (c *Copier) useValueStream(ctx context.Context, peer *peerpb.Peer, class transport.Class, timeout time.Duration, references []store.ValueRef, use func(readValuesFunc) error) error {
	var useErr error
	var progress transport.Progress
	pool := c.options.Pool
	if c.NeedsVoters(references...) {
		pool = c.options.VoterPool
	}
	err := pool.UseTargetWithProgress(newTarget(peer, class), &progress, func(connection *grpc.ClientConn) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var stream valueStream
		useErr = use(func(buffers *TransferBuffers) (*peerpb.ReadValuesResponse, error) {
			stopWatch := progress.WatchSilence(timeout, cancel)
			defer stopWatch()
			if err := stream.beginRequest(ctx, connection); err != nil {
				return nil, err
			}
			defer stream.endRequest()
			_ = stream.Send(&buffers.request) // Recv returns the cause of a failure.
			response := buffers.resetResponse()
			err := rpc.ReceiveInto(&buffers.received, stream, response)
			c.options.Topology.CountBootstrapBytes(peer, response.GetValuesSize())
			if err == nil && pool != c.options.VoterPool && c.NeedsVoters(references...) {
				err = errors.New("the format version has been raised, so the remaining values must come from a voter")
			}
			return response, err
		})
		if isBusy(useErr) {
			return nil // The connection is sound, and will be needed again.
		}
		return useErr
	})
	if err != nil {
		return err
	}
	return useErr
}

// valueStream is a ReadValues stream that closes after maxStreamIdleTime without a request. The zero value is closed.
type valueStream struct {
	peerpb.Replication_ReadValuesClient
	cancel    context.CancelFunc
	idleTimer *time.Timer
}

// beginRequest opens the stream if it is closed.
func (s *valueStream) beginRequest(ctx context.Context, connection *grpc.ClientConn) (err error) {
	if s.idleTimer == nil || !s.idleTimer.Stop() {
		ctx, s.cancel = context.WithCancel(ctx)
		s.Replication_ReadValuesClient, err = peerpb.NewReplicationClient(connection).ReadValues(ctx)
	}
	return err
}

func (s *valueStream) endRequest() { s.idleTimer = time.AfterFunc(maxStreamIdleTime, s.cancel) }

func newTarget(peer *peerpb.Peer, class transport.Class) transport.Target {
	return transport.Target{Address: peer.Address, Region: peer.Region, Class: class}
}

func isBusy(err error) bool { return status.Code(err) == codes.ResourceExhausted }
