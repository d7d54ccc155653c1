package server

import (
	"context"
	"net"
	"net/http"
)

type socketKey struct{}

// LimitHTTPConnections bounds the connections of httpServer that make requests for which
// needsSlot returns true. Other requests, such as probes, are answered on any connection,
// which then closes unless it has a slot. It wraps httpServer's Handler and sets its connection hooks.
func (l *Limiter) LimitHTTPConnections(httpServer *http.Server, needsSlot func(*http.Request) bool, refuseRequest func(http.ResponseWriter, *http.Request, error)) {
	slots, handler := l.httpSlots, httpServer.Handler
	// A deadline only resets an HTTP/2 stream, and that reset waits behind the blocked write.
	httpServer.HTTP2 = &http.HTTP2Config{WriteByteTimeout: stallTimeout}
	httpServer.ConnContext = func(ctx context.Context, socket net.Conn) context.Context {
		slots.addSocket(socket)
		return context.WithValue(ctx, socketKey{}, socket)
	}
	httpServer.ConnState = func(socket net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			slots.removeSocket(socket)
			l.proxy.closeUpstream(socket)
		}
	}
	httpServer.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		socket := request.Context().Value(socketKey{}).(net.Conn)
		if !needsSlot(request) {
			if !slots.hasSlot(socket) {
				writer.Header().Set("Connection", "close")
			}
		} else if err := slots.acquireSlot(socket, identifyClient(request.TLS, request.RemoteAddr)); err != nil {
			writer.Header().Set("Connection", "close")
			refuseRequest(writer, request, err)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}
