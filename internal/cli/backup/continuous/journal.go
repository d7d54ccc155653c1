package continuous

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

const (
	// An object is stored flushInterval after it was begun. If it changes nothing, it waits for idleFlushInterval, which saves requests.
	flushInterval     = time.Second
	idleFlushInterval = 10 * time.Second
	// maxObjectSize counts unpacked batches, which a restore holds in memory.
	maxObjectSize = 32 << 20
	// responseQueueLength bounds the responses, of about 1 MiB at most, that are received during an upload (I10).
	responseQueueLength = 32
	// skipDelay lets an endpoint restart before the follower pays for a snapshot.
	skipDelay = 15 * time.Second
	// finalFlushTimeout bounds the last upload of a follower that is stopping.
	finalFlushTimeout = 5 * time.Second
)

// packedResponse is the batches of one response of a node.
type packedResponse struct {
	batches     []batch.Batch
	purgeCursor uint64
}

// pendingObject is the batches after Follower.position that are not stored yet.
type pendingObject struct {
	content      []byte
	unpackedSize int
	last         batch.Position
	// lastTime is the zero time if no batch has one.
	lastTime   time.Time
	startTime  time.Time
	hasChanges bool
}

func (p *pendingObject) appendBatch(next batch.Batch) {
	if len(p.content) == 0 {
		p.startTime = time.Now()
	}
	p.content, p.last = wire.AppendSized(p.content, next.PackWhole()), next.GetPosition()
	p.unpackedSize += next.GetSize()
	if !next.GetTime().IsZero() {
		p.lastTime = next.GetTime()
	}
	p.hasChanges = p.hasChanges || p.last.Cursor > next.GetPreviousCursor() || len(next.GetEncodedStateChanges()) > 0
	for entry := range next.GetEntries() {
		if p.hasChanges {
			break
		}
		p.hasChanges = entry.IsRetained
	}
}

func (p *pendingObject) isDue() bool {
	age := time.Since(p.startTime)
	return len(p.content) > 0 && (age >= idleFlushInterval || p.hasChanges && age >= flushInterval)
}

// roundResult is what the endpoints have answered to one request for batches.
type roundResult struct {
	// err is that of the last endpoint.
	err error
	// trimmedCount is the number of endpoints that have said that they lack the batches. One that is unreachable may have them.
	trimmedCount int
}

// callEndpoints calls copyBatches with each endpoint until one is available, and has both the batches and capacity.
func (f *Follower) callEndpoints(ctx context.Context, copyBatches func(backup.Source) error) (result roundResult) {
	result.err = f.options.UseSource(ctx, f.clusterID, func(source backup.Source) error {
		err := copyBatches(source)
		switch status.Code(err) {
		case codes.OutOfRange:
			result.trimmedCount++
			fallthrough
		case codes.ResourceExhausted:
			return status.Error(codes.Unavailable, rpc.DescribeError(err))
		}
		return err
	})
	return result
}

// copyJournal returns only a permanent error, or that of ctx.
//
// If the endpoints that answer lack the next batch, it asks for a snapshot, and keeps asking for the batch until that is stored.
// The auditor then asks for the skipped batches.
func (f *Follower) copyJournal(ctx context.Context) error {
	for progressTime := time.Now(); ; {
		startIndex := f.position.Index
		result := f.callEndpoints(ctx, func(source backup.Source) error { return f.copyFromNode(ctx, source) })
		err := explainRefusal(result.err)
		if errors.As(err, new(permanentError)) || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
		if f.position.Index != startIndex {
			progressTime = time.Now()
		} else if result.trimmedCount >= f.options.EndpointCount || result.trimmedCount > 0 && time.Since(progressTime) >= f.skipDelay {
			snapshot := f.getSnapshot()
			if snapshot.Position.Index > startIndex {
				f.options.Logger.Warn("no endpoint has supplied the next batch, so the journal continues after a gap",
					"last_cursor", f.position.Cursor, "next_cursor", snapshot.Position.Cursor, "error", rpc.DescribeError(err))
				if err := f.skipToSnapshot(ctx, snapshot); err != nil {
					return err
				}
				continue
			}
			f.requestSnapshot(snapshot, fmt.Sprintf("no endpoint has supplied the batches after index %d", startIndex))
		}
		f.reportFailure("reading the journal", err)
		clock.Sleep(ctx, flushInterval)
	}
}

// copyFromNode stores the batches of one stream, and returns the error that has ended it.
func (f *Follower) copyFromNode(ctx context.Context, source backup.Source) error {
	streamContext, cancel := context.WithCancel(ctx)
	defer cancel()
	responses, position := make(chan packedResponse, responseQueueLength), f.position
	var streamError error
	go func() {
		defer close(responses)
		streamError = source.StreamJournal(streamContext, position, func(response *api.StreamJournalResponse) error {
			packed, err := packResponse(response, &position)
			if err != nil {
				return err
			}
			select {
			case responses <- packed:
				return nil
			case <-streamContext.Done():
				return streamContext.Err()
			}
		})
	}()
	var pending pendingObject
	ticker := time.NewTicker(flushInterval / 10)
	defer ticker.Stop()
	for {
		var err error
		select {
		case response, isOpen := <-responses:
			if !isOpen {
				return f.finishStream(ctx, &pending, streamError)
			}
			err = f.addResponse(ctx, &pending, response)
		case <-ticker.C:
		}
		// A backlog goes into one object, or a store that needs longer than flushInterval would receive ever more of them.
		finalIndex := f.finalIndex.Load()
		if err == nil && (len(responses) == 0 && pending.isDue() || f.position.Index < finalIndex && pending.last.Index >= finalIndex) {
			err = f.storeObject(ctx, &pending)
		}
		if errors.As(err, new(permanentError)) {
			return err
		} else if err != nil {
			return f.finishStream(ctx, &pending, err)
		}
	}
}

// finishStream stores what the stream has delivered, which may be the last batches of a lost cluster, and returns cause.
func (f *Follower) finishStream(ctx context.Context, pending *pendingObject, cause error) error {
	if ctx.Err() != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), finalFlushTimeout)
		defer cancel()
	}
	if err := f.storeObject(ctx, pending); err != nil {
		return err
	}
	return cause
}

// packResponse checks that the batches continue position, which it advances. It compresses them while the previous object is uploaded.
func packResponse(response *api.StreamJournalResponse, position *batch.Position) (packedResponse, error) {
	packed := packedResponse{purgeCursor: response.PurgeCursor}
	for _, data := range response.Batches {
		next, err := batch.Parse(data)
		if err == nil {
			err = next.CheckFollows(*position)
		}
		if err != nil {
			return packed, status.Errorf(codes.Unavailable, "the node sent an invalid batch after index %d: %v", position.Index, err)
		}
		next.PackWhole()
		packed.batches, *position = append(packed.batches, next), next.GetPosition()
	}
	return packed, nil
}

func (f *Follower) addResponse(ctx context.Context, pending *pendingObject, response packedResponse) error {
	latest := purge{cursor: response.purgeCursor}
	for _, next := range response.batches {
		pending.appendBatch(next)
		hasPurgedText := store.ExtendsPurge(next, response.purgeCursor)
		if hasPurgedText {
			latest.lastIndex = next.GetIndex()
		}
		// No object that holds purged text may reach beyond the next snapshot, or the retention would keep it.
		if hasPurgedText || pending.unpackedSize >= maxObjectSize {
			if err := f.storeObject(ctx, pending); err != nil {
				return err
			}
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.purge = purge{cursor: max(f.purge.cursor, latest.cursor), lastIndex: max(f.purge.lastIndex, latest.lastIndex)}
	if !pending.hasChanges && !pending.lastTime.IsZero() {
		f.status.Time = pending.lastTime // The stored state is still current.
	}
	return nil
}

// storeObject empties pending, and waits for as long as the store fails. The node's stream then stalls.
func (f *Follower) storeObject(ctx context.Context, pending *pendingObject) error {
	if len(pending.content) == 0 {
		return nil
	}
	err := f.retryTask(ctx, "storing the journal", maxJournalRetryDelay, func() error {
		if err := f.repository.writeJournalObject(ctx, f.position.Index+1, pending); err != nil {
			return err
		}
		return f.writeHead(ctx, pending.last)
	})
	if err != nil {
		return err
	}
	f.recordProgress(pending.last, pending.lastTime)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.journalSize += int64(len(pending.content))
	f.status.StoredSize += int64(len(pending.content))
	*pending = pendingObject{content: make([]byte, 0, len(pending.content))}
	return nil
}
