package mirror

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dosmark/tidemark/api"
)

const (
	// maxReconnectDelay spreads the mirrors of a node that has failed. It leaves them most of their leases.
	maxReconnectDelay = time.Second
	// refusalRetryDelay is the mean pause after a denial.
	refusalRetryDelay = 2 * time.Second
	// memoryRetryDelay is longer, because each attempt copies up to the memory limit.
	memoryRetryDelay = 30 * time.Second
)

// getAttemptTime returns when the next stream is opened, unless a response makes that unnecessary.
func (m *Machine) getAttemptTime() time.Duration {
	attemptTime := m.nextAttemptTime
	for _, s := range m.streams {
		attemptTime = max(attemptTime, s.getSearchTime())
	}
	return attemptTime
}

func (m *Machine) openStream(target address, now time.Duration) {
	m.lastStreamID++
	s := &stream{
		id: m.lastStreamID, address: target, responseTime: now, liveUntil: never, leaseEnd: never, healthyTime: never,
		searchJitter: drawDuration(m.options.Random, maxSearchJitter), timeoutFactor: 1 << min(m.timeoutCount, maxTimeoutDoublingCount),
	}
	start := &api.SubscribeStart{AllowStale: m.options.AllowStale, AcceptDeltas: true, AcceptIncremental: true, ClusterId: m.state.ClusterID, LineageId: m.lineageID, HasRecords: m.hasRecords}
	for _, prefix := range m.state.prefixes.sorted {
		start.Prefixes = append(start.Prefixes, []byte(prefix))
	}
	if m.state.Cursor != 0 {
		start.Position = &api.MirrorPosition{Index: max(m.state.Index, m.minIndex), Cursor: m.state.Cursor}
	}
	if m.hasRecords {
		s.committed = m.state.Records
	}
	request := &api.SubscribeRequest{Start: start}
	s.addHeartbeat(request, now)
	m.nextAttemptTime = now + m.addresses.drawAttemptDelay()
	m.streams = append(m.streams, s)
	m.options.Host.OpenStream(s.id, target.hostPort, request)
}

// applyRouting notes the addresses in response, and its request to move. The first response
// from an endpoint starts one attempt to move to a random node, which spreads a region's mirrors.
func (m *Machine) applyRouting(s *stream, response *api.SubscribeResponse, isFirst bool, now time.Duration) {
	m.addresses.reachesDiscovered = m.addresses.reachesDiscovered || s.address.isDiscovered
	isOwnCluster := s.clusterID != "" && s.clusterID == cmp.Or(m.state.ClusterID, s.clusterID)
	if len(response.NodeAddresses) > 0 {
		s.nodeAddresses = response.NodeAddresses
	}
	if s.nodeAddresses != nil && isOwnCluster && !m.options.UseOnlyEndpoints {
		m.addresses.discovered, m.addresses.discoveredClusterID, s.nodeAddresses = s.nodeAddresses, s.clusterID, nil
	}
	s.isMoving = s.isMoving || response.MoveReason != ""
	if isFirst && isOwnCluster && !s.address.isDiscovered && len(m.streams) == 1 {
		if target, isOther := m.addresses.chooseSpreadTarget(s.address.hostPort); isOther {
			s.isSpreading = true
			m.openStream(target, now)
		}
	}
}

// retireStreams keeps only the oldest healthy stream that may stay. Without one, it closes each later stream that has proved no better than an earlier one.
func (m *Machine) retireStreams(now time.Duration) {
	// Spreading ends with its one attempt, or as soon as that has reached a live node, which saves a second snapshot.
	if len(m.streams) > 0 && m.streams[0].isSpreading {
		first, last := m.streams[0], m.streams[len(m.streams)-1]
		first.isSpreading = first != last && now < last.getSearchTime()
		if first.isSpreading && first.position == nil && last.hasResponded {
			m.surrenderStreams(now, func(s *stream) bool { return s == first })
		}
	}
	index := slices.IndexFunc(m.streams, func(s *stream) bool { return now < s.getSearchTime() && s.isHealthy(now, !m.options.AllowStale) })
	if index >= 0 {
		m.addresses.endSearch()
		m.nextAttemptTime, m.timeoutCount = now, 0
	}
	if len(m.streams) < 2 {
		return
	}
	if index >= 0 {
		if healthy := m.streams[index]; !m.postponeMove(healthy, now) {
			m.surrenderStreams(now, func(s *stream) bool { return s != healthy })
		}
		return
	}
	if index = slices.IndexFunc(m.streams, func(s *stream) bool { return s.hasResponded }); index >= 0 {
		oldest := m.streams[index]
		isUseless := func(s *stream) bool { return s != oldest && s.hasResponded && now >= s.getSearchTime() }
		if slices.ContainsFunc(m.streams, isUseless) {
			m.surrenderStreams(now, isUseless)
		}
	}
}

// recordFailure schedules the next attempt after s has failed, and explains the reads that then fail or are stale.
func (m *Machine) recordFailure(s *stream, err error, now time.Duration) {
	hasCommittedStream := slices.ContainsFunc(m.streams, func(other *stream) bool { return other.position != nil })
	if !hasCommittedStream {
		// The next node will not report a stale period that the mirror misses meanwhile.
		m.state.staleReason = fmt.Sprint("the mirror has no stream: ", err)
	}
	if s.position != nil && !hasCommittedStream {
		m.nextAttemptTime = now + drawDuration(m.options.Random, maxReconnectDelay)
	} else if len(m.streams) == 0 {
		m.nextAttemptTime = min(m.nextAttemptTime, now+m.addresses.drawFailureDelay())
	}
	// One endpoint of another cluster or release must not fail a mirror that the next endpoint can serve.
	if !IsTemporary(err) && (len(m.addresses.round) > 0 || len(m.streams) > 0) {
		err = errors.New(err.Error())
	}
	if m.state.refusal != nil && !IsTemporary(err) {
		m.state.refusal = err
	}
	m.state.leaseError, m.isChanged = fmt.Errorf("%w: %w", ErrLeaseExpired, err), true
}
