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
	"runtime"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/bulk"
	"github.com/dosmark/tidemark/internal/cli/jsonl"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/schema"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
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
	// KeyPrefix is the longest prefix of all keys.
	KeyPrefix string
}

// Validate checks every line, and calls progress with the number checked so far.
func Validate(ctx context.Context, input io.Reader, progress func(recordCount int)) (Plan, error) {
	superseded := map[int]bool{}
	lastLineByKeyHash := map[xxh3.Uint128]int{}
	var keyPrefix string
	for lines, err := range jsonl.ReadLines(input) {
		if err := cmp.Or(err, context.Cause(ctx)); err != nil {
			return Plan{}, err
		}
		for _, line := range lines {
			if len(lastLineByKeyHash) == 0 {
				keyPrefix = line.Key
			}
			for !strings.HasPrefix(line.Key, keyPrefix) {
				keyPrefix = keyPrefix[:len(keyPrefix)-1]
			}
			hash := xxh3.HashString128(line.Key)
			if earlier, isRepeated := lastLineByKeyHash[hash]; isRepeated {
				superseded[earlier] = true
			}
			lastLineByKeyHash[hash] = line.Number
		}
		progress(len(lastLineByKeyHash) + len(superseded))
	}
	return Plan{RecordCount: len(lastLineByKeyHash), superseded: superseded, KeyPrefix: keyPrefix}, nil
}

// CheckValues returns an error that names the first line of input whose value Write would send, and schemas refuses.
func (p Plan) CheckValues(input io.Reader, schemas *schema.Set) error {
	checkLines := func(lines []jsonl.Line) (struct{}, error) {
		for _, line := range lines {
			err := schemas.CheckValue([]byte(line.Key), line.Value)
			if err != nil && !p.superseded[line.Number] {
				return struct{}{}, fmt.Errorf("line %d: %w", line.Number, err)
			}
		}
		return struct{}{}, nil
	}
	for _, err := range syncutil.MapInOrder(jsonl.ReadLines(input), runtime.GOMAXPROCS(0), checkLines) {
		if err != nil {
			return err
		}
	}
	return nil
}

// Write saves the records of input, which must repeat what Validate read. timeout
// bounds each transaction, retries included. progress is not called concurrently.
func (p Plan) Write(
	ctx context.Context, input io.Reader, writer bulk.Writer, timeout time.Duration, progress func(recordCount int),
) (bulk.Result, error) {
	if p.IsAtomic {
		return p.writeAtomically(ctx, input, writer, timeout)
	}
	result, err := bulk.SaveAndCount(p.readPuts(input), kv.MaxOperationCount, timeout, func(operations []client.Operation) (uint64, error) {
		return bulk.SaveWithRetry(ctx, writer, client.Transaction{Operations: operations}, timeout)
	}, progress)
	if err == nil && result.RecordCount != p.RecordCount {
		err = errFileChanged
	}
	return result, err
}

func (p Plan) writeAtomically(ctx context.Context, input io.Reader, writer bulk.Writer, timeout time.Duration) (bulk.Result, error) {
	push, size := client.Transaction{IsPush: true}, 0
	for put, err := range p.readPuts(input) {
		if err != nil {
			return bulk.Result{}, err
		}
		push.Operations, size = append(push.Operations, put), size+len(put.Key)+len(put.Value)
		if p.RecordCount > kv.MaxPushOperationCount || size > kv.MaxPushSize {
			return bulk.Result{}, &client.WriteError{Outcome: api.Outcome_OUTCOME_REFUSED, Code: api.WriteCode_WRITE_CODE_INVALID, Reason: fmt.Sprintf(
				"the file, with %d records, exceeds the limit of an atomic import: %d records and %d bytes of keys and values",
				p.RecordCount, kv.MaxPushOperationCount, kv.MaxPushSize)}
		}
	}
	if len(push.Operations) != p.RecordCount {
		return bulk.Result{}, errFileChanged
	}
	cursor, err := bulk.SaveWithRetry(ctx, writer, push, timeout)
	if err != nil {
		return bulk.Result{}, err
	}
	return bulk.Result{RecordCount: p.RecordCount, Cursor: cursor}, nil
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
