package server

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/vmgeneration"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/service"
)

const (
	// MaxBodySize admits the largest transaction in base64, or with some JSON escapes.
	MaxBodySize = 2 * kv.MaxTransactionSize
	bodyTimeout = 30 * time.Second
	// bodyMemoryFactor is the memory for decoding a JSON body, relative to that for a protobuf request of its size.
	bodyMemoryFactor = 2
	// JSONPartSize is the size at which an encoder should write what it has of a response.
	JSONPartSize = 16 << 10
)

// ServeCall runs an HTTP handler as a meteredCall on a connection of its own. It
// returns an error, and writes nothing, if it refuses the call.
func (l *Limiter) ServeCall(handler http.Handler, isStreaming bool, writer http.ResponseWriter, request *http.Request) error {
	pool := l.controller.UnaryCalls
	if isStreaming {
		pool = l.controller.StreamingCalls
		writer.Header().Set("X-Accel-Buffering", "no") // By default nginx holds a response back until its buffer is full.
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	// A deadline fails only on a closed connection.
	client, control := identifyClient(request.TLS, request.RemoteAddr), http.NewResponseController(writer)
	account := l.controller.Transit.OpenAccount(client, func() {
		past := time.Unix(1, 0)
		_, _ = control.SetReadDeadline(past), control.SetWriteDeadline(past)
		cancel()
	})
	defer account.Close()
	call, err := l.beginCall(pool, client, account, len(request.RequestURI)+measureHeaders(request.Header))
	if err != nil {
		return err
	}
	defer call.endStream()
	switch size := int(request.ContentLength); {
	case isStreaming, size < 0, size > MaxBodySize: // A chunked body has no length.
		request.Body = meteredBody{request.Body, call}
	case size > exemptMessageSize:
		const canWait = true // The body stays in the socket.
		if err := call.reserveRequest(ctx, bodyMemoryFactor*size, canWait); err != nil {
			return err
		}
	}
	if request.ContentLength != 0 && !isStreaming { // A stalled upload must not keep its memory.
		_ = control.SetReadDeadline(time.Now().Add(bodyTimeout))
	}
	socket, _ := ctx.Value(socketKey{}).(net.Conn)
	metered := &meteredWriter{ResponseWriter: writer, socket: socket, call: call, work: l.controller.StartBulkWork(call.account)}
	ctx = vmgeneration.WithConnection(ctx, ctx.Value(http.LocalAddrContextKey))
	handler.ServeHTTP(metered, request.WithContext(call.bindContext(ctx)))
	return nil
}

// meteredBody counts a body as it arrives, so that an idle one holds nothing.
type meteredBody struct {
	io.ReadCloser
	call *meteredCall
}

func (b meteredBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer)
	b.call.addBytes(&b.call.receivedSize, bodyMemoryFactor*size)
	return size, err
}

type meteredWriter struct {
	http.ResponseWriter
	socket        net.Conn
	call          *meteredCall
	work          admission.BulkWork
	hasStallTimer bool
}

// Unwrap serves http.ResponseController.
func (w *meteredWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *meteredWriter) Write(data []byte) (int, error) {
	if len(data) > exemptMessageSize {
		if w.call.isUnary && !w.hasStallTimer {
			w.hasStallTimer = true
			w.call.startStallTimer()
		}
		w.call.addBytes(&w.call.sendingSize, len(data))
		defer w.call.addBytes(&w.call.sendingSize, -len(data))
	}
	return w.writeInTurns(data)
}

func (w *meteredWriter) writeInTurns(data []byte) (writtenSize int, err error) {
	defer w.work.Finish()
	for part := range slices.Chunk(data, writeBufferSize) {
		w.work.AddCost(len(part))
		if len(part) >= JSONPartSize && isSendBufferFull(w.socket) {
			w.work.Finish()
		}
		if w.call.account.IsClosed() {
			return writtenSize, errConnectionClosed
		}
		size, err := w.ResponseWriter.Write(part)
		writtenSize += size
		if err != nil {
			return writtenSize, err
		}
		w.call.hasProgress.Store(true)
	}
	return writtenSize, nil
}

// WriteEvents writes encoded from its byte at offset, and counts it once for all its watchers. writer must come from ServeCall.
func WriteEvents(writer http.ResponseWriter, encoded []service.EncodedEvents, offset int) error {
	metered := writer.(*meteredWriter)
	for _, events := range encoded {
		metered.call.holdBuffer(events.Buffer)
		defer metered.call.releaseBuffer(events.Buffer)
	}
	for _, events := range encoded {
		if _, err := metered.writeInTurns(events.Buffer.Data[offset:]); err != nil {
			return err
		}
		offset = 0
	}
	return nil
}
