package opa

import (
	"context"
	"net"
	"net/http"
	"slices"
)

// minIdleConnectionLimit is the number of idle connections that OPAs may keep, besides two for each of them.
const minIdleConnectionLimit = 32

type connection struct {
	socket net.Conn
	id     uint64
	// isOfOPA is true once it has carried a poll or a report.
	isOfOPA bool
}

type connectionKey struct{}

// followConnections needs the ConnContext and ConnState of httpServer to be set.
func (s *Server) followConnections(httpServer *http.Server) {
	newContext, changeState := httpServer.ConnContext, httpServer.ConnState
	httpServer.ConnContext = func(ctx context.Context, socket net.Conn) context.Context {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.lastConnectionID++
		s.connections[socket] = &connection{socket: socket, id: s.lastConnectionID}
		return context.WithValue(newContext(ctx, socket), connectionKey{}, s.connections[socket])
	}
	httpServer.ConnState = func(socket net.Conn, state http.ConnState) {
		changeState(socket, state)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		changed := s.connections[socket]
		if changed.isOfOPA {
			s.updateConnection(changed, state)
		}
		if state == http.StateClosed {
			delete(s.connections, socket)
		}
	}
}

// markConnection returns the ID of the connection of a poll or a report.
func (s *Server) markConnection(request *http.Request) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	marked := request.Context().Value(connectionKey{}).(*connection)
	marked.isOfOPA = true
	return marked.id
}

// updateConnection also bounds the idle connections, since OPA before 1.15 opens one for each request and keeps it for 90 s.
// It keeps that of each OPA's latest poll, which shows that the OPA runs.
func (s *Server) updateConnection(changed *connection, state http.ConnState) {
	s.idleConnections = slices.DeleteFunc(s.idleConnections, func(other *connection) bool { return other == changed })
	if state == http.StateClosed {
		s.machine.closeConnection(changed.id)
		s.options.Changed.Notify()
	}
	if state != http.StateIdle {
		return
	}
	s.idleConnections = append(s.idleConnections, changed)
	if len(s.idleConnections) <= minIdleConnectionLimit+2*len(s.machine.consumers) {
		return
	}
	index := slices.IndexFunc(s.idleConnections, func(idle *connection) bool {
		return s.machine.findConsumer(func(c *consumer) bool { return c.connectionID == idle.id }) == nil
	})
	s.idleConnections[index].socket.Close()
	s.idleConnections = slices.Delete(s.idleConnections, index, index+1)
}
