// Package bulk saves more operations than fit in one transaction.
package bulk

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
)

const (
	// chunkSize ends a chunk. With maxConcurrentChunks it keeps up to
	// 48 MiB in flight, which is 240 MB/s at a commit latency of 200 ms.
	chunkSize           = 512 << 10
	maxConcurrentChunks = 96
	retryDelay          = 100 * time.Millisecond
	// targetLatencyDivisor, into the timeout, gives the latency above which fewer chunks are started.
	// The window doubles in each round trip, so the latency reaches about twice that.
	targetLatencyDivisor = 4
	// operationOverhead is the encoded size of a small put without its key and value.
	// A greater one would overstate the rate that small records have achieved.
	operationOverhead = 8
)

// chunkResult describes a saved chunk.
type chunkResult struct {
	size int
	// runningSize is the size in flight just after the chunk was started.
	runningSize int
	latency     time.Duration
}

// Writer saves a transaction. *client.Client implements it.
type Writer interface {
	Transact(ctx context.Context, transaction client.Transaction) (cursor uint64, err error)
}

// SaveChunks calls save concurrently with chunks of at most maxCount operations. The chunks are saved in any order,
// so no key may appear twice. The first error stops new chunks; those in flight still end with a known outcome.
//
// timeout is that of one call of save, and includes its wait behind the other chunks. So the bytes in flight follow their latency.
func SaveChunks(operations iter.Seq2[client.Operation, error], maxCount int, timeout time.Duration, save func([]client.Operation) error) error {
	group, failed := errgroup.WithContext(context.Background())
	results := make(chan chunkResult, maxConcurrentChunks)
	windowSize, runningSize, runningCount := chunkSize, 0, 0
	var chunk []client.Operation
	size := 0
	startChunk := func() {
		fullChunk, fullSize := chunk, size+len(chunk)*operationOverhead
		chunk, size = nil, 0
		for runningCount > 0 && runningSize+fullSize > windowSize || runningCount == maxConcurrentChunks || len(results) > 0 {
			select {
			case result := <-results:
				runningSize, runningCount = runningSize-result.size, runningCount-1
				if result.latency < timeout/targetLatencyDivisor {
					// A window that was not filled is untested, and must not keep growing.
					windowSize = max(windowSize, min(windowSize+result.size, 2*result.runningSize, maxConcurrentChunks*chunkSize))
				} else {
					windowSize = max(windowSize-result.size, chunkSize)
				}
			case <-failed.Done():
				return
			}
		}
		runningSize, runningCount = runningSize+fullSize, runningCount+1
		result := chunkResult{size: fullSize, runningSize: runningSize}
		group.Go(func() error {
			startTime := time.Now()
			err := save(fullChunk)
			if err == nil {
				result.latency = time.Since(startTime)
				results <- result
			}
			return err
		})
	}
	for operation, err := range operations {
		if err != nil || failed.Err() != nil {
			return cmp.Or(group.Wait(), err)
		}
		chunk = append(chunk, operation)
		size += len(operation.Key) + len(operation.Value)
		if size >= chunkSize || len(chunk) == maxCount {
			startChunk()
		}
	}
	if len(chunk) > 0 {
		startChunk()
	}
	return group.Wait()
}

// transientRefusals are the refusals after which the same transaction may be saved.
var transientRefusals = []api.WriteCode{
	api.WriteCode_WRITE_CODE_OVERLOADED,
	api.WriteCode_WRITE_CODE_UNAVAILABLE,
	api.WriteCode_WRITE_CODE_STORAGE_FAILED,
	api.WriteCode_WRITE_CODE_WRITER_CHANGED,
}

// SaveWithRetry repeats transaction after each transient refusal, until timeout has passed.
func SaveWithRetry(ctx context.Context, writer Writer, transaction client.Transaction, timeout time.Duration) (cursor uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		cursor, err := writer.Transact(ctx, transaction)
		failure, isWriteError := errors.AsType[*client.WriteError](err)
		if !isWriteError || !errors.Is(err, client.ErrRefused) || !slices.Contains(transientRefusals, failure.Code) {
			return cursor, err
		}
		select {
		case <-time.After(retryDelay):
		case <-ctx.Done():
			return 0, err
		}
	}
}
