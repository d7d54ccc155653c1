package mirror

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
)

// newTestAgent returns an agent that has deny/a at position 10, and has asked to register.
func newTestAgent(t *testing.T, allowsStale bool) (*testMirror, *testStream) {
	m := newTestMirror(t, Options{AllowStale: allowsStale, Agent: &AgentOptions{Name: "opa", DirectoryID: 7, ProcessID: 9}})
	first := m.streams[0]
	first.sendResponse(first.newSnapshot(10, newPut("deny/a", 3)))
	return m, first
}

func startTestAgent(t *testing.T) (*testMirror, *testStream) {
	m, first := newTestAgent(t, false)
	first.sendStatus(10, &api.AgentStatus{State: api.AgentState_AGENT_STATE_REGISTERED, Index: 10})
	m.requireVersion("deny/a", 3)
	return m, first
}

// getRegistration returns the latest one, or nil.
func (s *testStream) getRegistration() *api.AgentRegistration {
	for _, request := range slices.Backward(s.requests) {
		if request.Agent.GetRegistration() != nil {
			return request.Agent.Registration
		}
	}
	return nil
}

func (s *testStream) sendStatus(position uint64, status *api.AgentStatus) {
	response := s.newCommit(position)
	response.AgentStatus, status.Sequence = status, s.getRegistration().Sequence
	s.sendResponse(response)
}

// getNextReport returns the report in the next heartbeat.
func (s *testStream) getNextReport() *api.AgentReport {
	s.renewFor(time.Second, nil)
	return s.requests[len(s.requests)-1].Agent
}

func (m *testMirror) activateState() {
	m.machine.ReportActivation(Activation{Position: Position{m.state.ClusterID, m.state.Index, m.state.Cursor}}, m.now)
}

// A running consumer may have a later state than the replica, and would activate the earlier one.
func TestAgentThatRestartsBehindALaggingReplicaDeliversNothing(t *testing.T) {
	m, first := newTestAgent(t, false)
	first.renewFor(3*time.Second, nil)
	m.requireError("deny/a", ErrNotRegistered)
	first.sendStatus(11, &api.AgentStatus{State: api.AgentState_AGENT_STATE_REGISTERED, Index: 20})
	m.requireError("deny/a", ErrNotRegistered)
	first.sendResponse(first.newCommit(20, newPut("deny/a", 15)))
	m.requireVersion("deny/a", 15)
}

func TestAgentThatAllowsStaleReadsDeliversWithoutARegistration(t *testing.T) {
	m, first := newTestAgent(t, true)
	m.requireError("deny/a", ErrNotRegistered)
	first.renewFor(staleStartDelay, markStale)
	m.requireVersion("deny/a", 3)
}

func TestLateRegistrationConfirmsNothingPastTheConsumersOfAnEarlierProcess(t *testing.T) {
	m, first := newTestAgent(t, true)
	first.renewFor(staleStartDelay, nil)
	m.machine.ReportActivation(Activation{Position: Position{m.machine.state.ClusterID, 10, 10}, ConsumerCount: 1}, m.now) // K1314: an equal count is of other consumers.
	require.Nil(t, first.getNextReport().ConsumerCount)
	first.sendStatus(11, &api.AgentStatus{State: api.AgentState_AGENT_STATE_REGISTERED, Index: 11, ConsumerCount: 1})
	m.activateState()
	require.Nil(t, first.getNextReport().Activated)

	require.EqualValues(t, 1, m.machine.GetRegisteredConsumerCount())
	m.activateState()
	require.NotNil(t, first.getNextReport().Activated)
}

func TestAgentAcknowledgesOnlyWhatIsActivated(t *testing.T) {
	m, first := startTestAgent(t)
	require.Nil(t, first.getNextReport().Activated)
	m.activateState()
	first.sendResponse(first.newCommit(11))
	require.EqualValues(t, 11, first.getNextReport().Activated.Index, "the records are unchanged")

	first.sendResponse(first.newCommit(12, newDelete("deny/a", 12)))
	require.EqualValues(t, 10, first.getNextReport().Activated.Index)
	m.advanceTime(minReportInterval)
	m.activateState()
	require.EqualValues(t, 12, first.requests[len(first.requests)-1].Agent.Activated.Index, "it does not wait for a heartbeat")

	m.machine.ReportActivation(Activation{Position: Position{"another cluster", 99, 99}}, m.now)
	require.Nil(t, first.getNextReport().Activated)
}

func TestAgentReportsAnActivationAtOnceAndARenewalNever(t *testing.T) {
	m, first := startTestAgent(t)
	m.activateState()
	first.renewFor(time.Second, nil)
	m.advanceTime(minReportInterval)
	first.sendResponse(first.newCommit(11))
	requestCount := len(first.requests)
	m.activateState()
	m.advanceTime(minReportInterval)
	require.Len(t, first.requests, requestCount, "the records are unchanged")

	change := first.newCommit(12, newDelete("deny/a", 12))
	change.Acknowledge = true
	first.sendResponse(change)
	m.activateState()
	require.Len(t, first.requests, requestCount+2)
	require.EqualValues(t, 12, first.requests[requestCount+1].Agent.Activated.Index)
}

func TestAgentRegistersAgainAfterAMove(t *testing.T) {
	m, first := startTestAgent(t)
	m.activateState()
	first.endStream(errors.New("connection reset"))
	second := m.waitForStream()
	second.sendResponse(second.newSnapshot(20, newUnchanged("deny/a", 3)))
	require.EqualValues(t, 2, second.getRegistration().Sequence)
	require.EqualValues(t, 20, second.getNextReport().Activated.Index, "no consumer has anything to activate")
	m.requireVersion("deny/a", 3)
}

func TestAgentLeavesANodeThatDoesNotRegisterIt(t *testing.T) {
	m, first := newTestAgent(t, false)
	first.renewFor(registrationTimeout+time.Second, nil)
	second := m.getLastStream()
	second.sendResponse(second.newSnapshot(20, newUnchanged("deny/a", 3)))
	first.sendResponse(first.newCommit(20))
	require.True(t, first.isClosed)
	second.sendStatus(20, &api.AgentStatus{State: api.AgentState_AGENT_STATE_REFUSED, Reason: "the table is full"})
	_, err := m.readVersion("deny/a")
	require.ErrorContains(t, err, "the table is full")
}

func TestTwoAgentsWithOneNameAndDirectoryEndWithTwoRows(t *testing.T) {
	_, first := startTestAgent(t)
	for range 2 { // These can be the delayed registrations of a predecessor.
		first.sendStatus(10, &api.AgentStatus{State: api.AgentState_AGENT_STATE_LOST, OtherProcessId: 5})
		require.EqualValues(t, 7, first.getRegistration().DirectoryId)
		require.EqualValues(t, 5, first.getRegistration().RivalId)
	}
	first.sendStatus(10, &api.AgentStatus{State: api.AgentState_AGENT_STATE_LOST, OtherProcessId: 5, IsContested: true})
	require.EqualValues(t, 9, first.getRegistration().DirectoryId)
	require.EqualValues(t, 4, first.getRegistration().Sequence)
}

func TestAgentRegistersInARestoredClusterBeforeItDelivers(t *testing.T) {
	m, first := startTestAgent(t)
	m.activateState()
	first.endStream(errors.New("connection reset"))
	second := m.waitForStream()
	snapshot := second.newSnapshot(20, newPut("deny/a", 3))
	snapshot.Snapshot.ClusterId = "restored"
	second.sendResponse(snapshot)
	m.requireError("deny/a", ErrNotRegistered)
	require.Nil(t, second.getNextReport().Activated)
	second.sendStatus(21, &api.AgentStatus{State: api.AgentState_AGENT_STATE_REGISTERED, Index: 21})
	m.requireVersion("deny/a", 3)
}

func TestDeregistrationClosesTheAgent(t *testing.T) {
	m, first := startTestAgent(t)
	m.machine.Deregister(m.now)
	require.True(t, first.getNextReport().Deregister)
	require.False(t, m.machine.IsDeregistered())
	first.sendStatus(11, &api.AgentStatus{State: api.AgentState_AGENT_STATE_DEREGISTERED})
	require.True(t, m.machine.IsDeregistered())
	m.requireError("deny/a", ErrClosed)
	require.NotNil(t, first.getStateAtSurrender())
}
