package mirror

import (
	"cmp"
	"slices"
	"time"

	"github.com/dosmark/tidemark/api"
)

const (
	// overlapHeartbeatInterval is how often a mirror asks for the position of a stream that it waits to close.
	overlapHeartbeatInterval = 50 * time.Millisecond

	noticeGapReason = "the mirror changed its node, and may have missed a stale period"
)

// findNoticeStream returns the stream whose stale notices the State shows, or nil.
func (m *Machine) findNoticeStream() *stream {
	if index := slices.IndexFunc(m.streams, func(s *stream) bool { return s.position != nil }); index >= 0 {
		return m.streams[index]
	}
	return nil
}

func (s *stream) updateLiveSinceIndex(response *api.SubscribeResponse) {
	if response.StaleReason != "" {
		s.liveSinceIndex = 0
	} else if s.liveSinceIndex == 0 {
		s.liveSinceIndex = response.Commit.GetIndex()
	}
}

// hasNoticeGap reports whether a stale period can lie between the last commit of s and those of next.
// A node reports no such period from before a stream began.
func (s *stream) hasNoticeGap(next *stream) bool {
	return s != next && (next.liveSinceIndex == 0 || s.position.Index < next.liveSinceIndex)
}

// postponeMove reports whether the notice stream must stay open beside next, and then makes its heartbeat due soon.
// That ends once it has closed the gap to next, or is no longer live.
func (m *Machine) postponeMove(next *stream, now time.Duration) bool {
	current := m.findNoticeStream()
	if current.staleReason != "" || now >= current.liveUntil || !current.hasNoticeGap(next) {
		return false
	}
	current.nextHeartbeatTime = min(current.nextHeartbeatTime, current.heartbeatTime+overlapHeartbeatInterval)
	return true
}

// adoptNotices copies the liveness of the notice stream to the State. If that is another stream
// than before, it returns the reason of a stale period that the State may have missed, or "".
func (m *Machine) adoptNotices() (missedReason string) {
	previous, next := m.noticeStream, m.findNoticeStream()
	if next == nil {
		return ""
	}
	m.noticeStream, m.state.staleReason, m.state.liveUntil = next, next.staleReason, next.liveUntil
	switch {
	case previous == nil:
		return ""
	case previous.hasNoticeGap(next):
		return cmp.Or(previous.staleReason, noticeGapReason)
	default:
		return previous.staleReason
	}
}
