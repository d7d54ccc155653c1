package replica

import (
	"context"
	"errors"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

type inspectionServer struct {
	peerpb.UnsafeInspectionServer
	node *Replicator
}

func (s inspectionServer) Probe(_ context.Context, request *peerpb.ProbeRequest) (*peerpb.NodeStatus, error) {
	status := s.node.buildNodeStatus()
	if request.WithMissingRanges {
		status.MissingRanges = s.node.copier.GetMissingRanges()
	}
	if request.PositionIndex != 0 {
		if position, err := s.node.options.Store.GetPosition(request.PositionIndex); err == nil {
			status.RequestedPosition = peerpb.NewJournalPosition(position)
		}
	}
	return status, nil
}

// Verify sums the digest over the whole index. Apply only checks each change
// of the digest, which cannot find damage to a key that does not change.
func (s inspectionServer) Verify(ctx context.Context, request *peerpb.VerifyRequest) (*peerpb.VerifyResponse, error) {
	reader := s.node.options.Store.Reader
	head := reader.GetHead()
	response := &peerpb.VerifyResponse{Position: peerpb.NewJournalPosition(head.Position), ComputedDigest: head.State.GetDigest()}
	err := reader.Scan(kv.NewPrefixRange(nil), store.ScanOptions{Cursor: head.Cursor}, func(record kv.Record) bool {
		response.ComputedDigest += kv.HashRecord(record.Key, record.Metadata)
		return ctx.Err() == nil
	})
	if err := s.waitForHistoryCopies(ctx); err != nil {
		response.PendingHistory = err.Error()
	}
	if err == nil && request.WithValues {
		response.MissingValueCount, err = s.node.options.Store.VerifyFiles(ctx)
		if s.node.options.VerifyArchive != nil {
			response.DamagedHistoryFileCount = uint64(s.node.options.VerifyArchive(ctx))
		}
	} else {
		response.MissingValueCount = uint64(head.MissingCount)
	}
	return response, errors.Join(err, ctx.Err())
}

// waitForHistoryCopies allows a voter that has just started the time to ask the others.
func (s inspectionServer) waitForHistoryCopies(ctx context.Context) (err error) {
	if s.node.options.CheckHistoryCopies == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	for err = s.node.options.CheckHistoryCopies(); err != nil && clock.Sleep(ctx, retryInterval); {
		err = s.node.options.CheckHistoryCopies()
	}
	return err
}
