package server

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/serving/admission"
)

const (
	// MaxBodySize admits the largest transaction in base64, or with some JSON escapes.
	MaxBodySize = 2 * kv.MaxTransactionSize
	bodyTimeout = 30 * time.Second
	// bodyMemoryFactor is the memory for decoding a JSON body, relative to that for a protobuf request of its size.
	bodyMemoryFactor = 2
)

// ServeCall runs an HTTP handler within the limits on calls, requests and unsent
// responses. It returns an error, and writes nothing, if it refuses the call.
func (l *Limiter) ServeCall(handler http.Handler, isStreaming bool, writer http.ResponseWriter, request *http.Request) error {
	pool := l.controller.UnaryCalls
	if isStreaming {
		pool = l.controller.StreamingCalls
		writer.Header().Set("X-Accel-Buffering", "no") // By default nginx holds a response back until its buffer is full.
	}
	call, err := l.controller.BeginCall(pool, identifyClient(request.TLS, request.RemoteAddr))
	if err != nil {
		return err
	}
	defer call.End()
	bodySize := request.ContentLength
	if bodySize < 0 || bodySize > MaxBodySize { // A chunked body has no length.
		bodySize = MaxBodySize
	}
	if bodySize > exemptMessageSize {
		const canWait = true // The body stays in the socket.
		if err := call.ReserveRequestMemory(request.Context(), bodyMemoryFactor*bodySize, canWait); err != nil {
			return err
		}
	}
	if bodySize != 0 && !isStreaming { // A stalled upload must not keep its memory. The error only means that deadlines are unsupported.
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(bodyTimeout))
	}
	ctx, cancel := context.WithCancel(admission.WithCall(request.Context(), call))
	defer cancel()
	writer = meteredWriter{ResponseWriter: writer, controller: l.controller, client: call.GetClient()}
	handler.ServeHTTP(writer, request.WithContext(ctx))
	return nil
}

type meteredWriter struct {
	http.ResponseWriter
	controller *admission.Controller
	client     admission.Client
}

// Unwrap serves http.ResponseController.
func (w meteredWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w meteredWriter) Write(data []byte) (writtenSize int, err error) {
	if len(data) <= exemptMessageSize {
		return w.ResponseWriter.Write(data)
	}
	// A deadline in the past ends the write. The error only means that the connection is closed.
	account := w.controller.Transit.OpenAccount(w.client, func() { _ = http.NewResponseController(w).SetWriteDeadline(time.Unix(1, 0)) })
	defer account.Close()
	account.AddBytes(len(data))
	work := w.controller.StartBulkWork(w.client)
	defer work.Finish()
	for part := range slices.Chunk(data, SegmentSize) {
		work.AddCost(len(part))
		size, err := w.ResponseWriter.Write(part)
		if writtenSize += size; err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}
