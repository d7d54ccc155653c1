package server

import (
	"context"
	"sync"
	"time"
)

// meteredCall is the part of a connection's transit memory that one client call holds.
type meteredCall struct {
	account       *transitAccount
	admissionTime time.Time
	// requestSize receives the size of the first request when its first bytes arrive.
	requestSize chan int
	hasRequest  bool // Only gRPC's reading goroutine uses it.
	// stopRelease keeps the call's context from releasing its admission, unless it has done so.
	stopRelease func() bool

	mutex        sync.Mutex
	receivedSize int
	unsentSize   int
	isEnded      bool
}

type callKey struct{}

// claimCall makes the handler responsible for the call's admission, unless ctx has ended.
func claimCall(ctx context.Context) (*meteredCall, error) {
	call := ctx.Value(callKey{}).(*meteredCall)
	if !call.stopRelease() {
		return nil, ConvertReadError(ctx.Err())
	}
	return call, nil
}

// addBytes adds delta to counter, which is receivedSize or unsentSize, and keeps it from becoming negative.
func (c *meteredCall) addBytes(counter *int, delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if delta = max(delta, -*counter); delta != 0 && !c.isEnded {
		*counter += delta
		c.account.addBytes(delta)
	}
}

func (c *meteredCall) releaseBytes() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if size := c.receivedSize + c.unsentSize; size != 0 {
		c.account.addBytes(-size)
	}
	c.isEnded = true
}
