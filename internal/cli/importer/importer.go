// Package importer loads a JSON Lines file in two passes. The first validates
// every line, so that a malformed file changes nothing. The second writes the
// records in concurrent transactions.
package importer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/jsonl"
	"github.com/dosmark/tidemark/internal/model/kv"
)

const (
	// transactionSize ends a transaction. With maxConcurrentTransactions it keeps
	// about 48 MiB in flight, which is 240 MB/s at a commit latency of 200 ms.
	transactionSize           = 512 << 10
	maxConcurrentTransactions = 96
	retryDelay                = 100 * time.Millisecond
)

// Plan is the result of the first pass.
type Plan struct {
	// RecordCount is the number of distinct keys.
	RecordCount int
	// superseded holds the numbers of the lines whose key appears again later.
	// They are skipped, because concurrent transactions are saved in any order.
	superseded map[int]bool
}

// Validate checks every line, and calls progress with the number checked so far.
func Validate(ctx context.Context, input io.Reader, progress func(recordCount int)) (Plan, error) {
	superseded := map[int]bool{}
	lastLineByKeyHash := map[xxh3.Uint128]int{}
	for lines, err := range jsonl.ReadLines(input) {
		if err := cmp.Or(err, context.Cause(ctx)); err != nil {
			return Plan{}, err
		}
		for _, line := range lines {
			hash := xxh3.HashString128(line.Key)
			if earlier, isRepeated := lastLineByKeyHash[hash]; isRepeated {
				superseded[earlier] = true
			}
			lastLineByKeyHash[hash] = line.Number
		}
		progress(len(lastLineByKeyHash) + len(superseded))
	}
	return Plan{RecordCount: len(lastLineByKeyHash), superseded: superseded}, nil
}

// Writer saves a transaction. *client.Client implements it.
type Writer interface {
	Transact(ctx context.Context, transaction client.Transaction) (cursor uint64, err error)
}

// Result counts what is known to be saved.
type Result struct {
	RecordCount int
	// Cursor is the cursor of the last saved transaction.
	Cursor uint64
}

// Write saves the records of input, which must repeat what Validate read. timeout
// bounds each transaction, retries included. progress is not called concurrently.
func (p Plan) Write(
	ctx context.Context, input io.Reader, writer Writer, timeout time.Duration, progress func(recordCount int),
) (Result, error) {
	var mutex sync.Mutex
	var result Result
	// failed stops new transactions. Those in flight keep ctx, so that they end
	// with a known outcome.
	group, failed := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentTransactions)
	readError := p.splitTransactions(input, func(operations []client.Operation) error {
		group.Go(func() error {
			cursor, err := saveWithRetry(ctx, writer, operations, timeout)
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			result = Result{RecordCount: result.RecordCount + len(operations), Cursor: max(result.Cursor, cursor)}
			progress(result.RecordCount)
			return nil
		})
		return failed.Err()
	})
	err := cmp.Or(group.Wait(), readError)
	if err == nil && result.RecordCount != p.RecordCount {
		err = errors.New("the file changed after it was validated")
	}
	return result, err
}

func (p Plan) splitTransactions(input io.Reader, submit func([]client.Operation) error) error {
	var operations []client.Operation
	size := 0
	for lines, err := range jsonl.ReadLines(input) {
		if err != nil {
			return err
		}
		for _, line := range lines {
			if p.superseded[line.Number] {
				continue
			}
			operations = append(operations, client.NewPut(line.Key, line.Value))
			size += len(line.Key) + len(line.Value)
			if size >= transactionSize || len(operations) == kv.MaxOperationCount {
				if err := submit(operations); err != nil {
					return err
				}
				operations, size = nil, 0
			}
		}
	}
	if len(operations) == 0 {
		return nil
	}
	return submit(operations)
}

// transientRefusals are the refusals after which the same records may be saved.
var transientRefusals = []api.WriteCode{
	api.WriteCode_WRITE_CODE_OVERLOADED,
	api.WriteCode_WRITE_CODE_UNAVAILABLE,
	api.WriteCode_WRITE_CODE_STORAGE_FAILED,
	api.WriteCode_WRITE_CODE_WRITER_CHANGED,
}

func saveWithRetry(ctx context.Context, writer Writer, operations []client.Operation, timeout time.Duration) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		cursor, err := writer.Transact(ctx, client.Transaction{Operations: operations})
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
