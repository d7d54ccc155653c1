package server

import (
	"container/list"
	"io"
	"net"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/serving/admission"
)

// pendingTimeout covers the TCP, TLS and HTTP/2 handshakes from any region.
const pendingTimeout = 5 * time.Second

// connectionSlots bounds the connections of clients without locking out other
// nodes or probes. A new socket is pending, and holds no slot: it is closed unless,
// within pendingTimeout, it finishes its handshakes and then gets a slot or an exemption.
type connectionSlots struct {
	pool *admission.Pool
	// getLimits is called for each new socket, since the descriptor limit can change.
	getLimits func() admission.SocketLimits

	mutex   sync.Mutex
	limits  admission.SocketLimits
	holders map[io.Closer]admission.Grant
	// pending holds each pending socket's element of evictionOrder.
	pending map[io.Closer]*list.Element
	// evictionOrder holds pendingSocket values: known clients, then the others, oldest first.
	evictionOrder list.List
}

type pendingSocket struct {
	socket io.Closer
	expiry *time.Timer
}

func newConnectionSlots(pool *admission.Pool, getLimits func() admission.SocketLimits) *connectionSlots {
	return &connectionSlots{pool: pool, getLimits: getLimits, holders: map[io.Closer]admission.Grant{}, pending: map[io.Closer]*list.Element{}}
}

func (s *connectionSlots) addSocket(socket io.Closer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.limits = s.getLimits()
	s.pool.SetCapacity(int64(s.limits.ConnectionCount))
	s.pending[socket] = s.evictionOrder.PushBack(pendingSocket{socket, time.AfterFunc(pendingTimeout, func() { socket.Close() })})
	if len(s.holders)+len(s.pending) > s.limits.ConnectionCount+s.limits.SpareCount {
		evicted := s.evictionOrder.Front().Value.(pendingSocket)
		s.removePending(evicted.socket)
		evicted.expiry.Reset(0)
	}
}

// acquireSlot returns an error unless socket has a slot, or gets one now.
// A pending socket that asks for one is a client's.
func (s *connectionSlots) acquireSlot(socket io.Closer, client admission.Client) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, hasSlot := s.holders[socket]; hasSlot {
		return nil
	}
	element, isPending := s.pending[socket]
	if !isPending {
		return net.ErrClosed
	}
	grant, err := s.pool.TryAcquire(client, 1)
	if err != nil {
		// Otherwise nearby clients that keep reconnecting would evict a distant node during its handshake.
		s.evictionOrder.MoveToFront(element)
		return err
	}
	s.holders[socket] = grant
	s.removePending(socket)
	return nil
}

// removeSocket exempts socket from the limit, because it is closed or a node's.
func (s *connectionSlots) removeSocket(socket io.Closer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.holders[socket].Release()
	delete(s.holders, socket)
	s.removePending(socket)
}

func (s *connectionSlots) hasSlot(socket io.Closer) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, hasSlot := s.holders[socket]
	return hasSlot
}

func (s *connectionSlots) hasFreeSlot() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.holders) < s.limits.ConnectionCount
}

func (s *connectionSlots) removePending(socket io.Closer) {
	if element, isPending := s.pending[socket]; isPending {
		s.evictionOrder.Remove(element).(pendingSocket).expiry.Stop()
		delete(s.pending, socket)
	}
}
