package mirror

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
)

// startMove returns a mirror whose node has asked it to move at position 10, and the stream that it has opened for that.
func startMove(t *testing.T) (m *testMirror, previous, next *testStream) {
	m, previous = startTestMirror(t, Options{})
	previous.sendResponse(&api.SubscribeResponse{MoveReason: "the node is stopping"})
	return m, previous, m.getLastStream()
}

func (s *testStream) sendUnchangedSnapshot(position uint64) {
	s.sendResponse(s.newSnapshot(position, newUnchanged("allow/a", 2), newUnchanged("deny/a", 3)))
}

// A failover between positions 10 and 12 has ended before the next stream began, so only the previous one can report it (K1290).
func TestMoveLosesNoNoticeOfThePreviousStream(t *testing.T) {
	for name, continuePrevious := range map[string]func(*testStream){
		"late notice": func(s *testStream) { s.sendResponse(&api.SubscribeResponse{StaleReason: "no writer"}) },
		"notice with commit": func(s *testStream) {
			response := s.newCommit(12)
			response.StaleReason = "no writer"
			s.sendResponse(response)
		},
		"end of stream": func(s *testStream) { s.endStream(io.ErrUnexpectedEOF) },
		"silence":       func(s *testStream) { s.mirror.getLastStream().renewFor(1300*time.Millisecond, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			m, previous, next := startMove(t)
			next.sendUnchangedSnapshot(12)
			next.renewFor(500*time.Millisecond, nil)
			continuePrevious(previous)
			require.EqualValues(t, 1, m.state.StaleCount)
			require.Empty(t, m.state.GetStaleReason(m.now))
			require.True(t, previous.isClosed)
		})
	}
}

func TestMoveLosesNoNoticeOfTheNextStream(t *testing.T) {
	m, previous, next := startMove(t)
	response := next.newSnapshot(10, newUnchanged("allow/a", 2), newUnchanged("deny/a", 3))
	response.Renewal.LeaseMs = 0
	next.sendResponse(response)
	next.sendResponse(&api.SubscribeResponse{StaleReason: "no writer"})
	next.sendResponse(next.newCommit(12))
	previous.sendResponse(&api.SubscribeResponse{StaleReason: "no writer"})
	require.EqualValues(t, 1, m.state.StaleCount)
	require.True(t, previous.isClosed)
}

func TestMoveEndsWithoutANoticeOnceThePreviousStreamHasCaughtUp(t *testing.T) {
	m, previous, next := startMove(t)
	next.sendUnchangedSnapshot(12)
	next.sendResponse(next.newCommit(20))
	requestCount := len(previous.requests)
	m.advanceTime(overlapHeartbeatInterval)
	require.Greater(t, len(previous.requests), requestCount, "a heartbeat must ask for the node's position")
	previous.sendResponse(previous.newCommit(12))
	require.NotNil(t, previous.getStateAtSurrender())
	require.Zero(t, m.state.StaleCount)
	require.Len(t, m.streams, 2)
}
