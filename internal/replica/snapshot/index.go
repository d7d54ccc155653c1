package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	renewalInterval = time.Second
	// minProgressSize exceeds the size of the responses to the renewals of one stallTimeout, which share the connection with the chunks.
	minProgressSize = 2 << 10
	// maxQueuedChunkCount is several chunks for each of the store's workers.
	maxQueuedChunkCount = 32
)

var (
	errStalled    = fmt.Errorf("the source sent less than %d bytes in %v", minProgressSize, stallTimeout)
	errCutTrimmed = errors.New("the source has trimmed the batches after the staged index")
)

// IndexTransfer copies the index of Source into Store.
type IndexTransfer struct {
	Store        *store.Store
	Pool         *transport.Pool
	Source       *peerpb.Peer
	WithRequests bool
	// OnReceive is called with the size of each chunk.
	OnReceive func(size int)
	// FetchHash, if set, returns a voter's hash of the state after the batch at index, or nil if the cluster's format version has none.
	FetchHash func(ctx context.Context, index uint64) ([]byte, error)
	// WaitForValues, if set, is called while the index at cut is staged in Store. If it
	// returns true, a newer index is staged in its place. Otherwise that one is committed.
	WaitForValues func(ctx context.Context, cut batch.Position) (needsNewerIndex bool)
}

// Install replaces the store's index with the source's, or changes nothing.
// On success it calls whilePinned, until whose return the source retains the
// batches after the cut.
func (t IndexTransfer) Install(ctx context.Context, whilePinned func()) error {
	err := t.transferIndex(ctx, whilePinned)
	for errors.Is(err, errCutTrimmed) {
		err = t.transferIndex(ctx, whilePinned)
	}
	if err != nil && t.WaitForValues != nil {
		t.Store.DiscardStagedIndex()
	}
	return err
}

func (t IndexTransfer) transferIndex(ctx context.Context, whilePinned func()) error {
	if err := t.checkDisk(); err != nil {
		return err
	}
	var progress transport.Progress
	return t.Pool.UseTargetWithProgress(newTarget(t.Source, transport.ClassBulk), &progress, func(connection *grpc.ClientConn) error {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		stopWatch := progress.WatchSilence(stallTimeout, func() { cancel(errStalled) })
		defer stopWatch()
		stream, err := peerpb.NewReplicationClient(connection).OpenSnapshot(ctx, &peerpb.OpenSnapshotRequest{WithRequests: t.WithRequests})
		if err != nil {
			return err
		}
		header, err := stream.Recv()
		if err != nil {
			return err
		}
		progress.SetMinSize(minProgressSize)
		go renewSnapshot(ctx, connection, header.SnapshotId)
		install := t.Store.BeginInstall()
		check := hashCheck{install: install, fetchHash: t.FetchHash}
		err = receiveChunks(ctx, connection, header.SnapshotId, func(chunks [][]byte) error {
			for _, chunk := range chunks {
				t.OnReceive(len(chunk))
			}
			defer check.startFetch(ctx, cancel)
			return install.AddChunks(chunks)
		})
		if err != nil {
			return errors.Join(context.Cause(ctx), err)
		}
		stopWatch()
		if err := check.verifySnapshot(ctx); err != nil {
			return err
		}
		if err := t.commitIndex(ctx, install); err != nil {
			return err
		}
		whilePinned()
		return nil
	})
}

func (t IndexTransfer) commitIndex(ctx context.Context, install *store.Install) error {
	if t.WaitForValues != nil {
		cut, err := install.Stage()
		if err != nil {
			return err
		}
		if t.WaitForValues(ctx, cut) {
			return errCutTrimmed
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	if err := t.checkDisk(); err != nil {
		return err
	}
	return install.Commit()
}

// checkDisk keeps a store that can answer reads from exchanging its state for one whose values it cannot store.
func (t IndexTransfer) checkDisk() error {
	if t.Store.GetHead().Index == 0 {
		return nil
	}
	return t.Store.ProbeDisk()
}

// renewSnapshot keeps a snapshot open until ctx ends. The source sees neither the
// progress of the chunks that are already in the connection's buffers, nor that of the tail.
func renewSnapshot(ctx context.Context, connection *grpc.ClientConn, snapshotID uint64) {
	for clock.Sleep(ctx, renewalInterval) {
		// Only the request matters, and the response waits behind the chunks.
		callContext, cancel := context.WithTimeout(ctx, renewalInterval)
		_, _ = peerpb.NewReplicationClient(connection).RenewSnapshot(callContext, &peerpb.RenewSnapshotRequest{SnapshotId: snapshotID})
		cancel()
	}
}

// receiveChunks passes the chunks of an open snapshot to addChunks. Each call gets those that arrived during the previous one.
func receiveChunks(ctx context.Context, connection *grpc.ClientConn, snapshotID uint64, addChunks func([][]byte) error) error {
	group, ctx := errgroup.WithContext(ctx)
	received := make(chan []byte, maxQueuedChunkCount)
	group.Go(func() error {
		defer close(received)
		return readChunks(ctx, connection, snapshotID, received)
	})
	group.Go(func() error {
		for first := range received {
			chunks := [][]byte{first}
			for range len(received) {
				chunks = append(chunks, <-received)
			}
			if err := addChunks(chunks); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

func readChunks(ctx context.Context, connection *grpc.ClientConn, snapshotID uint64, received chan<- []byte) error {
	stream, err := peerpb.NewReplicationClient(connection).ReadSnapshot(ctx, &peerpb.ReadSnapshotRequest{SnapshotId: snapshotID})
	if err != nil {
		return err
	}
	for {
		chunk, err := stream.Recv()
		if err == io.EOF { //nolint:errorlint // gRPC returns io.EOF itself; a wrapped one is a truncated chunk.
			return nil
		} else if err != nil {
			return err
		}
		select {
		case received <- chunk.Data:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
