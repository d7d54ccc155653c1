package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

// The numbers behind these constants are in journal/client-batching.md.
const (
	// maxGetBatchKeys is small enough that, under load, the node, the network and
	// the callbacks each work on a different batch.
	maxGetBatchKeys = 128
	// partialBatchWindow holds back a batch that is not full while this many are
	// in flight. Batches grow as load rises, and a lone get is sent at once.
	partialBatchWindow = 4
	// streamRotationKeys moves new gets to the next stream each time a batch has
	// grown by this much. Light load stays on one stream, and still forms batches.
	streamRotationKeys = 32
	// maxGetBatches bounds the batches of a stream, in flight or not.
	maxGetBatches = 32
)

type pendingGet struct {
	ctx      context.Context
	key      string
	callback func(GetResult, error)
	// isBlocking is true if a call of Get waits for the result.
	isBlocking bool
}

// getStream coalesces concurrent gets into the batches of one StreamGets call,
// which starts with the first get.
type getStream struct {
	client          *Client
	session         *session
	connectionIndex int
	sendable        syncutil.Wakeup
	hasSpace        syncutil.Signal
	// receiveSequence increases before and after each wait for a message, so it is odd during the wait.
	receiveSequence atomic.Uint64

	mutex sync.Mutex
	// batches holds every unanswered get, oldest first. The first sentCount are in flight.
	batches   [][]pendingGet
	sentCount int
	// spares holds the empty arrays of answered batches.
	spares  [][]pendingGet
	started bool
	closed  bool
}

func newGetStream(s *session, connectionIndex int) *getStream {
	return &getStream{client: s.client, session: s, connectionIndex: connectionIndex, sendable: syncutil.NewWakeup()}
}

// enqueueGet returns false if the get was not queued and should be offered again.
func (s *session) enqueueGet(get pendingGet) (queued bool, err error) {
	index := s.getStreamIndex.Load()
	batchLength, hasSpace := s.getStreams[index%uint32(len(s.getStreams))].appendGet(get)
	if batchLength%streamRotationKeys == 0 {
		s.getStreamIndex.CompareAndSwap(index, index+1)
	}
	if hasSpace != nil {
		select {
		case <-hasSpace:
		case <-get.ctx.Done():
			return false, context.Cause(get.ctx)
		}
	}
	return batchLength > 0, nil
}

// appendGet returns the new length of the batch that took the get, or 0 if the
// stream is closed or full. In the second case it also returns a channel to wait on.
func (g *getStream) appendGet(get pendingGet) (batchLength int, hasSpace <-chan struct{}) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.closed {
		return 0, nil
	}
	if len(g.batches) == g.sentCount || len(g.batches[len(g.batches)-1]) == maxGetBatchKeys {
		if len(g.batches) == maxGetBatches {
			return 0, g.hasSpace.GetChannel()
		}
		g.openBatchLocked()
	}
	batch := &g.batches[len(g.batches)-1]
	*batch = append(*batch, get)
	if (len(*batch) == 1 || len(*batch) == maxGetBatchKeys) && g.isSendableLocked() {
		g.sendable.Notify()
	}
	return len(*batch), nil
}

func (g *getStream) openBatchLocked() {
	if !g.started {
		g.started = true
		g.client.workers.Go(g.serveBatches)
	}
	var batch []pendingGet
	if last := len(g.spares) - 1; last >= 0 {
		batch, g.spares = g.spares[last], g.spares[:last]
	}
	g.batches = append(g.batches, batch)
}

func (g *getStream) isSendableLocked() bool {
	return g.sentCount < len(g.batches) && (g.sentCount < partialBatchWindow || len(g.batches[g.sentCount]) == maxGetBatchKeys)
}

// encodeNextBatch fills message and marks its batch as sent, if one is due.
func (g *getStream) encodeNextBatch(message *api.GetBatch) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isSendableLocked() {
		return false
	}
	message.Keys, message.KeySizes = message.Keys[:0], message.KeySizes[:0]
	for _, get := range g.batches[g.sentCount] {
		message.Keys = append(message.Keys, get.key...)
		message.KeySizes = append(message.KeySizes, uint32(len(get.key)))
	}
	g.sentCount++
	return true
}

// getOldestBatch returns nil if no batch is in flight.
func (g *getStream) getOldestBatch() []pendingGet {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.sentCount == 0 {
		return nil
	}
	return g.batches[0]
}

func (g *getStream) releaseOldestBatch() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	clear(g.batches[0])
	g.spares = append(g.spares, g.batches[0][:0])
	g.batches = slices.Delete(g.batches, 0, 1)
	g.sentCount--
	if g.isSendableLocked() {
		g.sendable.Notify()
	}
	g.hasSpace.Broadcast()
}

// closeQueue makes appendGet refuse, so that batches no longer changes.
func (g *getStream) closeQueue() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.closed = true
	g.hasSpace.Broadcast()
}

// serveBatches serves the batches until the stream fails, which ends the session. It then
// retries every unanswered get. A silent or stale stream is replaced within the session.
func (g *getStream) serveBatches() {
	for mustReopen := true; mustReopen; {
		ctx, cancel := context.WithCancelCause(g.session.ctx)
		var tasks sync.WaitGroup
		answeredCount := 0
		stream, err := g.session.useReadConnection(g.connectionIndex).StreamGets(rpc.RequestChunks(ctx))
		if err == nil {
			tasks.Go(func() { g.sendBatches(ctx, stream) })
			tasks.Go(func() { g.cancelAfterSilence(ctx, cancel) })
			answeredCount, err = g.receiveResults(stream)
		}
		cancel(err)
		// Internal is a reset by a proxy, such as nginx at its limit on the size of a request.
		mustReopen = errors.Is(context.Cause(ctx), errUnhealthyStream) || status.Code(err) == codes.Internal && clock.Sleep(g.session.ctx, retryDelay)
		if !mustReopen {
			g.session.endSession(convertStatus(err))
			g.closeQueue()
		}
		tasks.Wait()
		g.client.retryGets(g.takeUnanswered()[answeredCount:])
	}
}

// takeUnanswered empties the queue, and returns its gets.
func (g *getStream) takeUnanswered() []pendingGet {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	gets := slices.Concat(g.batches...)
	g.batches, g.sentCount = nil, 0
	g.hasSpace.Broadcast()
	return gets
}

// cancelAfterSilence calls cancel once a batch in flight has had no response for readSilenceTimeout.
func (g *getStream) cancelAfterSilence(ctx context.Context, cancel context.CancelCauseFunc) {
	const checkInterval = readSilenceTimeout / 8
	var previousSequence uint64
	for progressTime := time.Now(); clock.Sleep(ctx, checkInterval); {
		sequence := g.receiveSequence.Load()
		if sequence != previousSequence || sequence%2 == 0 || g.getOldestBatch() == nil {
			previousSequence, progressTime = sequence, time.Now()
		} else if time.Since(progressTime) >= readSilenceTimeout {
			cancel(errUnhealthyStream)
		}
	}
}

func (g *getStream) sendBatches(ctx context.Context, stream api.Tidemark_StreamGetsClient) {
	var message api.GetBatch
	for {
		select {
		case <-g.sendable:
		case <-ctx.Done():
			return
		}
		for g.encodeNextBatch(&message) {
			message.Options = g.client.buildReadOptions(g.session)
			if stream.Send(&message) != nil {
				return // Recv reports the cause.
			}
		}
	}
}

// receiveResults answers the batches in flight until the stream fails, and
// returns how many gets of the oldest batch it has answered.
func (g *getStream) receiveResults(stream api.Tidemark_StreamGetsClient) (answeredCount int, err error) {
	var message api.GetResultBatch
	var staleness streamStaleness
	for {
		message = api.GetResultBatch{Versions: message.Versions[:0], ValueSizes: message.ValueSizes[:0], Values: message.Values[:0]}
		g.receiveSequence.Add(1)
		err := rpc.ReceiveChunks(stream, &message, func() { g.receiveSequence.Add(2) })
		g.receiveSequence.Add(1)
		if err != nil {
			return answeredCount, err
		}
		remaining := g.getOldestBatch()[answeredCount:]
		if !isWellFormed(&message, len(remaining)) {
			return answeredCount, errMalformedResponse
		}
		if message.Failed {
			g.client.retryGets(remaining)
		} else {
			g.deliverResults(&message, remaining)
		}
		answeredCount += len(message.Versions)
		if message.Failed || len(message.Versions) == len(remaining) {
			answeredCount = 0
			g.releaseOldestBatch()
		}
		if staleness.observeHeader(g.session, message.Header) {
			return answeredCount, errUnhealthyStream
		}
	}
}

func isWellFormed(message *api.GetResultBatch, remainingCount int) bool {
	totalSize := 0
	for _, size := range message.ValueSizes {
		totalSize += int(size)
	}
	resultCount := len(message.Versions)
	return remainingCount > 0 && resultCount <= remainingCount &&
		resultCount == len(message.ValueSizes) && totalSize == len(message.Values)
}

func (g *getStream) deliverResults(message *api.GetResultBatch, gets []pendingGet) {
	result := GetResult{Header: g.client.acceptHeader(message.Header)}
	values, leased := message.Values, message.Leased
	for i, version := range message.Versions {
		size := message.ValueSizes[i]
		result.Record = Record{Key: gets[i].key, Version: version}
		if size > 0 {
			result.Value, values = values[:size:size], values[size:]
		}
		if len(leased) > 0 && int(leased[0].Index) == i {
			result.HasLease, result.TTL = true, time.Duration(leased[0].TtlMs)*time.Millisecond
			leased = leased[1:]
		}
		gets[i].callback(result, nil)
	}
}
