package objectstore

import (
	"context"
	"errors"
	"time"

	"github.com/dosmark/tidemark/internal/platform/clock"
)

const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 2 * time.Second
	// retryTimeout is the time after a request's first attempt in which further ones begin.
	retryTimeout = 2 * time.Minute
)

// TransientError is a failure that says nothing about an object, and that a later attempt may not have.
type TransientError struct{ Cause error }

func (e TransientError) Error() string { return e.Cause.Error() }

func (e TransientError) Unwrap() error { return e.Cause }

type retryingStore struct {
	store       Store
	reportRetry func(error)
}

// NewRetryingStore repeats each request of store after a TransientError, which it passes to reportRetry, for up to retryTimeout.
func NewRetryingStore(store Store, reportRetry func(error)) Store {
	return retryingStore{store, reportRetry}
}

func (s retryingStore) retryRequest(ctx context.Context, sendRequest func() error) error {
	startTime := time.Now()
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := sendRequest()
		if !errors.As(err, new(TransientError)) || ctx.Err() != nil || time.Since(startTime) >= retryTimeout {
			return err
		}
		s.reportRetry(err)
		if !clock.Sleep(ctx, delay) {
			return err
		}
	}
}

func (s retryingStore) PutObject(ctx context.Context, name string, data []byte) error {
	return s.retryRequest(ctx, func() error { return s.store.PutObject(ctx, name, data) })
}

func (s retryingStore) GetObject(ctx context.Context, name string) (data []byte, err error) {
	err = s.retryRequest(ctx, func() (err error) {
		data, err = s.store.GetObject(ctx, name)
		return err
	})
	return data, err
}

func (s retryingStore) ListObjects(ctx context.Context) (objects []Object, err error) {
	err = s.retryRequest(ctx, func() (err error) {
		objects, err = s.store.ListObjects(ctx)
		return err
	})
	return objects, err
}

func (s retryingStore) DeleteObject(ctx context.Context, name string) error {
	return s.retryRequest(ctx, func() error { return s.store.DeleteObject(ctx, name) })
}
