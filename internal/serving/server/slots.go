package server

import (
	"container/list"
	"io"
	"sync"
	"time"
)

const (
	// pendingTimeout covers the TCP, TLS and HTTP/2 handshakes from any region.
	pendingTimeout = 5 * time.Second
	// spareSocketCount is the number of pending sockets that stay open while every slot is taken.
	spareSocketCount = 1024
)

// connectionSlots bounds the connections of clients without locking out other
// nodes or probes. A new socket is pending, and holds no slot: it is closed unless,
// within pendingTimeout, it finishes its handshakes and then gets a slot or an exemption.
type connectionSlots struct {
	limit int

	mutex   sync.Mutex
	holders map[io.Closer]struct{}
	// pending holds each pending socket's element of evictionOrder.
	pending map[io.Closer]*list.Element
	// evictionOrder holds pendingSocket values: known clients, then the others, oldest first.
	evictionOrder list.List
}

type pendingSocket struct {
	socket io.Closer
	expiry *time.Timer
}

func newConnectionSlots(limit int) *connectionSlots {
	return &connectionSlots{limit: limit, holders: map[io.Closer]struct{}{}, pending: map[io.Closer]*list.Element{}}
}

func (s *connectionSlots) addSocket(socket io.Closer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.holders)+len(s.pending) >= s.limit+spareSocketCount {
		evicted := s.evictionOrder.Front().Value.(pendingSocket)
		s.removePending(evicted.socket)
		evicted.expiry.Reset(0)
	}
	s.pending[socket] = s.evictionOrder.PushBack(pendingSocket{socket, time.AfterFunc(pendingTimeout, func() { socket.Close() })})
}

// acquireSlot reports whether socket has a slot, and takes a free one if it had none.
// A pending socket that asks for one is a client's.
func (s *connectionSlots) acquireSlot(socket io.Closer) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	element, isPending := s.pending[socket]
	switch {
	case !isPending:
		_, hasSlot := s.holders[socket]
		return hasSlot
	case len(s.holders) == s.limit:
		// Otherwise nearby clients that keep reconnecting would evict a distant node during its handshake.
		s.evictionOrder.MoveToFront(element)
		return false
	}
	s.holders[socket] = struct{}{}
	s.removePending(socket)
	return true
}

// removeSocket exempts socket from the limit, because it is closed or a node's.
func (s *connectionSlots) removeSocket(socket io.Closer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.holders, socket)
	s.removePending(socket)
}

func (s *connectionSlots) getHolderCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.holders)
}

func (s *connectionSlots) removePending(socket io.Closer) {
	if element, isPending := s.pending[socket]; isPending {
		s.evictionOrder.Remove(element).(pendingSocket).expiry.Stop()
		delete(s.pending, socket)
	}
}
