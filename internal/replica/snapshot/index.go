package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

var errStalled = fmt.Errorf("the source sent nothing for %v", stallTimeout)

// IndexTransfer copies the index of Source into Store.
type IndexTransfer struct {
	Store        *store.Store
	Pool         *transport.Pool
	Source       *peerpb.Peer
	WithRequests bool
	// OnReceive is called with the size of each chunk.
	OnReceive func(size int)
}

// Install replaces the store's index with the source's, or changes nothing.
// On success it calls whilePinned, until whose return the source retains the
// batches after the cut, for at most stallTimeout.
func (t IndexTransfer) Install(ctx context.Context, whilePinned func()) error {
	return t.Pool.UseTarget(newTarget(t.Source, transport.ClassBulk), func(connection *grpc.ClientConn) error {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		stall := time.AfterFunc(stallTimeout, func() { cancel(errStalled) })
		defer stall.Stop()
		stream, err := peerpb.NewReplicationClient(connection).OpenSnapshot(ctx, &peerpb.OpenSnapshotRequest{WithRequests: t.WithRequests})
		if err != nil {
			return err
		}
		header, err := stream.Recv()
		if err != nil {
			return err
		}
		install := t.Store.BeginInstall()
		err = receiveChunks(ctx, connection, header.SnapshotId, func(chunk []byte) error {
			stall.Reset(stallTimeout)
			t.OnReceive(len(chunk))
			return install.AddChunk(chunk)
		})
		if err != nil {
			return errors.Join(context.Cause(ctx), err)
		}
		if err := install.Commit(); err != nil {
			return err
		}
		whilePinned()
		return nil
	})
}

// receiveChunks passes the chunks of an open snapshot to addChunk.
func receiveChunks(ctx context.Context, connection *grpc.ClientConn, snapshotID uint64, addChunk func([]byte) error) error {
	stream, err := peerpb.NewReplicationClient(connection).ReadSnapshot(ctx, &peerpb.ReadSnapshotRequest{SnapshotId: snapshotID})
	for err == nil {
		var chunk *peerpb.SnapshotChunk
		if chunk, err = stream.Recv(); err == nil {
			err = addChunk(chunk.Data)
		}
	}
	if err == io.EOF { //nolint:errorlint // gRPC returns io.EOF itself; a wrapped one is a truncated chunk.
		return nil
	}
	return err
}
