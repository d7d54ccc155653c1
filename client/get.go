package client

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/kv"
)

const (
	// maxConcurrentGetRetries bounds the unary calls that replace failed batches, until their first response or for getRetrySlotTimeout.
	maxConcurrentGetRetries = 256
	getRetrySlotTimeout     = 500 * time.Millisecond
	// maxPendingGetRetries is the number of retries from which GetAsync blocks, which bounds their memory.
	maxPendingGetRetries = 1 << 16
)

// errCallerMustRetry is the result of a pendingGet with isBlocking that its stream could not answer.
var errCallerMustRetry = errors.New("the get must be retried in a unary call")

// GetResult is one record and the state in which it was read.
type GetResult struct {
	Header
	Record
}

// getWaiter hands the result of one asynchronous get to a blocked caller.
type getWaiter struct {
	result   GetResult
	err      error
	done     chan struct{}
	callback func(GetResult, error)
}

var getWaiters = sync.Pool{New: func() any {
	waiter := &getWaiter{done: make(chan struct{}, 1)}
	waiter.callback = func(result GetResult, err error) {
		result.Value = bytes.Clone(result.Value)
		waiter.result, waiter.err = result, err
		waiter.done <- struct{}{}
	}
	return waiter
}}

// Get reads one key. An absent key is not an error: its Version is 0.
// Concurrent calls without options share messages.
func (c *Client) Get(ctx context.Context, key string, options ...ReadOption) (GetResult, error) {
	if len(options) > 0 {
		return c.getUnary(ctx, key, options...)
	}
	waiter := getWaiters.Get().(*getWaiter)
	c.submitGet(pendingGet{ctx: ctx, key: key, callback: waiter.callback, isBlocking: true})
	select {
	case <-waiter.done:
		result, err := waiter.result, waiter.err
		waiter.result = GetResult{}
		getWaiters.Put(waiter)
		if errors.Is(err, errCallerMustRetry) {
			return c.retryGet(ctx, key)
		}
		return result, err
	case <-ctx.Done():
		// The callback is still due, so the waiter cannot be reused.
		return GetResult{}, c.addConnectionError(context.Cause(ctx))
	}
}

// GetAsync queues a read of one key, and later passes the results of Get to
// callback, exactly once. It blocks while the Client has no connection or its
// queue is full. ctx bounds those waits and any retry, but not the wait for a
// healthy node's answer.
//
// The result's Value is valid only until callback returns. The callback delays
// other results while it runs, and must not call methods of the Client that wait.
func (c *Client) GetAsync(ctx context.Context, key string, callback func(GetResult, error)) {
	if c.getRetryCount.Load() >= maxPendingGetRetries {
		if err := c.waitForRetryCapacity(ctx); err != nil {
			callback(GetResult{}, err)
			return
		}
	}
	c.submitGet(pendingGet{ctx: ctx, key: key, callback: callback})
}

func (c *Client) waitForRetryCapacity(ctx context.Context) error {
	for {
		shrank := c.getRetriesShrank.GetChannel()
		if c.getRetryCount.Load() < maxPendingGetRetries {
			return nil
		}
		select {
		case <-shrank:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (c *Client) submitGet(get pendingGet) {
	if len(get.key) > kv.MaxKeySize { // It could make its batch exceed the size of a message.
		get.callback(c.getUnary(get.ctx, get.key))
		return
	}
	for {
		s, err := c.awaitSession(get.ctx)
		if err != nil {
			get.callback(GetResult{}, err)
			return
		}
		queued, err := s.enqueueGet(get)
		if err != nil {
			get.callback(GetResult{}, err)
		}
		if queued || err != nil {
			return
		}
	}
}

func (c *Client) getUnary(ctx context.Context, key string, options ...ReadOption) (GetResult, error) {
	return c.getWithAttemptHook(ctx, key, func() {}, options)
}

// getWithAttemptHook calls afterAttempt at the end of each RPC, possibly concurrently.
func (c *Client) getWithAttemptHook(ctx context.Context, key string, afterAttempt func(), options []ReadOption) (GetResult, error) {
	response, err := readWithRetry(ctx, c, options, func(ctx context.Context, stub api.TidemarkClient, options *api.ReadOptions) (*api.GetResponse, error) {
		defer afterAttempt()
		return stub.Get(ctx, &api.GetRequest{Key: []byte(key), Options: options})
	})
	if err != nil {
		return GetResult{}, err
	}
	return GetResult{Header: c.acceptHeader(response.Header), Record: decodeRecord(response.Record)}, nil
}

// retryGet makes the unary call for one get of a failed batch. A node can refuse
// or hold one key for a whole outage, so the slot is released early, and delays no other key.
func (c *Client) retryGet(ctx context.Context, key string) (GetResult, error) {
	select {
	case c.getRetrySlots <- struct{}{}:
	case <-ctx.Done():
		return GetResult{}, c.addConnectionError(context.Cause(ctx))
	}
	return c.getInSlot(ctx, key)
}

// getInSlot is retryGet for a caller that has taken a slot.
func (c *Client) getInSlot(ctx context.Context, key string) (GetResult, error) {
	releaseSlot := sync.OnceFunc(func() { <-c.getRetrySlots })
	defer releaseSlot()
	defer time.AfterFunc(getRetrySlotTimeout, releaseSlot).Stop()
	return c.getWithAttemptHook(ctx, key, releaseSlot, nil)
}

// retryGets gives each get its own call, and so its own result or error. It never blocks, since that would delay a stream.
// A get has no goroutine until it has a slot, because one failure can leave tens of thousands waiting.
func (c *Client) retryGets(gets []pendingGet) {
	var starts []func()
	for _, get := range gets {
		if get.isBlocking {
			get.callback(GetResult{}, errCallerMustRetry)
		} else {
			starts = append(starts, c.queueGetRetry(get))
		}
	}
	if len(starts) == 0 {
		return
	}
	c.workers.Go(func() {
		for _, startRetry := range starts {
			c.getRetrySlots <- struct{}{}
			startRetry()
		}
	})
}

// queueGetRetry fails get if its context ends before startRetry is called. That function takes over a slot from its caller.
func (c *Client) queueGetRetry(get pendingGet) (startRetry func()) {
	c.getRetryCount.Add(1)
	c.workers.Add(1)
	completeGet := func(result GetResult, err error) {
		defer c.workers.Done()
		if c.getRetryCount.Add(-1) == maxPendingGetRetries-1 {
			c.getRetriesShrank.Broadcast()
		}
		get.callback(result, err)
	}
	stopWaiting := context.AfterFunc(get.ctx, func() { completeGet(GetResult{}, c.addConnectionError(context.Cause(get.ctx))) })
	return func() {
		if !stopWaiting() {
			<-c.getRetrySlots
			return
		}
		go func() { completeGet(c.getInSlot(get.ctx, get.key)) }()
	}
}
