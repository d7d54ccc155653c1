package server

import (
	"net/http"
	"time"

	"github.com/dosmark/tidemark/internal/serving/service"
)

// ServeCall runs an HTTP handler within the limits on calls and on unsent
// responses. It returns an error, and writes nothing, if it refuses the call.
func (l *Limiter) ServeCall(handler http.Handler, kind service.CallKind, writer http.ResponseWriter, request *http.Request) error {
	if err := l.service.BeginCall(kind); err != nil {
		return err
	}
	defer l.service.EndCall(kind)
	handler.ServeHTTP(meteredWriter{ResponseWriter: writer, limiter: l, clientAddress: request.RemoteAddr}, request)
	return nil
}

type meteredWriter struct {
	http.ResponseWriter
	limiter       *Limiter
	clientAddress string
}

// Unwrap serves http.ResponseController.
func (w meteredWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w meteredWriter) Write(data []byte) (int, error) {
	if len(data) > exemptMessageSize {
		defer w.limiter.service.HoldReadMemory(len(data))()
		// A deadline in the past ends the write. The error only means that the connection is closed.
		account := w.limiter.transit.openAccount(w.clientAddress, func() { _ = http.NewResponseController(w).SetWriteDeadline(time.Unix(1, 0)) })
		defer account.closeAccount()
		account.addBytes(len(data))
	}
	return w.ResponseWriter.Write(data)
}
