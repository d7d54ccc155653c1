// Package importer loads a JSON Lines file in two passes. The first validates
// every line, so that a malformed file changes nothing. The second writes the
// records in concurrent transactions.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/bulk"
	"github.com/dosmark/tidemark/internal/cli/jsonl"
	"github.com/dosmark/tidemark/internal/model/kv"
)

var errFileChanged = errors.New("the file changed after it was validated")

// Plan is the result of the first pass.
type Plan struct {
	// RecordCount is the number of distinct keys.
	RecordCount int
	// IsAtomic makes Write save all records as one push.
	IsAtomic bool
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

// Result counts what is known to be saved.
type Result struct {
	RecordCount int
	// Cursor is the cursor of the last saved transaction.
	Cursor uint64
}

// Write saves the records of input, which must repeat what Validate read. timeout
// bounds each transaction, retries included. progress is not called concurrently.
func (p Plan) Write(
	ctx context.Context, input io.Reader, writer bulk.Writer, timeout time.Duration, progress func(recordCount int),
) (Result, error) {
	if p.IsAtomic {
		return p.writeAtomically(ctx, input, writer, timeout)
	}
	var mutex sync.Mutex
	var result Result
	var unknownOutcome error
	err := bulk.SaveChunks(p.readPuts(input), kv.MaxOperationCount, timeout, func(operations []client.Operation) error {
		cursor, err := bulk.SaveWithRetry(ctx, writer, client.Transaction{Operations: operations}, timeout)
		mutex.Lock()
		defer mutex.Unlock()
		if errors.Is(err, client.ErrUnknown) {
			unknownOutcome = err
		}
		if err != nil {
			return err
		}
		result = Result{RecordCount: result.RecordCount + len(operations), Cursor: max(result.Cursor, cursor)}
		progress(result.RecordCount)
		return nil
	})
	// A refusal promises that no record beyond result will appear.
	if unknownOutcome != nil && !errors.Is(err, client.ErrUnknown) {
		err = fmt.Errorf("%w; another transaction failed: %s", unknownOutcome, err.Error())
	}
	if err == nil && result.RecordCount != p.RecordCount {
		err = errFileChanged
	}
	return result, err
}

func (p Plan) writeAtomically(ctx context.Context, input io.Reader, writer bulk.Writer, timeout time.Duration) (Result, error) {
	push, size := client.Transaction{IsPush: true}, 0
	for put, err := range p.readPuts(input) {
		if err != nil {
			return Result{}, err
		}
		push.Operations, size = append(push.Operations, put), size+len(put.Key)+len(put.Value)
		if p.RecordCount > kv.MaxPushOperationCount || size > kv.MaxPushSize {
			return Result{}, &client.WriteError{Outcome: api.Outcome_OUTCOME_REFUSED, Code: api.WriteCode_WRITE_CODE_INVALID, Reason: fmt.Sprintf(
				"the file, with %d records, exceeds the limit of an atomic import: %d records and %d bytes of keys and values",
				p.RecordCount, kv.MaxPushOperationCount, kv.MaxPushSize)}
		}
	}
	if len(push.Operations) != p.RecordCount {
		return Result{}, errFileChanged
	}
	cursor, err := bulk.SaveWithRetry(ctx, writer, push, timeout)
	if err != nil {
		return Result{}, err
	}
	return Result{RecordCount: p.RecordCount, Cursor: cursor}, nil
}

// readPuts yields a put for the last line of each key.
func (p Plan) readPuts(input io.Reader) iter.Seq2[client.Operation, error] {
	return func(yield func(client.Operation, error) bool) {
		for lines, err := range jsonl.ReadLines(input) {
			if err != nil {
				yield(client.Operation{}, err)
				return
			}
			for _, line := range lines {
				if !p.superseded[line.Number] && !yield(client.NewPut(line.Key, line.Value), nil) {
					return
				}
			}
		}
	}
}
