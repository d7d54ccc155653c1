package service

import (
	"context"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/serving/admission"
)

const (
	// HeartbeatInterval is the longest time between two notifications of a watch or a write stream.
	HeartbeatInterval = 500 * time.Millisecond
	// Consecutive connections share a timer. A node with many has several, so that changes never queue behind all its heartbeats.
	connectionsPerTimer = 512
	heartbeatTimerCount = 32
)

// heartbeatGroup notifies the streams of each connection together, so that one write to its socket carries
// all their heartbeats. The zero value is empty, and has a timer only while it has a stream.
type heartbeatGroup struct {
	mutex       sync.Mutex
	connections map[uint64]map[*func()]struct{}
	timer       *time.Timer
}

// StartHeartbeats calls notify, which must not block, every HeartbeatInterval until stop has returned.
func (s *Service) StartHeartbeats(ctx context.Context, notify func()) (stop func()) {
	connectionID := admission.GetCall(ctx).GetConnectionID()
	group := &s.heartbeats[connectionID/connectionsPerTimer%heartbeatTimerCount]
	group.addStream(connectionID, &notify)
	return func() { group.removeStream(connectionID, &notify) }
}

func (g *heartbeatGroup) addStream(connectionID uint64, notify *func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.timer == nil {
		g.connections, g.timer = map[uint64]map[*func()]struct{}{}, time.AfterFunc(HeartbeatInterval, g.notifyStreams)
	}
	if g.connections[connectionID] == nil {
		g.connections[connectionID] = map[*func()]struct{}{}
	}
	g.connections[connectionID][notify] = struct{}{}
}

func (g *heartbeatGroup) removeStream(connectionID uint64, notify *func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.connections[connectionID], notify)
	if len(g.connections[connectionID]) == 0 {
		delete(g.connections, connectionID)
	}
}

func (g *heartbeatGroup) notifyStreams() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.connections) == 0 {
		g.timer = nil
		return
	}
	g.timer.Reset(HeartbeatInterval)
	for _, streams := range g.connections {
		for notify := range streams {
			(*notify)()
		}
	}
}
