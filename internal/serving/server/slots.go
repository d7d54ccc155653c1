package server

import (
	"io"
	"slices"
	"sync"
	"time"
)

const (
	// probationTimeout covers the TCP, TLS and HTTP/2 handshakes from any region.
	probationTimeout  = 5 * time.Second
	maxProbationCount = 1024
)

// connectionSlots bounds the connections of clients without locking out other
// nodes. Only its first call shows that a connection is a node's, so one that
// finds no slot is accepted on probation: it is closed unless it makes a call
// between nodes, or gets a slot, within probationTimeout.
type connectionSlots struct {
	limit int

	mutex     sync.Mutex
	holders   map[io.Closer]struct{}
	probation []probation // In order of eviction: known clients, then the others, oldest first.
}

type probation struct {
	socket io.Closer
	expiry *time.Timer
}

func (s *connectionSlots) addSocket(socket io.Closer) {
	if s.acquireSlot(socket) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.probation) == maxProbationCount {
		s.probation[0].expiry.Reset(0)
		s.probation = s.probation[1:]
	}
	s.probation = append(s.probation, probation{socket, time.AfterFunc(probationTimeout, func() { socket.Close() })})
}

// acquireSlot reports whether socket has a slot, and takes a free one if it had none.
// A socket on probation that asks for one is a client's.
func (s *connectionSlots) acquireSlot(socket io.Closer) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, hasSlot := s.holders[socket]; hasSlot || len(s.holders) < s.limit {
		s.holders[socket] = struct{}{}
		s.endProbation(socket)
		return true
	}
	// Otherwise nearby clients that keep reconnecting would evict a distant node during its handshake.
	if index := s.findProbation(socket); index > 0 {
		client := s.probation[index]
		s.probation = slices.Insert(slices.Delete(s.probation, index, index+1), 0, client)
	}
	return false
}

// removeSocket exempts socket from the limit, because it is closed or a node's.
func (s *connectionSlots) removeSocket(socket io.Closer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.holders, socket)
	s.endProbation(socket)
}

func (s *connectionSlots) getHolderCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.holders)
}

func (s *connectionSlots) findProbation(socket io.Closer) int {
	return slices.IndexFunc(s.probation, func(p probation) bool { return p.socket == socket })
}

func (s *connectionSlots) endProbation(socket io.Closer) {
	if index := s.findProbation(socket); index >= 0 {
		s.probation[index].expiry.Stop()
		s.probation = slices.Delete(s.probation, index, index+1)
	}
}
