package client

import (
	"context"
	"iter"

	"github.com/dosmark/tidemark/api"
)

// RevertPage holds a part of the changes that undo a span of cursors.
type RevertPage struct {
	Header
	Changes []RevertChange
	// KeyCount is PrefixState.KeyCount at Header.Cursor.
	KeyCount uint64
}

// RevertChange gives a key its earlier state.
type RevertChange struct {
	// Operation is a permanent put or a delete.
	Operation
	// Version is the key's version at Header.Cursor, for a Condition.
	Version uint64
}

// ListRevertChanges is PlanRevert without the limits of a push. It yields one change for each key under prefix that was
// written after toCursor, and through throughCursor unless that is 0, and now differs from its state at toCursor.
// All pages compare with one linearizable state. There is at least one page, and any can be empty. An error ends the sequence.
func (c *Client) ListRevertChanges(ctx context.Context, prefix string, toCursor, throughCursor uint64) iter.Seq2[RevertPage, error] {
	return func(yield func(RevertPage, error) bool) {
		seenKeys := map[string]bool{}
		for option, pageToken := WithLinearizability(), ""; ; {
			response, err := readWithRetry(ctx, c, []ReadOption{option}, newRevertPageRead(prefix, toCursor, throughCursor, pageToken))
			if err != nil {
				yield(RevertPage{}, err)
				return
			}
			page := RevertPage{Header: c.acceptHeader(response.Header), KeyCount: response.KeyCount}
			for _, change := range response.Changes {
				operation := NewPermanentPut(string(change.Key), change.Value)
				if change.Deleted {
					operation = NewDelete(operation.Key)
				}
				if !seenKeys[operation.Key] && !change.Restored {
					page.Changes = append(page.Changes, RevertChange{Operation: operation, Version: change.Version})
				}
				seenKeys[operation.Key] = true
			}
			option, pageToken = WithExactCursor(page.Cursor), response.NextPageToken
			if !yield(page, nil) || pageToken == "" {
				return
			}
		}
	}
}

func newRevertPageRead(prefix string, toCursor, throughCursor uint64, pageToken string) readFunc[*api.ListRevertChangesResponse] {
	return func(ctx context.Context, stub api.TidemarkClient, options *api.ReadOptions) (*api.ListRevertChangesResponse, error) {
		return stub.ListRevertChanges(ctx, &api.ListRevertChangesRequest{
			Prefix: []byte(prefix), ToCursor: toCursor, ThroughCursor: throughCursor, PageToken: pageToken, Options: options,
		})
	}
}
