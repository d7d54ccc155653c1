package server

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/auth"
)

const (
	// stallTimeout closes a connection whose client takes no part of a large response, which frees the response's memory.
	stallTimeout = 10 * time.Second
	// headerOverhead estimates the memory of a header in a map, without its name and value.
	headerOverhead = 64
)

// meteredCall is what one call of a client holds, through gRPC or HTTP. In gRPC, its stream outlives its
// handler while a response is queued, and its handler outlives a stream that the client resets.
type meteredCall struct {
	// admitted is nil for a replica's call between nodes.
	admitted *admission.Call
	// account is that of the call's connection.
	account *admission.TransitAccount
	isUnary bool
	isGRPC  bool
	// caller is that of a gRPC call's connection.
	caller *auth.Caller
	// requestSize receives the size of a unary gRPC request, as it is sent, once prefix is complete.
	requestSize chan int
	// gRPC's reading goroutine fills the first prefixSize bytes of prefix.
	prefix     [messagePrefixSize]byte
	prefixSize int
	// These belong to the goroutine that receives. reservedSize is the request memory
	// of a unary call, and lastRequestSize the part of decodedSize for a stream's last request.
	reservedSize, lastRequestSize int
	// hasProgress is true if data was sent since the last check for a stall.
	hasProgress atomic.Bool

	mutex        sync.Mutex
	receivedSize int
	decodedSize  int // The metadata, and the requests that the handler of a stream holds.
	unsentSize   int
	sendingSize  int // What the handler holds during a send.
	// unsent holds the responses that unsentSize counts, oldest first. It starts in firstUnsent.
	unsent      []unsentResponse
	firstUnsent [1]unsentResponse
	heldBuffers []*admission.SharedBuffer
	// startGrant is a unit of StartingCalls, from the arrival of the request until the handler runs.
	startGrant admission.Grant
	stallTimer *time.Timer
	isHandling bool
	isEnded    bool
}

// unsentResponse keeps all its memory until its last byte is sent.
type unsentResponse struct{ remainingSize, memorySize int }

type callKey struct{}

// beginCall admits a call into pool. The call needs one endStream.
func (l *Limiter) beginCall(pool *admission.Pool, client admission.Client, account *admission.TransitAccount, headerSize int) (*meteredCall, error) {
	admitted, err := l.controller.BeginCall(pool, client)
	if err != nil {
		return nil, err
	}
	admitted.SetConnection(account)
	call := &meteredCall{admitted: admitted, account: account, isUnary: pool == l.controller.UnaryCalls}
	if headerSize > exemptHeaderSize {
		call.addBytes(&call.decodedSize, headerSize)
	}
	return call, nil
}

func measureHeaders(headers map[string][]string) (size int) {
	for name, values := range headers {
		for _, value := range values {
			size += headerOverhead + len(name) + len(value)
		}
	}
	return size
}

// bindContext returns the context for the call's handler.
func (c *meteredCall) bindContext(ctx context.Context) context.Context {
	if c.caller != nil {
		ctx = auth.WithCaller(ctx, c.caller)
	}
	return context.WithValue(admission.WithCall(ctx, c.admitted), callKey{}, c)
}

func getMeteredCall(ctx context.Context) *meteredCall { return ctx.Value(callKey{}).(*meteredCall) }

// reserveRequest takes the memory for a unary request that has not been read yet.
func (c *meteredCall) reserveRequest(ctx context.Context, size int, canWait bool) error {
	c.reservedSize = size
	return c.admitted.ReserveRequestMemory(ctx, int64(size), canWait)
}

// holdRequest counts a request of a stream, which must not be decoded after an error.
func (c *meteredCall) holdRequest(decodedSize int) error {
	c.lastRequestSize += decodedSize
	c.addBytes(&c.decodedSize, decodedSize)
	if c.account.IsClosed() {
		return errConnectionClosed
	}
	return nil
}

// detachRequest returns the charge for the last request, which the caller must release.
func (c *meteredCall) detachRequest() (size int) {
	size, c.lastRequestSize = c.lastRequestSize, 0
	return size
}

// beginHandler returns the call of ctx, which needs one endHandler.
func beginHandler(ctx context.Context) (*meteredCall, error) {
	call := getMeteredCall(ctx)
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
	c.isHandling = false
	if c.isEnded {
		c.admitted.End()
	}
}

// endStream is called once, when gRPC has dropped or sent all data of the call.
func (c *meteredCall) endStream() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isEnded = true
	if size := c.receivedSize + c.decodedSize + c.unsentSize + c.sendingSize; size != 0 {
		c.account.AddBytes(-size)
	}
	for _, buffer := range c.heldBuffers {
		c.account.ReleaseBuffer(buffer)
	}
	c.startGrant.Release()
	c.heldBuffers, c.startGrant = nil, admission.Grant{}
	if c.stallTimer != nil {
		c.stallTimer.Stop()
	}
	if !c.isHandling && c.admitted != nil {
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

// addBytes adds delta to counter, which is one of the sizes under mutex, and keeps it from becoming negative.
func (c *meteredCall) addBytes(counter *int, delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delta = max(delta, -*counter)
	if delta != 0 && !c.isEnded {
		*counter += delta
		c.account.AddBytes(delta)
	}
}

// queueResponse counts memorySize until recordSent has covered the size bytes of a response.
func (c *meteredCall) queueResponse(size, memorySize int) {
	c.mutex.Lock()
	if len(c.unsent) == 0 {
		c.unsent = c.firstUnsent[:0]
	}
	c.unsent = append(c.unsent, unsentResponse{size, memorySize})
	c.mutex.Unlock()
	c.addBytes(&c.unsentSize, memorySize)
}

func (c *meteredCall) recordSent(size int) {
	c.hasProgress.Store(true)
	releasedSize := 0
	c.mutex.Lock()
	for len(c.unsent) > 0 && c.unsent[0].remainingSize <= size {
		size, releasedSize = size-c.unsent[0].remainingSize, releasedSize+c.unsent[0].memorySize
		c.unsent = c.unsent[1:]
	}
	if len(c.unsent) > 0 {
		c.unsent[0].remainingSize -= size
	}
	c.mutex.Unlock()
	c.addBytes(&c.unsentSize, -releasedSize)
}

// holdBuffer counts buffer until releaseBuffer or the end of the stream. gRPC frees no buffers when a connection breaks.
func (c *meteredCall) holdBuffer(buffer *admission.SharedBuffer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isEnded {
		c.heldBuffers = append(c.heldBuffers, buffer)
		c.account.HoldBuffer(buffer)
	}
}

func (c *meteredCall) releaseBuffer(buffer *admission.SharedBuffer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.Index(c.heldBuffers, buffer); index >= 0 {
		c.heldBuffers = slices.Delete(c.heldBuffers, index, index+1)
		c.account.ReleaseBuffer(buffer)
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
			c.account.Disconnect("it does not read a large response")
		}
	})
}
