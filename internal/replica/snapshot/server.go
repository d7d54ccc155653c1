package snapshot

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// maxExportCount is small so that a crowd of joiners waits for the first
	// of them, which then export too, instead of sharing one source's link.
	maxExportCount = 2
	// maxCopyStreamCount admits two joiners at full speed, so that the fast machines
	// of a crowd can send more than they receive. See maxExportCount.
	maxCopyStreamCount = 2 * copyWorkerCount
	// stallTimeout ends a transfer whose other end makes no progress, which frees its permit and its pin (I10).
	stallTimeout = 5 * time.Second
	// maxExportPriorityTime is how long an export may delay the copies of values, so that a slow joiner does not stop them (I11).
	maxExportPriorityTime = 2 * time.Second
	// maxOverloadWait bounds the wait of one request for an overloaded node, so that a copy from it still ends.
	maxOverloadWait      = 25 * time.Millisecond
	overloadPollInterval = 2 * time.Millisecond
)

// Server implements the snapshot and value methods of peerpb.ReplicationServer.
type Server struct {
	// IsOverloaded, if set, reports whether the node applies batches late. Copies of values then wait.
	IsOverloaded func() bool

	reader           *store.Reader
	getMissingRanges func() []*peerpb.VersionRange
	exportPermits    permits
	copyPermits      permits

	// priorityCount is the number of exports for which the copies of values wait. priorityEnded follows each decrease.
	priorityCount atomic.Int32
	priorityEnded syncutil.Signal

	exports sync.Map // From snapshot ID to *openExport.
}

// permits is a counting semaphore.
type permits chan struct{}

// tryAcquire returns an idempotent function that releases the permit, or nil if none is free.
func (s permits) tryAcquire() (release func()) {
	select {
	case s <- struct{}{}:
		return sync.OnceFunc(func() { <-s })
	default:
		return nil
	}
}

// openExport hands the chunks of one export to any number of streams.
type openExport struct {
	// stall fires when the export was neither read nor renewed for stallTimeout.
	stall         *time.Timer
	releasePermit func()

	mutex sync.Mutex
	// export is nil once it is closed.
	export       *store.Export
	nextSequence uint64
}

// NewServer returns a server for reader. getMissingRanges says which values the node cannot offer.
func NewServer(reader *store.Reader, getMissingRanges func() []*peerpb.VersionRange) *Server {
	return &Server{
		reader:           reader,
		getMissingRanges: getMissingRanges,
		exportPermits:    make(permits, maxExportCount),
		copyPermits:      make(permits, maxCopyStreamCount),
	}
}

// IsExporting reports whether OpenSnapshot would be refused now.
func (s *Server) IsExporting() bool { return len(s.exportPermits) == cap(s.exportPermits) }

// OpenSnapshot implements peerpb.ReplicationServer.
func (s *Server) OpenSnapshot(request *peerpb.OpenSnapshotRequest, stream peerpb.Replication_OpenSnapshotServer) error {
	releasePermit := s.exportPermits.tryAcquire()
	if releasePermit == nil {
		return status.Errorf(codes.ResourceExhausted, "%d snapshots are already being sent", maxExportCount)
	}
	defer releasePermit()
	export, err := s.reader.ExportSnapshot(request.WithRequests)
	if err != nil {
		return err
	}
	endPriority := s.beginPriority()
	defer endPriority()
	opened := &openExport{export: export, stall: time.NewTimer(stallTimeout), releasePermit: func() { releasePermit(); endPriority() }}
	defer opened.closeExport()
	id := rand.Uint64()
	s.exports.Store(id, opened)
	defer s.exports.Delete(id)
	if err := stream.Send(&peerpb.SnapshotHeader{SnapshotId: id}); err != nil {
		return err
	}
	select {
	case <-stream.Context().Done():
		return nil
	case <-opened.stall.C:
		return status.Errorf(codes.DeadlineExceeded, "the snapshot was neither read nor renewed for %v", stallTimeout)
	}
}

// beginPriority delays the copies of values until end is called, or for maxExportPriorityTime. A joiner
// without an index neither serves nor sends, and an export would get only one stream's share of the link.
func (s *Server) beginPriority() (end func()) {
	s.priorityCount.Add(1)
	end = sync.OnceFunc(func() {
		s.priorityCount.Add(-1)
		s.priorityEnded.Broadcast()
	})
	time.AfterFunc(maxExportPriorityTime, end)
	return end
}

// waitForExports returns once no export has priority, or after maxExportPriorityTime.
func (s *Server) waitForExports(ctx context.Context) {
	for deadline := time.Now().Add(maxExportPriorityTime); ctx.Err() == nil && time.Now().Before(deadline); {
		ended := s.priorityEnded.GetChannel()
		if s.priorityCount.Load() == 0 {
			return
		}
		syncutil.Wait(ctx, ended, time.Until(deadline))
	}
}

// waitForCapacity returns once the node is not overloaded, or after maxOverloadWait. A copy competes with the journal for the
// device and the processors. The joiner's window sees neither, and the node's clients would wait for the journal.
func (s *Server) waitForCapacity(ctx context.Context) {
	for deadline := time.Now().Add(maxOverloadWait); s.IsOverloaded != nil && s.IsOverloaded() && time.Now().Before(deadline); {
		if !clock.Sleep(ctx, overloadPollInterval) {
			return
		}
	}
}

func (s *Server) findExport(snapshotID uint64) (*openExport, error) {
	opened, isOpen := s.exports.Load(snapshotID)
	if !isOpen {
		return nil, status.Errorf(codes.NotFound, "snapshot %d is not open", snapshotID)
	}
	return opened.(*openExport), nil
}

// RenewSnapshot implements peerpb.ReplicationServer.
func (s *Server) RenewSnapshot(_ context.Context, request *peerpb.RenewSnapshotRequest) (*peerpb.RenewSnapshotResponse, error) {
	opened, err := s.findExport(request.SnapshotId)
	if err != nil {
		return nil, err
	}
	opened.stall.Reset(stallTimeout)
	return &peerpb.RenewSnapshotResponse{}, nil
}

// ReadSnapshot implements peerpb.ReplicationServer.
func (s *Server) ReadSnapshot(request *peerpb.ReadSnapshotRequest, stream peerpb.Replication_ReadSnapshotServer) error {
	opened, err := s.findExport(request.SnapshotId)
	if err != nil {
		return err
	}
	for {
		chunk, err := opened.readChunk()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := stream.Send(chunk); err != nil {
			return err
		}
	}
}

func (e *openExport) readChunk() (*peerpb.SnapshotChunk, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.export == nil {
		return nil, status.Error(codes.NotFound, "the snapshot was closed")
	}
	data, err := e.export.ReadChunk()
	if err != nil {
		e.releasePermit()
		return nil, err
	}
	e.stall.Reset(stallTimeout)
	e.nextSequence++
	return &peerpb.SnapshotChunk{Sequence: e.nextSequence - 1, Data: data}, nil
}

func (e *openExport) closeExport() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.export.Close()
	e.export = nil
}

// ReadValues implements peerpb.ReplicationServer.
func (s *Server) ReadValues(stream peerpb.Replication_ReadValuesServer) error {
	buffers := transferBufferPool.Get() // Send copies the values.
	defer transferBufferPool.Put(buffers)
	request := buffers.resetRequest()
	if err := stream.RecvMsg(request); err != nil {
		return err
	}
	var missingRanges []*peerpb.VersionRange
	releasePermit := func() {}
	if !request.IsUrgent {
		// A complete node may be serving clients, so it admits one joiner's streams only.
		if s.reader.GetHead().IsComplete() && len(s.copyPermits) >= copyWorkerCount {
			return status.Errorf(codes.ResourceExhausted, "%d copies are already being sent", copyWorkerCount)
		}
		if releasePermit = s.copyPermits.tryAcquire(); releasePermit == nil {
			return status.Errorf(codes.ResourceExhausted, "%d copies are already being sent", maxCopyStreamCount)
		}
		missingRanges = s.getMissingRanges()
	}
	defer releasePermit()
	stall := time.AfterFunc(stallTimeout, releasePermit)
	defer stall.Stop()
	for {
		startedAt := time.Now()
		if !request.IsUrgent {
			s.waitForExports(stream.Context())
			s.waitForCapacity(stream.Context())
		}
		response, err := buffers.AnswerRequest(s.reader, request)
		if err != nil {
			return err
		}
		response.MissingRanges, missingRanges = missingRanges, nil
		response.ReadNanos = int64(time.Since(startedAt))
		if err := stream.Send(response); err != nil {
			return err
		}
		request = buffers.resetRequest()
		if err := stream.RecvMsg(request); err != nil {
			return nil // The caller has what it needs, or is gone.
		}
		stall.Reset(stallTimeout)
	}
}
