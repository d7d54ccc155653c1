package mirroring

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func (n *testNode) saveUpdate(update *peerpb.StateUpdate) {
	require.NotNil(n.t, update)
	n.changeState(peerpb.DecodeStateRows(update.Changes)...)
}

// startLessorNode returns a node whose rounds pass its journal.
func startLessorNode(t *testing.T) (*testNode, *roster.Member, *roster.Lessor) {
	n := startTestNode(t)
	member := roster.NewMember(roster.MemberOptions{
		Entry: roster.Entry{Location: "a", RosterEntry: &peerpb.RosterEntry{MemberId: 1, Name: "a"}}, Store: n.store.Reader,
		GetSafeTime: n.clock.GetElapsed, GetOwner: func() string { return "" },
	})
	lessor := roster.NewLessor(member, func() {})
	n.hub.options.Lessor = lessor
	n.saveUpdate(member.NewRegistration(n.store.GetHead()))
	return n, member, lessor
}

// saveRounds saves the updates of lessor until m has a lease.
func (n *testNode) saveRounds(lessor *roster.Lessor, m *testMirror) {
	for !m.isLeased() {
		n.advanceTime(0)
		n.saveUpdate(lessor.NewUpdate(n.store.GetHead()))
		m.receiveAll()
	}
}

// Without the generation counter, nothing calls ForgetLeases.
func TestUndetectedRestoreStillCountsALaterLease(t *testing.T) {
	n, member, lessor := startLessorNode(t)
	options := n.hub.options
	options.Lessor = roster.NewLessor(member, func() {})
	restored := NewHub(options)
	restored.Advance()
	m := n.startMirror("")
	n.saveRounds(lessor, m)
	n.hub = restored
	n.putValues("key", "deny")
	require.Nil(t, n.requestReport(), "a leased mirror lacks the write")
	require.Nil(t, n.advanceTime(roster.MaxLeaseDuration))
	require.NotNil(t, n.advanceTime(time.Second))
}

// The process may have been restored to this state after it has granted the lease.
func TestMirrorIsCountedBeforeItsRoundIsSaved(t *testing.T) {
	n, _, lessor := startLessorNode(t)
	n.saveRounds(lessor, n.startMirror("a/"))
	m := n.startMirror("b/")
	n.putValues("b/key", "deny")
	require.Equal(t, []string{"b/"}, n.listLagging())
	m.receiveAll()
	require.False(t, m.isLeased())
	n.saveRounds(lessor, m)
	m.sendHeartbeat()
	m.receiveAll()
	n.advanceTime(0)
	require.Nil(t, lessor.NewUpdate(n.store.GetHead()), "a renewal needs no round")
}

// The clock jumps as after a restore, before which the process may have renewed the lease.
func TestSilentMirrorIsCountedForALeaseAfterItHasLeftItsRound(t *testing.T) {
	n, _, lessor := startLessorNode(t)
	m := n.startMirror("a/")
	n.saveRounds(lessor, m)
	n.advanceTime(time.Hour)
	n.putValues("a/key", "deny")
	n.advanceTime(roster.MaxLeaseDuration)
	require.Equal(t, []string{"a/"}, n.listLagging())
	n.advanceTime(time.Second)
	require.Empty(t, n.listLagging())
}
