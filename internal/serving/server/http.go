package server

import (
	"net/http"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/serving/admission"
)

// bodyMemoryFactor is the memory for decoding a JSON body, relative to that for a protobuf request of its size.
const bodyMemoryFactor = 2

// HTTPCall describes a request to ServeCall.
type HTTPCall struct {
	IsStreaming bool
	// BodySize is an upper bound.
	BodySize int64
}

// ServeCall runs an HTTP handler within the limits on calls, requests and unsent
// responses. It returns an error, and writes nothing, if it refuses the call.
func (l *Limiter) ServeCall(handler http.Handler, description HTTPCall, writer http.ResponseWriter, request *http.Request) error {
	pool := l.controller.UnaryCalls
	if description.IsStreaming {
		pool = l.controller.StreamingCalls
	}
	call, err := l.controller.BeginCall(pool, identifyClient(request.TLS, request.RemoteAddr))
	if err != nil {
		return err
	}
	defer call.End()
	if description.BodySize > exemptMessageSize {
		const canWait = true // The body stays in the socket.
		if err := call.ReserveRequestMemory(request.Context(), bodyMemoryFactor*description.BodySize, canWait); err != nil {
			return err
		}
	}
	writer = meteredWriter{ResponseWriter: writer, controller: l.controller, client: call.GetClient()}
	handler.ServeHTTP(writer, request.WithContext(admission.WithCall(request.Context(), call)))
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
