package mirror

import (
	"fmt"
	"time"

	"github.com/dosmark/tidemark/api"
)

const (
	// A heartbeat follows the previous one within these bounds, as the node asks.
	minHeartbeatInterval, maxHeartbeatInterval = 10 * time.Millisecond, time.Second
	// silenceTimeout ends a stream without a response, which includes its connection attempt.
	silenceTimeout = 3 * time.Second
	// hedgeDelay is the wait for a stream's first response, after which another node is tried beside it.
	hedgeDelay = time.Second
	// maxTimeoutDoublingCount limits the growth of both after streams that have timed out. Otherwise
	// the mirrors of overloaded nodes would abandon each attempt just before its answer.
	maxTimeoutDoublingCount = 2
	// staleTimeout is how long a stream may be unhealthy before the mirror looks for another. It exceeds a writer failover.
	staleTimeout = 2500 * time.Millisecond
	// leaseMargin is the part of a lease in which the mirror looks for another stream.
	leaseMargin = 2 * time.Second
	// maxSearchJitter delays each such search, so that the mirrors of one node do not begin in step.
	maxSearchJitter = 500 * time.Millisecond
)

// StreamID identifies one Subscribe call of a Machine.
type StreamID uint64

// stream is the state of one Subscribe call.
type stream struct {
	streamRecords
	id      StreamID
	address address

	clusterID, lineageID string
	// nodeAddresses holds those that the node has named, until it is known to be of the mirror's cluster.
	nodeAddresses []string
	// position is that of the latest commit, or nil.
	position *api.MirrorPosition
	bounds   []stalenessBound
	ttlClock ttlClock

	hasResponded bool
	// responseTime is when the latest response arrived, or the stream was opened.
	responseTime time.Duration
	// heartbeatTime is when the latest heartbeat was sent.
	heartbeatTime, nextHeartbeatTime time.Duration
	mustAcknowledge                  bool

	staleReason string
	// liveSinceIndex is that of the first commit after the latest stale notice, or 0.
	liveSinceIndex uint64
	// liveUntil and leaseEnd are never until a renewal sets them.
	liveUntil, leaseEnd time.Duration
	// healthyTime is the latest response at which the stream was healthy, or its node was live during a snapshot.
	healthyTime  time.Duration
	searchJitter time.Duration
	// timeoutFactor multiplies hedgeDelay, and silenceTimeout until the stream is healthy.
	timeoutFactor time.Duration
	// isMoving is true if the node has asked the mirror to move, and isSpreading during the one attempt to leave an endpoint's node.
	isMoving, isSpreading bool
}

// checkResponse returns an error if response breaks the protocol in a way that could make a read wrong.
func (s *stream) checkResponse(response *api.SubscribeResponse) error {
	var problem string
	switch commit, renewal := response.Commit, response.Renewal; {
	case s.position == nil && !s.isInSnapshot && response.Snapshot == nil && (commit != nil || len(response.Records) > 0):
		problem = "changes precede the first snapshot"
	case commit != nil && (commit.Index < s.position.GetIndex() || commit.Cursor < max(1, s.position.GetCursor())):
		problem = fmt.Sprintf("commit {%v} follows {%v}", commit, s.position)
	case renewal != nil && (commit == nil || renewal.HeartbeatTime > uint64(s.heartbeatTime)):
		problem = "a renewal has no commit, or answers no heartbeat"
	case commit != nil && s.position == nil && (renewal == nil || response.Bounds == nil):
		problem = "the first commit lacks a renewal or the staleness bounds"
	default:
		return nil
	}
	return fmt.Errorf("%w: %s", errMalformedResponse, problem)
}

// applyCommit returns the safe time that response proves, or never.
func (s *stream) applyCommit(response *api.SubscribeResponse, now time.Duration) (safeTime time.Duration) {
	s.commitStaged()
	s.position = response.Commit
	if response.Bounds != nil {
		s.bounds = convertBounds(response.Bounds)
	}
	renewal := response.Renewal
	if renewal == nil {
		return never
	}
	// Every period counts from the heartbeat, because the response may have been delayed for any time.
	sendTime := time.Duration(renewal.HeartbeatTime)
	if renewal.LeaseMs > 0 {
		s.leaseEnd = max(s.leaseEnd, sendTime+convertMilliseconds(uint64(renewal.LeaseMs)))
	}
	s.liveUntil, s.ttlClock = sendTime+convertMilliseconds(uint64(renewal.LiveMs)), newTTLClock(renewal, now)
	if sendTime == s.heartbeatTime {
		s.nextHeartbeatTime = sendTime + min(max(convertMilliseconds(uint64(renewal.RenewAfterMs)), minHeartbeatInterval), maxHeartbeatInterval)
	}
	if renewal.SafeTimeAgeMs == nil {
		return never
	}
	return sendTime - convertMilliseconds(renewal.GetSafeTimeAgeMs())
}

// isHealthy reports whether the stream alone keeps the mirror live and serving.
func (s *stream) isHealthy(now time.Duration, needsLease bool) bool {
	return s.staleReason == "" && now < s.liveUntil && (!needsLease || now < s.leaseEnd-leaseMargin)
}

func (s *stream) getSilenceTimeout() time.Duration { return s.timeoutFactor * silenceTimeout }

// getSearchTime returns the time from which the mirror should look for another stream, unless a response arrives.
func (s *stream) getSearchTime() time.Duration {
	switch {
	case s.isMoving || s.isSpreading:
		return never
	case !s.hasResponded:
		return s.responseTime + s.timeoutFactor*hedgeDelay + s.searchJitter
	case s.leaseEnd == never || s.isInSnapshot:
		return s.healthyTime + staleTimeout + s.searchJitter
	default:
		return min(s.healthyTime+staleTimeout, s.leaseEnd-leaseMargin) + s.searchJitter
	}
}

// takeRequest returns nil unless a heartbeat or an acknowledgement is due. The caller has published a State at s.position or later.
func (s *stream) takeRequest(now time.Duration) *api.SubscribeRequest {
	isHeartbeatDue := now >= s.nextHeartbeatTime
	if !s.hasResponded || !isHeartbeatDue && !s.mustAcknowledge {
		return nil
	}
	request := &api.SubscribeRequest{Applied: s.position}
	if s.mustAcknowledge = false; isHeartbeatDue {
		s.addHeartbeat(request, now)
	}
	return request
}

func (s *stream) addHeartbeat(request *api.SubscribeRequest, now time.Duration) {
	s.heartbeatTime, s.nextHeartbeatTime = now, now+maxHeartbeatInterval
	request.HeartbeatTime = new(uint64(now))
	if s.position != nil {
		request.Digest = encodeDigest(s.committed)
	}
}
