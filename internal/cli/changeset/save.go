package changeset

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/bulk"
	"github.com/dosmark/tidemark/internal/model/kv"
)

const (
	// maxPartChangeCount bounds the time for which a part delays the writes behind it.
	maxPartChangeCount = 250
	// maxNamedKeyCount bounds the names in a message.
	maxNamedKeyCount = 5
)

// Cluster is the part of *client.Client that saves a plan.
type Cluster interface {
	bulk.Writer
	MultiGet(ctx context.Context, keys []string, options ...client.ReadOption) (client.Page, error)
}

// Saver writes changes to a cluster.
type Saver struct {
	Cluster Cluster
	// Timeout bounds each request, retries included.
	Timeout time.Duration
}

// SaveInParts saves changes in concurrent transactions, and stops at the first failure. Every put is saved
// before the first delete, so that a renamed key is never absent. progress is not called concurrently.
func (s Saver) SaveInParts(ctx context.Context, changes []Change, progress func(changeCount int)) (total bulk.Result, _ error) {
	versions := make(map[string]uint64, len(changes))
	for _, change := range changes {
		versions[change.Key] = change.Version
	}
	saveOperations := func(operations []client.Operation) (uint64, error) {
		part := make([]Change, len(operations))
		for i, operation := range operations {
			part[i] = Change{Operation: operation, Version: versions[operation.Key]}
		}
		return s.savePart(ctx, part)
	}
	for _, isDelete := range []bool{false, true} {
		operations := func(yield func(client.Operation, error) bool) {
			for _, change := range changes {
				if change.IsDelete() == isDelete && !yield(change.Operation, nil) {
					return
				}
			}
		}
		result, err := bulk.SaveAndCount(operations, maxPartChangeCount, s.Timeout, saveOperations, func(count int) { progress(total.RecordCount + count) })
		total = bulk.Result{RecordCount: total.RecordCount + result.RecordCount, Cursor: max(total.Cursor, result.Cursor)}
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

// savePart also succeeds if another writer has made the same changes, as a delayed part of an interrupted run does.
func (s Saver) savePart(ctx context.Context, part []Change) (cursor uint64, err error) {
	for len(part) > 0 {
		cursor, err = bulk.SaveWithRetry(ctx, s.Cluster, buildTransaction(part), s.Timeout)
		if !errors.Is(err, client.ErrConditionFailed) {
			return cursor, err
		}
		remaining, readCursor, checkError := s.ListRemainingChanges(ctx, part)
		if checkError != nil {
			return 0, checkError
		}
		if len(remaining) == len(part) {
			return 0, err
		}
		part, cursor = remaining, readCursor
	}
	return cursor, nil
}

// ListRemainingChanges explains a failed condition. It returns the changes that no other writer has made by
// cursor. The error is a refusal. It names the keys that have got a third state, or the cause of a failed read.
func (s Saver) ListRemainingChanges(ctx context.Context, changes []Change) (remaining []Change, cursor uint64, _ error) {
	var conflictingKeys []string
	options := []client.ReadOption{client.WithLinearizability()}
	for group := range slices.Chunk(changes, kv.MaxOperationCount) {
		page, err := s.readRecords(ctx, group, options)
		if err != nil {
			return nil, 0, NewConflictError("a key has changed since the comparison, and reading it failed: " + err.Error())
		}
		options, cursor = nil, page.Cursor // A client's later reads never show an earlier state.
		for i, change := range group {
			switch record := page.Records[i]; {
			case change.isMadeIn(record):
			case record.Version == change.Version:
				remaining = append(remaining, change)
			default:
				conflictingKeys = append(conflictingKeys, change.Key)
			}
		}
	}
	if len(conflictingKeys) > 0 {
		return nil, 0, NewConflictError("another write has changed " + DescribeNames(conflictingKeys) + " since the comparison")
	}
	return remaining, cursor, nil
}

func (s Saver) readRecords(ctx context.Context, changes []Change, options []client.ReadOption) (client.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	keys := make([]string, len(changes))
	for i, change := range changes {
		keys[i] = change.Key
	}
	return s.Cluster.MultiGet(ctx, keys, options...)
}

// NewConflictError returns a refusal that matches client.ErrConditionFailed.
func NewConflictError(reason string) error {
	return &client.WriteError{Outcome: api.Outcome_OUTCOME_REFUSED, Code: api.WriteCode_WRITE_CODE_CONDITION_FAILED, Reason: reason}
}

// DescribeNames quotes the first few of names, and counts the others.
func DescribeNames(names []string) string {
	var quoted []string
	for _, name := range names[:min(len(names), maxNamedKeyCount)] {
		quoted = append(quoted, strconv.Quote(name))
	}
	if len(names) > len(quoted) {
		return fmt.Sprintf("%s and %d more", strings.Join(quoted, ", "), len(names)-len(quoted))
	}
	return strings.Join(quoted, ", ")
}
