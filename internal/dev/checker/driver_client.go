package checker

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
)

// newClientEndpoint calls the cluster through the Go client, so that its
// batching, failover and retries are checked too.
func newClientEndpoint(name string, goClient *client.Client) Endpoint {
	return Endpoint{Name: name, Driver: clientDriver{goClient}}
}

type clientDriver struct {
	client *client.Client
}

func (d clientDriver) Write(ctx context.Context, request *api.TransactRequest) (*api.WriteResponse, error) {
	transaction := client.Transaction{IsPush: request.Push}
	if options := request.Options; !options.FirstAttempt {
		transaction.RequestID, transaction.RetryAfterCursor = options.RequestId, options.RetryAfterCursor
	}
	for _, condition := range request.Conditions {
		transaction.Conditions = append(transaction.Conditions, client.Condition{Key: string(condition.Key), Version: condition.Version})
	}
	for _, operation := range request.Operations {
		transaction.Operations = append(transaction.Operations, client.Operation{Type: operation.Type, Key: string(operation.Key), Value: operation.Value})
	}
	cursor, err := d.client.Transact(ctx, transaction)
	if failure, isFailure := errors.AsType[*client.WriteError](err); isFailure {
		if request.Options.FirstAttempt {
			request.Options.RequestId = failure.RequestID
		}
		return &api.WriteResponse{Outcome: failure.Outcome, Code: failure.Code, Cursor: failure.Cursor}, nil
	}
	return &api.WriteResponse{Outcome: api.Outcome_OUTCOME_SAVED, Cursor: cursor}, err
}

func (d clientDriver) ReadKeys(ctx context.Context, request *api.MultiGetRequest) (*api.MultiGetResponse, error) {
	keys := make([]string, len(request.Keys))
	for index, key := range request.Keys {
		keys[index] = string(key)
	}
	var page client.Page
	var err error
	if options := convertReadOptions(request.Options); len(keys) > 1 {
		page, err = d.client.MultiGet(ctx, keys, options...)
	} else {
		var result client.GetResult
		result, err = d.client.Get(ctx, keys[0], options...)
		page = client.Page{Header: result.Header, Records: []client.Record{result.Record}}
	}
	return &api.MultiGetResponse{Header: convertHeader(page.Header), Records: convertRecords(page.Records)}, convertError(err)
}

func (d clientDriver) ReadPage(ctx context.Context, request *api.ListRequest) (*api.ListResponse, error) {
	response := &api.ListResponse{}
	for page, err := range d.client.List(ctx, string(request.Prefix), convertReadOptions(request.Options)...) {
		if err != nil {
			return nil, convertError(err)
		}
		if response.Header == nil {
			response.Header = convertHeader(page.Header)
		}
		response.Records = append(response.Records, convertRecords(page.Records)...)
	}
	return response, nil
}

func (d clientDriver) Watch(ctx context.Context, request *api.WatchRequest, handle func(*api.WatchResponse)) error {
	for update, err := range d.client.Watch(ctx, string(request.Prefix), request.AfterCursor) {
		if err != nil {
			return convertError(err)
		}
		response := &api.WatchResponse{Header: convertHeader(update.Header)}
		for _, event := range update.Events {
			response.Events = append(response.Events, &api.Event{Key: []byte(event.Key), Value: event.Value, Cursor: event.Cursor, Deleted: event.Deleted})
		}
		handle(response)
	}
	return errors.New("the watch ended without an error")
}

func convertReadOptions(options *api.ReadOptions) []client.ReadOption {
	switch {
	case options.Linearizable:
		return []client.ReadOption{client.WithLinearizability()}
	case options.MaxStalenessMs != 0:
		return []client.ReadOption{client.WithMaxStaleness(time.Duration(options.MaxStalenessMs) * time.Millisecond)}
	case options.AtCursor != 0:
		return []client.ReadOption{client.WithExactCursor(options.AtCursor)}
	case options.MinCursor != 0:
		return []client.ReadOption{client.WithMinCursor(options.MinCursor)}
	}
	return nil
}

func convertHeader(header client.Header) *api.Header {
	return &api.Header{Cursor: header.Cursor, Stale: header.Stale}
}

func convertRecords(records []client.Record) []*api.Record {
	converted := make([]*api.Record, len(records))
	for index, record := range records {
		converted[index] = &api.Record{Key: []byte(record.Key), Value: record.Value, Version: record.Version}
	}
	return converted
}

func convertError(err error) error {
	switch {
	case errors.Is(err, client.ErrTrimmed):
		return status.Error(codes.OutOfRange, err.Error())
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return status.FromContextError(err).Err()
	}
	return err
}
