package replica

import (
	"context"
	"errors"

	"github.com/dosmark/tidemark/internal/model/kv"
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
	if err == nil && request.WithValues {
		response.MissingValueCount, err = countMissingValues(ctx, reader)
	} else {
		response.MissingValueCount = uint64(head.MissingCount)
	}
	return response, errors.Join(err, ctx.Err())
}

// countMissingValues reads every value, and the store marks a corrupt one for
// repair. Pages are read at the head, because a scan can outlast the history.
func countMissingValues(ctx context.Context, reader *store.Reader) (missingCount uint64, err error) {
	const pageLength = 1000
	var value []byte
	for remaining, visitedCount := kv.NewPrefixRange(nil), pageLength; visitedCount == pageLength && err == nil; {
		visitedCount = 0
		err = reader.Scan(remaining, store.ScanOptions{}, func(record kv.Record) bool {
			current, err := reader.Get(record.Key, store.HeadCursor, value)
			if errors.Is(err, store.ErrValueMissing) {
				missingCount++
			}
			value = current.Value
			if visitedCount++; visitedCount == pageLength {
				remaining.Key = append(append([]byte(nil), record.Key...), 0)
			}
			return visitedCount < pageLength && ctx.Err() == nil
		})
	}
	return missingCount, err
}
