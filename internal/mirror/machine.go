// Package mirror is the mirror's side of the Subscribe protocol (I18), as a state machine without I/O.
// client.Mirror runs it over gRPC, and the simulator over its own network.
//
// Every time in this package is an elapsed time of the mirror's own clock, which counts a suspend and is never negative.
//
// A mirror usually has one stream, and two while it moves. Each stream maintains its own version of the
// records, and the published State is the one with the greatest position. So a mirror never goes back,
// and every commit of every stream is one that each new read shows or has passed, which is all that a lease requires.
package mirror

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/mirror/recordset"
)

// Host carries out a Machine's effects, in the order of the calls. No method may call the Machine.
type Host interface {
	// PublishState returns once every new read uses state.
	PublishState(state *State)
	// OpenStream calls Subscribe at address, and sends request. The host reports each response, and the end.
	OpenStream(id StreamID, address string, request *api.SubscribeRequest)
	// SendRequest follows the stream's first response.
	SendRequest(id StreamID, request *api.SubscribeRequest)
	// CloseStream ends a stream, once it has tried to deliver the requests so far. It is also called after EndStream.
	CloseStream(id StreamID)
}

// Options configures a Machine. client.MirrorOptions describes the fields that it shares.
type Options struct {
	Endpoints, Prefixes          []string
	ClusterID                    string
	MaxMemory                    int64
	AllowStale, UseOnlyEndpoints bool
	Agent                        *AgentOptions

	Host   Host
	Random *rand.Rand
}

// Machine maintains a mirror's streams and its State. It is not safe for concurrent use.
type Machine struct {
	options Options
	// state is the next State. The host has a copy of it unless isChanged.
	state     State
	isChanged bool
	// publishTime is the time of the latest publication, and wasLive whether the mirror was live then.
	publishTime time.Duration
	wasLive     bool
	// noticeStream is the stream that kept the mirror live then, or nil. It may have been closed since.
	noticeStream *stream

	lineageID string
	// hasRecords is false while the next stream must send every value.
	hasRecords bool
	// minIndex is the batch that has withdrawn a grant. A node that lacks it would still grant access.
	minIndex uint64
	// denialTime is when the mirror last heard that it lacks a grant, or that its cluster was replaced. A node with an earlier safe time may lack that withdrawal.
	denialTime time.Duration
	// orphanedLeaseEnd is the end of the leases of streams that have ended without a surrender. Their nodes still count them.
	orphanedLeaseEnd time.Duration

	// streams is in the order of opening.
	streams         []*stream
	lastStreamID    StreamID
	addresses       addressBook
	nextAttemptTime time.Duration
	// timeoutCount counts the streams that have timed out since one was healthy.
	timeoutCount int
	// lastAddress is that of the latest stream with a commit.
	lastAddress string
	isClosed    bool
	// agent is nil without Options.Agent.
	agent *agent
}

// NewMachine returns a machine that does nothing until its first Tick.
func NewMachine(options Options) *Machine {
	return &Machine{
		options: options, isChanged: true, denialTime: never, orphanedLeaseEnd: never, agent: newAgent(options.Agent),
		addresses: addressBook{random: options.Random, endpoints: slices.Clone(options.Endpoints)},
		state:     State{prefixes: newPrefixSet(options.Prefixes), staleReason: "the mirror has no snapshot yet", safeTime: never, leaseError: errNoRenewal},
	}
}

// Tick applies the passage of time. The host calls it at GetDeadline, which any call may change.
func (m *Machine) Tick(now time.Duration) {
	m.countSilence(now)
	for _, s := range slices.Clone(m.streams) {
		if timeout := s.getSilenceTimeout(); now >= s.responseTime+timeout {
			m.timeoutCount++
			m.failStream(s, fmt.Errorf("no response for %v", timeout), now)
		}
	}
	m.isChanged = m.isChanged || now >= m.getStateDeadline()
	m.flushEffects(now)
}

// GetDeadline returns the time of the next Tick.
func (m *Machine) GetDeadline() time.Duration {
	if m.isClosed {
		return noDeadline
	}
	deadline := min(m.getStateDeadline(), m.getAttemptTime(), m.getAgentDeadline())
	for _, s := range m.streams {
		if deadline = min(deadline, s.responseTime+s.getSilenceTimeout()); s.hasResponded {
			deadline = min(deadline, s.nextHeartbeatTime)
		}
	}
	return deadline
}

// RequestProgress sends a heartbeat soon, whose answer advances the cursor of an idle mirror.
func (m *Machine) RequestProgress(now time.Duration) {
	for _, s := range m.streams {
		s.nextHeartbeatTime = min(s.nextHeartbeatTime, s.heartbeatTime+minHeartbeatInterval)
	}
	m.Tick(now)
}

// Close fails every later read, and surrenders the leases.
func (m *Machine) Close(now time.Duration) {
	m.isClosed = true
	m.refuseReads(ErrClosed, now)
}

// EndStream takes the error, with its gRPC status, that has ended a stream.
func (m *Machine) EndStream(id StreamID, err error, now time.Duration) {
	if s := m.findStream(id); s != nil {
		m.countSilence(now)
		m.failStream(s, classifyStatus(err), now)
		m.flushEffects(now)
	}
}

// ReceiveResponse takes ownership of response.
func (m *Machine) ReceiveResponse(id StreamID, response *api.SubscribeResponse, now time.Duration) {
	s := m.findStream(id)
	if s == nil {
		return
	}
	m.countSilence(now)
	if err := m.applyResponse(s, response, now); err != nil {
		m.failStream(s, err, now)
	}
	m.flushEffects(now)
}

// ObserveProgress takes note that a stream has received data, which may be only a part of a response.
func (m *Machine) ObserveProgress(id StreamID, now time.Duration) {
	if s := m.findStream(id); s != nil && s.hasResponded {
		s.responseTime = now
		if (s.position == nil || s.isInSnapshot) && s.staleReason == "" {
			s.healthyTime = now
		}
	}
}

func (m *Machine) findStream(id StreamID) *stream {
	if index := slices.IndexFunc(m.streams, func(s *stream) bool { return s.id == id }); index >= 0 {
		return m.streams[index]
	}
	return nil
}

func (m *Machine) applyResponse(s *stream, response *api.SubscribeResponse, now time.Duration) error {
	isFirst := !s.hasResponded
	s.hasResponded, s.responseTime = true, now
	if err := m.identifyCluster(s, response); err != nil {
		return err
	}
	if response.Denial != "" {
		if s.clusterID == m.state.ClusterID {
			m.minIndex = max(m.minIndex, response.DenialIndex)
		}
		m.refuseReads(fmt.Errorf("%w: %s", ErrPermissionDenied, response.Denial), now)
		return nil
	}
	if err := s.checkResponse(response); err != nil {
		return err
	}
	if snapshot := response.Snapshot; snapshot != nil {
		s.lineageID = snapshot.LineageId
	}
	if err := s.stageResponse(response, m.state.prefixes, m.options.MaxMemory); err != nil {
		return err
	}
	isCopying := s.position == nil || s.isInSnapshot
	if response.Commit != nil {
		if err := m.applyCommit(s, response, now); err != nil {
			return err
		}
	}
	m.isChanged = m.isChanged || s.staleReason != response.StaleReason
	s.staleReason, s.mustAcknowledge = response.StaleReason, s.mustAcknowledge || response.Acknowledge
	s.updateLiveSinceIndex(response)
	if s.isHealthy(now, !m.options.AllowStale) {
		s.healthyTime, s.timeoutFactor = now, 1
	} else if isCopying && s.staleReason == "" {
		s.healthyTime = now
	}
	m.applyRouting(s, response, isFirst, now)
	m.applyAgentStatus(s, response.AgentStatus, now)
	return nil
}

// identifyCluster notes the cluster that response names, unless the mirror must not follow it. Only an endpoint
// defines the mirror's first cluster, because a node of another one may listen at the address of a crashed replica.
func (m *Machine) identifyCluster(s *stream, response *api.SubscribeResponse) error {
	clusterID, expected := cmp.Or(response.Snapshot.GetClusterId(), response.ClusterId), m.options.ClusterID
	if s.address.isDiscovered && m.state.ClusterID == "" {
		expected = m.addresses.discoveredClusterID
	}
	switch {
	case clusterID == "":
	case expected == "" || clusterID == expected:
		s.clusterID = clusterID
	case m.state.ClusterID != "" && response.Snapshot == nil: // Only a restore that has passed the mirror's cursor sends one.
	case m.state.ClusterID != "" && response.Snapshot.LineageId == m.lineageID:
		return fmt.Errorf("%w from %s to %s: %w", ErrClusterChanged, expected, clusterID, errRestored)
	default:
		return fmt.Errorf("%w from %s to %s", ErrClusterChanged, expected, clusterID)
	}
	return nil
}

func (m *Machine) applyCommit(s *stream, response *api.SubscribeResponse, now time.Duration) error {
	state := &m.state
	if s.clusterID != state.ClusterID {
		if err := m.adoptCluster(s, response.Commit, now); err != nil {
			return err
		}
	}
	isSnapshot := s.isInSnapshot
	state.safeTime = max(state.safeTime, s.applyCommit(response, now))
	m.isChanged, m.lastAddress = true, s.address.hostPort
	if s.position.Index >= state.Index {
		if m.agent != nil {
			m.observeAgentCommit(s, response, now)
		}
		state.Records, state.Index, state.Cursor = s.committed, s.position.Index, s.position.Cursor
		state.bounds, state.ttlClock, state.leaseError = s.bounds, s.ttlClock, errNoRenewal
		if state.safeTime >= m.denialTime && (m.options.AllowStale || now < s.leaseEnd) {
			state.refusal = nil
		}
		m.hasRecords = m.hasRecords || isSnapshot
	}
	return nil
}

// adoptCluster follows the first cluster, or one that was restored from its lineage. Nothing that the previous cluster has proved counts any longer.
func (m *Machine) adoptCluster(s *stream, position *api.MirrorPosition, now time.Duration) error {
	state := &m.state
	if state.ClusterID != "" && (s.lineageID != m.lineageID || position.Cursor < state.Cursor) {
		return fmt.Errorf("%w from %s at cursor %d to %s at cursor %d", ErrClusterChanged, state.ClusterID, state.Cursor, s.clusterID, position.Cursor)
	}
	if state.ClusterID != "" {
		m.surrenderStreams(now, func(other *stream) bool { return other != s })
	}
	if m.agent != nil {
		m.agent.forgetCluster()
	}
	state.ClusterID, state.Index, state.safeTime = s.clusterID, 0, never
	m.lineageID, m.minIndex, m.orphanedLeaseEnd = s.lineageID, 0, never
	return nil
}

// failStream removes a stream that cannot continue.
func (m *Machine) failStream(s *stream, err error, now time.Duration) {
	err = fmt.Errorf("node %s: %w", s.address.hostPort, err)
	if s.address.isDiscovered && s.clusterID == "" && m.state.ClusterID == "" {
		err = errors.New(err.Error()) // The node may be of another cluster, so its refusal is not lasting.
	}
	hasOtherLiveNode := slices.ContainsFunc(m.streams, func(other *stream) bool { return other != s && other.hasResponded && other.staleReason == "" })
	switch {
	case errors.Is(err, ErrMemoryLimit):
		m.state.Records, m.hasRecords = recordset.Set{}, false
		m.refuseReads(err, now)
		m.nextAttemptTime = now + memoryRetryDelay
		return
	case isWithdrawal(err) && !hasOtherLiveNode: // Otherwise the node of s may lag, and the other one decides.
		if m.state.Cursor == 0 && s.staleReason != "" && len(m.addresses.round) > 0 {
			m.denialTime, err = now, errors.New(err.Error()) // OpenMirror waits for the next endpoint, which may have a newer grant.
		}
		m.refuseReads(err, now)
		return
	case errors.Is(err, errRecordsDiffer):
		m.hasRecords = false
	}
	m.orphanedLeaseEnd = max(m.orphanedLeaseEnd, s.leaseEnd)
	m.streams = slices.DeleteFunc(m.streams, func(other *stream) bool { return other == s })
	m.options.Host.CloseStream(s.id)
	m.recordFailure(s, err, now)
}

// refuseReads fails every read with err until a new stream has a commit, with a lease if reads need one. After a denial it must prove a later safe time.
func (m *Machine) refuseReads(err error, now time.Duration) {
	if isWithdrawal(err) {
		m.denialTime = now
	}
	m.state.refusal, m.state.staleReason, m.orphanedLeaseEnd = err, err.Error(), never
	m.surrenderStreams(now, func(*stream) bool { return true })
	m.nextAttemptTime = now + addJitter(m.options.Random, refusalRetryDelay)
}

// surrenderStreams closes the selected streams. It first publishes a State without their leases, because a node may confirm as soon as it has the surrender.
func (m *Machine) surrenderStreams(now time.Duration, isSelected func(*stream) bool) {
	var kept, surrendered []*stream
	for _, s := range m.streams {
		if isSelected(s) {
			surrendered = append(surrendered, s)
		} else {
			kept = append(kept, s)
		}
	}
	m.streams = kept
	m.publishState(now)
	for _, s := range surrendered {
		if s.hasResponded {
			m.options.Host.SendRequest(s.id, &api.SubscribeRequest{Surrender: true})
		}
		m.options.Host.CloseStream(s.id)
	}
}

// flushEffects ends every input. The State is published before any acknowledgement of it is sent.
func (m *Machine) flushEffects(now time.Duration) {
	m.retireStreams(now)
	if m.agent != nil {
		m.stepAgent(now)
	}
	if m.isChanged {
		m.publishState(now)
	}
	for _, s := range m.streams {
		request := s.takeRequest(now)
		if m.agent != nil {
			request = m.addAgentReport(s, request, now)
		}
		if request != nil {
			m.options.Host.SendRequest(s.id, request)
		}
	}
	if !m.isClosed && now >= m.getAttemptTime() {
		m.openStream(m.addresses.takeAddress(m.lastAddress), now)
	}
}
