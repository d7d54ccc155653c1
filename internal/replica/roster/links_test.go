package roster

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// startChildOfIsolatedRelay returns a member that has answered minMissedCount heartbeats through a parent that forwards no report.
func (v *testVoter) startChildOfIsolatedRelay() *Agent {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(v.t, err)
	server := transport.NewServer(nil)
	getOwner := func() string { return peerpb.FormatOwner(testAdministrator) }
	relay := v.newAgent(&peerpb.RosterEntry{MemberId: 5, Name: "relay"}, v.saveRequest)
	relay.options.GetOwner = getOwner
	relay.Register(server)
	go func() { _ = server.Serve(listener) }() // It ends with Stop.
	v.t.Cleanup(server.Stop)

	child := v.newAgent(&peerpb.RosterEntry{MemberId: 3, Name: "child"}, v.saveRequest)
	child.Member.options.GetOwner = getOwner
	child.options.GetParents = func() ([]*peerpb.Peer, bool) { return []*peerpb.Peer{{Address: listener.Addr().String()}}, false }
	v.t.Cleanup(func() { child.updateAggregator(func(time.Duration) { child.links.closeAll() }) })
	require.NoError(v.t, child.submitRegistration(v.t.Context()))
	for range minMissedCount {
		v.deliverHeartbeat(child)
	}
	return child
}

func (v *testVoter) deliverHeartbeat(agent *Agent) {
	v.clock.Advance(heartbeatInterval)
	_, err := v.saveRequest(v.t.Context(), Request{})
	require.NoError(v.t, err)
	agent.observeStateChanges(v.store.GetHead(), []clusterstate.Change{{Table: clusterstate.ReportRequests, Key: string(AllVoters)}})
	agent.answerRequests()
}

func (v *testVoter) beginEviction(agent *Agent) {
	state := agent.rows.resolveRows(v.store.GetHead())
	change := newUpdate(v.store.GetHead().State)
	change.setEntry(clusterstate.Roster, state.location, newEvictedEntry(state.entry, agent.random))
	_, err := v.saveRequest(v.t.Context(), Request{StateUpdate: change.StateUpdate})
	require.NoError(v.t, err)
	agent.answerRequests()
}

func TestChildBypassesAParentThatLosesItsReports(t *testing.T) {
	v := startTestVoter(t, batchtest.NewJournal())
	child, voter := v.startChildOfIsolatedRelay(), v.admin.agent
	v.beginEviction(child)
	require.NoError(t, child.submitRegistration(t.Context()))
	v.deliverHeartbeat(child)
	require.Empty(t, child.links.parentAddress)
	require.Eventually(t, func() (hasReported bool) {
		voter.usePositions(func(time.Duration) {
			hasReported = voter.positions.slots["child"].record.index == v.store.GetHead().Index
		})
		return hasReported
	}, testTimeout, time.Millisecond)

	v.clock.Advance(bypassDuration)
	v.deliverHeartbeat(child)
	require.NotEmpty(t, child.links.parentAddress)
}

func TestChildThatWasPausedKeepsReportingToItsParent(t *testing.T) {
	v := startTestVoter(t, batchtest.NewJournal())
	child := v.startChildOfIsolatedRelay()
	v.clock.Advance(SilenceTimeout)
	v.deliverHeartbeat(child)
	v.beginEviction(child)
	require.NoError(t, child.submitRegistration(t.Context()))
	v.deliverHeartbeat(child)
	require.NotEmpty(t, child.links.parentAddress)
}

func TestChildStaysLiveAfterItsMarkUntilItsProofExpires(t *testing.T) {
	v := startTestVoter(t, batchtest.NewJournal())
	child := v.startChildOfIsolatedRelay()
	child.options.GetSafeTime, child.Member.options.GetSafeTime = v.clock.GetElapsed, v.clock.GetElapsed
	v.deliverHeartbeat(child)
	v.beginEviction(child)
	for range servingstate.EvictionTimeout / heartbeatInterval {
		v.deliverHeartbeat(child)
		require.True(t, getServingState(child.Member, &v.clock).IsLive())
	}
	v.clock.Advance(time.Nanosecond)
	require.False(t, getServingState(child.Member, &v.clock).IsLive(), "a proof after the mark must not count")
}
