package driver

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/testing/bench"
)

// deadlineSharingInterval is how long successive requests share one context.
const deadlineSharingInterval = time.Second

// deadlineSource gives requests a context that ends within bench.RequestTimeout. A context and a
// timer for each request would cost more than a Tidemark read does. The zero value is ready.
type deadlineSource struct {
	current atomic.Pointer[context.Context]
}

func (d *deadlineSource) getContext() context.Context {
	if shared := d.current.Load(); shared != nil {
		return *shared
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	d.current.Store(&ctx)
	time.AfterFunc(deadlineSharingInterval, func() { d.current.Store(nil) })
	time.AfterFunc(bench.RequestTimeout, func() { cancel(context.DeadlineExceeded) })
	return ctx
}
