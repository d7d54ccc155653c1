package server

import (
	"context"
	"fmt"
	"net"
	"net/http"

	"google.golang.org/grpc/codes"
)

type socketKey struct{}

// LimitHTTPConnections lets at most limit connections of httpServer make requests for which
// needsSlot returns true. Other requests, such as probes, are answered on any connection,
// which then closes. It wraps httpServer's Handler and sets its connection hooks.
func LimitHTTPConnections(httpServer *http.Server, limit int, needsSlot func(*http.Request) bool) {
	slots, handler := newConnectionSlots(limit), httpServer.Handler
	httpServer.ConnContext = func(ctx context.Context, socket net.Conn) context.Context {
		slots.addSocket(socket)
		return context.WithValue(ctx, socketKey{}, socket)
	}
	httpServer.ConnState = func(socket net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			slots.removeSocket(socket)
		}
	}
	httpServer.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case !needsSlot(request):
			writer.Header().Set("Connection", "close")
		case !slots.acquireSlot(request.Context().Value(socketKey{}).(net.Conn)):
			writer.Header().Set("Connection", "close")
			writer.Header().Set("Content-Type", "application/json")
			writer.WriteHeader(http.StatusTooManyRequests) // A 5xx status would mean that a write's outcome is unknown.
			fmt.Fprintf(writer, `{"code":%d,"message":"node has reached its limit of %d client connections"}`+"\n", codes.ResourceExhausted, limit)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}
