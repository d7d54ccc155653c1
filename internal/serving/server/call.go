package server

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/serving/admission"
)

// stallTimeout closes a connection whose client takes no part of a large response, which frees the response's memory.
const stallTimeout = 10 * time.Second

// meteredCall is what one gRPC call of a client holds. Its stream outlives its handler
// while a response is queued, and its handler outlives a stream that the client resets.
type meteredCall struct {
	connection *meteredConnection
	admitted   *admission.Call
	// requestSize receives the size of a unary request when its first bytes arrive. It is nil for a streaming call.
	requestSize chan int
	hasRequest  bool // Only gRPC's reading goroutine uses it.
	// hasProgress is true if data was sent since the last check for a stall.
	hasProgress atomic.Bool

	mutex        sync.Mutex
	receivedSize int
	unsentSize   int
	sendingSize  int // What the handler holds during a send.
	heldBuffers  []*admission.SharedBuffer
	// startGrant is a unit of StartingCalls, from the arrival of the request until the handler runs.
	startGrant admission.Grant
	stallTimer *time.Timer
	isHandling bool
	isEnded    bool
}

type callKey struct{}

// beginHandler returns the call of ctx, which needs one endHandler.
func beginHandler(ctx context.Context) (*meteredCall, error) {
	call := ctx.Value(callKey{}).(*meteredCall)
	call.mutex.Lock()
	defer call.mutex.Unlock()
	if call.isEnded {
		return nil, ConvertReadError(context.Canceled)
	}
	call.isHandling = true
	return call, nil
}

func (c *meteredCall) endHandler() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isHandling = false; c.isEnded {
		c.admitted.End()
	}
}

// endStream is called once, when gRPC has dropped or sent all data of the call.
func (c *meteredCall) endStream() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isEnded = true
	if size := c.receivedSize + c.unsentSize + c.sendingSize; size != 0 {
		c.connection.account.AddBytes(-size)
	}
	for _, buffer := range c.heldBuffers {
		c.connection.account.ReleaseBuffer(buffer)
	}
	c.startGrant.Release()
	c.heldBuffers, c.startGrant = nil, admission.Grant{}
	if c.stallTimer != nil {
		c.stallTimer.Stop()
	}
	if !c.isHandling {
		c.admitted.End()
	}
}

// replaceStartGrant releases the previous grant.
func (c *meteredCall) replaceStartGrant(grant admission.Grant) {
	c.mutex.Lock()
	if !c.isEnded {
		c.startGrant, grant = grant, c.startGrant
	}
	c.mutex.Unlock()
	grant.Release()
}

// addBytes adds delta to counter, which is receivedSize, unsentSize or sendingSize, and keeps it from becoming negative.
func (c *meteredCall) addBytes(counter *int, delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if delta = max(delta, -*counter); delta != 0 && !c.isEnded {
		*counter += delta
		c.connection.account.AddBytes(delta)
	}
}

// holdBuffer counts buffer until releaseBuffer or the end of the stream. gRPC frees no buffers when a connection breaks.
func (c *meteredCall) holdBuffer(buffer *admission.SharedBuffer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isEnded {
		c.heldBuffers = append(c.heldBuffers, buffer)
		c.connection.account.HoldBuffer(buffer)
	}
}

func (c *meteredCall) releaseBuffer(buffer *admission.SharedBuffer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.Index(c.heldBuffers, buffer); index >= 0 {
		c.heldBuffers = slices.Delete(c.heldBuffers, index, index+1)
		c.connection.account.ReleaseBuffer(buffer)
	}
}

// startStallTimer enforces stallTimeout until the stream ends.
func (c *meteredCall) startStallTimer() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isEnded {
		return
	}
	c.stallTimer = time.AfterFunc(stallTimeout, func() {
		if c.hasProgress.Swap(false) {
			c.startStallTimer()
		} else {
			c.connection.disconnectClient("it does not read a large response")
		}
	})
}
