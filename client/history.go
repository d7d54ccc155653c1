package client

import (
	"context"
	"iter"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/dosmark/tidemark/api"
)

// HistoryQuery selects saved changes. Each bound that is zero is open.
type HistoryQuery struct {
	Key string
	// IsPrefix makes Key a prefix, which may be empty.
	IsPrefix bool
	// The cursor of a change is greater than AfterCursor, and at most ThroughCursor.
	AfterCursor, ThroughCursor uint64
	// Since and Until are the earliest and the latest Event.Time.
	Since, Until time.Time
	// PageSize bounds the events of a page.
	PageSize uint32
}

// HistoryPage holds changes, newest first.
type HistoryPage struct {
	Header
	Events []Event
	// TrimCursor, if not 0, means that the history ends before its lower bound: no
	// voter that answered has the changes at this cursor. Only the last page sets it.
	TrimCursor uint64
}

// ListHistory yields the changes that query selects, newest first, in at least one page. options
// select the state at which the history ends, and every page has the header of that state. An error ends the sequence.
func (c *Client) ListHistory(ctx context.Context, query HistoryQuery, options ...ReadOption) iter.Seq2[HistoryPage, error] {
	return func(yield func(HistoryPage, error) bool) {
		var firstHeader Header
		for options, pageToken := options, ""; ; options = nil {
			response, err := readWithRetry(ctx, c, options, query.newPageRead(pageToken))
			if err != nil {
				yield(HistoryPage{}, err)
				return
			}
			page := HistoryPage{Header: c.acceptHeader(response.Header), Events: make([]Event, len(response.Events)), TrimCursor: response.TrimCursor}
			if pageToken == "" {
				firstHeader = page.Header
			}
			page.Header = firstHeader // The node may have advanced, or become live, since.
			for i, event := range response.Events {
				page.Events[i] = decodeEvent(event)
			}
			pageToken = response.NextPageToken
			if !yield(page, nil) || pageToken == "" {
				return
			}
		}
	}
}

func (q HistoryQuery) newPageRead(pageToken string) readFunc[*api.ListHistoryResponse] {
	return func(ctx context.Context, stub api.TidemarkClient, options *api.ReadOptions) (*api.ListHistoryResponse, error) {
		return stub.ListHistory(ctx, &api.ListHistoryRequest{
			Key: []byte(q.Key), Prefix: q.IsPrefix, AfterCursor: q.AfterCursor, ThroughCursor: q.ThroughCursor,
			Since: encodeTime(q.Since), Until: encodeTime(q.Until), Limit: q.PageSize, PageToken: pageToken, Options: options,
		})
	}
}

func encodeTime(t time.Time) *timestamppb.Timestamp {
	if t.IsZero() {
		return nil
	}
	return timestamppb.New(t)
}

// PlanRevert returns the push that makes the keys under prefix what they were at toCursor. It has one operation for
// each key that differs, and fails with ErrConditionFailed if the prefix changes before it is passed to Transact.
// A key that has changed, and had a TTL or a lease at toCursor, is deleted. The error is ErrTrimmed if no voter has the changes.
func (c *Client) PlanRevert(ctx context.Context, prefix string, toCursor uint64) (Transaction, error) {
	response, err := callWithRetry(ctx, c, func(s *session) (*api.PlanRevertResponse, error) {
		response, err := s.useReadConnection(0).PlanRevert(ctx, &api.PlanRevertRequest{Prefix: []byte(prefix), ToCursor: toCursor, ClusterId: s.clusterID})
		s.recordIfUnavailable(err, passBarrier)
		return response, err
	})
	if err != nil {
		return Transaction{}, err
	}
	push := Transaction{IsPush: true, Unchanged: &PrefixState{Prefix: prefix, Cursor: c.acceptHeader(response.Header).Cursor}}
	for _, condition := range response.Transaction.GetConditions() {
		push.Unchanged.KeyCount = condition.Unchanged.GetKeyCount()
	}
	for _, operation := range response.Transaction.GetOperations() {
		push.Operations = append(push.Operations, Operation{Type: operation.Type, Key: string(operation.Key), Value: operation.Value})
	}
	return push, nil
}
