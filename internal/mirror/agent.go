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
	// registrationTimeout is how long a node may take to register the agent, before the agent looks for another.
	registrationTimeout = 5 * time.Second
	// registrationRetryDelay is the mean pause after a refusal. The agent also moves, since the limit may be that of its node.
	registrationRetryDelay = 10 * time.Second
	// staleStartDelay is how long an agent that allows stale reads withholds its records for its first registration.
	staleStartDelay = 2 * time.Second
	// minReportInterval bounds the messages of an agent whose keys change often.
	minReportInterval = 10 * time.Millisecond
)

// ErrNotRegistered refuses the reads of an agent until the journal has its row.
var ErrNotRegistered = errors.New("the agent is not registered yet")

// AgentOptions makes a mirror an agent (I19). The fields are those of api.AgentRegistration.
type AgentOptions struct {
	Name                   string
	DirectoryID, ProcessID uint64
	ProcessSecret          []byte
}

// Position identifies a State.
type Position struct {
	ClusterID     string
	Index, Cursor uint64
}

// Activation is what the consumers of an agent enforce. client.Activation describes its fields.
type Activation struct {
	Position, RejectedPosition Position
	Problem                    string
	ConsumerCount              uint32
}

// agent is the part of a Machine that registers, and that reports activations.
type agent struct {
	AgentOptions
	// stream carries the latest registration, which has sequence. It is nil from the end of that registration until the next one.
	stream       *stream
	sequence     uint64
	isRegistered bool
	// attemptTime is when the next registration is due, or when the pending one times out.
	attemptTime time.Duration
	// rivalID is the latest other process that has taken the row.
	rivalID uint64

	// refusal withholds the records, until they reach registrationIndex or the time is staleStartTime.
	refusal           error
	registrationIndex uint64
	staleStartTime    time.Duration

	// refusalReason is that of the latest registration, if a node has refused it.
	refusalReason string

	// activation is nil until the first ReportActivation.
	activation *Activation
	// registeredConsumerCount is the number in the row.
	registeredConsumerCount uint32
	// hasUnreadCount is true if the agent has delivered before its first registration, and its caller has not yet learned of the consumers in the row.
	hasUnreadCount bool
	// The published records have not changed since the State with unchangedIndex.
	unchangedIndex uint64
	// hasNews makes a report due at reportTime, before the next heartbeat.
	hasNews    bool
	reportTime time.Duration

	isDeregistering, isDeregistered bool
}

// newAgent returns nil for a mirror that is no agent.
func newAgent(options *AgentOptions) *agent {
	if options == nil {
		return nil
	}
	return &agent{AgentOptions: *options, refusal: ErrNotRegistered, staleStartTime: noDeadline}
}

// ReportActivation replaces the previous activation of an agent.
func (m *Machine) ReportActivation(activation Activation, now time.Duration) {
	if a := m.agent; !a.hasUnreadCount {
		a.hasNews = a.hasNews || a.activation == nil || m.advanceActivation(*a.activation) != m.advanceActivation(activation)
		a.activation = &activation
	}
	m.Tick(now)
}

// advanceActivation returns equal values for activations that differ only in positions with the published records, as after a renewal.
func (m *Machine) advanceActivation(activation Activation) Activation {
	for _, position := range []*Position{&activation.Position, &activation.RejectedPosition} {
		advanced := m.advancePosition(*position)
		position.Index, position.Cursor = advanced.GetIndex(), advanced.GetCursor()
	}
	return activation
}

// Deregister removes the agent's row, and then closes the machine.
func (m *Machine) Deregister(now time.Duration) {
	m.agent.isDeregistering, m.agent.hasNews = true, true
	m.Tick(now)
}

// IsDeregistered reports whether a node has confirmed the removal that Deregister asks for.
func (m *Machine) IsDeregistered() bool { return m.agent.isDeregistered }

// GetRegisteredConsumerCount returns the Activation.ConsumerCount that the journal had at the latest registration, or has saved since.
func (m *Machine) GetRegisteredConsumerCount() uint32 {
	m.agent.hasUnreadCount = false
	return m.agent.registeredConsumerCount
}

// GetRegistration is client.Mirror.GetRegistration.
func (m *Machine) GetRegistration() (index uint64, refusalReason string) {
	return m.agent.registrationIndex, m.agent.refusalReason
}

// observeAgentCommit precedes the replacement of the State by the commit of s.
func (m *Machine) observeAgentCommit(s *stream, response *api.SubscribeResponse, now time.Duration) {
	a, state := m.agent, &m.state
	a.staleStartTime = min(a.staleStartTime, now+staleStartDelay)
	isChanged := state.Index == 0 || !m.hasRecords // The State is of another cluster, or has dropped its records.
	for range s.committed.ListChanges(&state.Records) {
		isChanged = true
		break
	}
	if isChanged {
		a.unchangedIndex = s.position.Index
	} else if response.Bounds != nil || len(response.Records) > 0 { // The node waits for a report, and no consumer has anything to do.
		a.hasNews = true
	}
}

// forgetCluster withholds the records of a restored cluster, whose backup may lack the row.
func (a *agent) forgetCluster() {
	a.stream, a.refusal, a.registrationIndex, a.staleStartTime = nil, ErrNotRegistered, 0, noDeadline
}

// applyAgentStatus takes the status in a response of s, which may be nil.
func (m *Machine) applyAgentStatus(s *stream, status *api.AgentStatus, now time.Duration) {
	a := m.agent
	if a == nil || status == nil || s != a.stream || status.Sequence != a.sequence {
		return
	}
	switch status.State {
	case api.AgentState_AGENT_STATE_REGISTERED:
		if a.registrationIndex == 0 && a.refusal == nil && status.ConsumerCount > 0 { // The row may count other consumers than the activation does.
			a.activation, a.hasUnreadCount = nil, true
		}
		a.isRegistered, a.registrationIndex, a.hasNews = true, status.Index, true
		a.registeredConsumerCount, a.refusalReason, m.isChanged = status.ConsumerCount, "", true
	case api.AgentState_AGENT_STATE_DEREGISTERED:
		a.stream, a.isDeregistered = nil, true
		m.Close(now)
	case api.AgentState_AGENT_STATE_LOST:
		if status.IsContested { // Otherwise the other process may be a predecessor whose registration was delayed.
			a.DirectoryID = a.ProcessID
		}
		a.stream, a.rivalID, a.attemptTime = nil, cmp.Or(status.OtherProcessId, a.rivalID), now
	default:
		a.stream, a.attemptTime, s.isMoving = nil, now+addJitter(m.options.Random, registrationRetryDelay), true
		a.refusalReason = status.Reason
		if a.refusal != nil {
			a.refusal, m.isChanged = fmt.Errorf("%w: %s", ErrNotRegistered, status.Reason), true
		}
	}
}

// stepAgent precedes each publication.
func (m *Machine) stepAgent(now time.Duration) {
	a := m.agent
	if a.stream != nil && !slices.Contains(m.streams, a.stream) {
		a.stream, a.attemptTime = nil, now
	}
	if a.stream != nil && !a.isRegistered && now >= a.attemptTime {
		a.stream.isMoving, a.attemptTime = true, noDeadline
	}
	hasRegistration := a.registrationIndex != 0 && m.state.Index >= a.registrationIndex
	if a.refusal != nil && (hasRegistration || m.options.AllowStale && now >= a.staleStartTime) {
		a.refusal, m.isChanged = nil, true
	}
}

// canRegister requires a single stream that may stay, since the row can name only one node.
func (m *Machine) canRegister() bool {
	return m.agent.stream == nil && len(m.streams) == 1 && m.streams[0].position != nil && !m.streams[0].isSpreading && !m.streams[0].isMoving
}

func (m *Machine) getAgentDeadline() time.Duration {
	a, deadline := m.agent, noDeadline
	if a == nil {
		return deadline
	}
	if m.canRegister() || a.stream != nil && !a.isRegistered {
		deadline = a.attemptTime
	}
	if a.stream != nil && a.hasNews {
		deadline = min(deadline, a.reportTime)
	}
	if a.refusal != nil && m.options.AllowStale {
		deadline = min(deadline, a.staleStartTime)
	}
	return deadline
}

// addAgentReport returns the next request of s, which may be nil, with the agent's report if one is due.
func (m *Machine) addAgentReport(s *stream, request *api.SubscribeRequest, now time.Duration) *api.SubscribeRequest {
	a := m.agent
	var registration *api.AgentRegistration
	if m.canRegister() && now >= a.attemptTime {
		a.sequence++
		a.stream, a.isRegistered, a.attemptTime = s, false, now+registrationTimeout
		registration = &api.AgentRegistration{Name: a.Name, DirectoryId: a.DirectoryID, ProcessId: a.ProcessID, Sequence: a.sequence, RivalId: a.rivalID, ProcessSecret: a.ProcessSecret}
	}
	if s != a.stream || request == nil && registration == nil && (!a.hasNews || now < a.reportTime) {
		return request
	}
	if a.hasNews { // The acknowledgement of a change must not delay the report of its activation.
		a.hasNews, a.reportTime = false, now+minReportInterval
	}
	request = cmp.Or(request, &api.SubscribeRequest{Applied: s.position})
	request.Agent = &api.AgentReport{Registration: registration, Deregister: a.isDeregistering}
	report, activation := request.Agent, a.activation
	if activation != nil && a.registrationIndex != 0 {
		report.Activated, report.RejectedIndex = m.advancePosition(activation.Position), m.advancePosition(activation.RejectedPosition).GetIndex()
		report.Problem, report.ConsumerCount = activation.Problem, &activation.ConsumerCount
	}
	return request
}

// advancePosition returns the latest position that has the records of position, or nil if that is not of the current cluster.
func (m *Machine) advancePosition(position Position) *api.MirrorPosition {
	switch {
	case position.ClusterID != m.state.ClusterID || position.Index == 0:
		return nil
	case position.Index >= m.agent.unchangedIndex:
		return &api.MirrorPosition{Index: m.state.Index, Cursor: m.state.Cursor}
	}
	return &api.MirrorPosition{Index: position.Index, Cursor: position.Cursor}
}
