package roster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/replica/roster/ownership"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func newLessorJournal(t *testing.T) *testJournal {
	j := newTestJournal(t)
	j.head.FormatVersion = batch.FormatVersion4
	return j
}

func (j *testJournal) mayGrant(lessor *Lessor) bool {
	return lessor.ObserveHead(j.head, true, 1, j.clock.GetElapsed()).Round == 1
}

func (j *testJournal) addLessor(member *Member) *Lessor {
	lessor := NewLessor(member, func() {})
	require.False(j.t, j.mayGrant(lessor))
	require.True(j.t, j.applyUpdate(lessor.NewUpdate(j.head)))
	require.True(j.t, j.mayGrant(lessor))
	return lessor
}

// confirmMembers starts a confirmation of keys, and has members report it.
func (j *testJournal) confirmMembers(keys []string, members ...*Member) *Confirmation {
	j.applyUpdate(peerpb.NewStateUpdate())
	confirmation := j.startConfirmation()
	if keys != nil {
		confirmation.target.Keys = new(kv.RangeSet)
	}
	for _, key := range keys {
		confirmation.target.Keys.AddRange(kv.Range{Key: []byte(key)})
	}
	j.sendReport("", j.head.Index, members...)
	return confirmation
}

func (j *testJournal) reportMirrors(owner string, member *Member, index uint64, lagging ...*peerpb.LaggingPrefix) {
	position := &peerpb.LessorPosition{MemberId: member.options.Entry.MemberId, Index: index, Cursor: j.head.Cursor, Lagging: lagging}
	j.getPositions().ObserveReport(&peerpb.FleetReport{LessorPositions: []*peerpb.LessorPosition{position}}, owner, j.clock.GetElapsed())
}

func (j *testJournal) isComplete(confirmation *Confirmation) bool {
	j.getPositions()
	return confirmation.IsComplete(j.clock.GetElapsed())
}

func (j *testJournal) countLessors() int {
	return j.head.State.GetRows(clusterstate.Lessors).GetCount()
}

func TestConfirmationWaitsOnlyForTheMirrorsOfItsKeys(t *testing.T) {
	j := newLessorJournal(t)
	member := j.registerMember(j.newMember("a"))
	j.addLessor(member)
	earlier := j.confirmMembers(nil, member)
	laggingIndex := j.head.Index
	all, held, other := j.confirmMembers(nil, member), j.confirmMembers([]string{"b", "deny/x"}, member), j.confirmMembers([]string{"deny", "deny0"}, member)
	require.Equal(t, []string{"mirrors of a"}, j.getResult(other).Unconfirmed, "the lessor has not reported")

	j.reportMirrors("", member, j.head.Index, &peerpb.LaggingPrefix{Prefix: []byte("deny/"), Index: laggingIndex, Cursor: j.head.Cursor})
	require.Equal(t, []bool{true, false, false, true}, []bool{j.isComplete(earlier), j.isComplete(all), j.isComplete(held), j.isComplete(other)})
	require.ErrorContains(t, j.getResult(held).Err, "mirrors of a may still answer")
	require.Equal(t, Result{ConfirmedCount: 1}, j.getResult(other))

	j.reportMirrors("", member, j.head.Index)
	require.True(t, j.isComplete(all) && j.isComplete(held))
}

func TestConfirmationOutlastsTheLeasesOfASilentLessor(t *testing.T) {
	j := newLessorJournal(t)
	member := j.registerMember(j.newMember("a"))
	j.addLessor(member)
	confirmation := j.confirmMembers(nil, member)
	j.clock.Advance(MaxLeaseDuration * 102 / 100) // The mirror's clock is slow, and this one is fast.
	require.False(t, j.isComplete(confirmation))
	j.clock.Advance(100 * time.Millisecond)
	require.True(t, j.isComplete(confirmation))
}

// I18: each of these ends the entry of a replica while its leases run.
func TestLeasesOutlastTheEntryOfTheirReplica(t *testing.T) {
	for name, endEntry := range map[string]func(*testJournal, *Member) (running []*Member){
		"restarted": func(j *testJournal, _ *Member) []*Member {
			j.clock.Advance(300 * time.Millisecond)
			return []*Member{j.registerMember(j.newMember("a"))}
		},
		"replaced after a wipe": func(j *testJournal, _ *Member) []*Member {
			successor := j.newMember("wiped")
			successor.options.Entry.ListenerId = 7
			return []*Member{j.registerMember(successor)}
		},
		"removed": func(j *testJournal, _ *Member) []*Member {
			j.removeMembers("a")
			return nil
		},
		"deregistered": func(j *testJournal, member *Member) []*Member {
			require.True(t, j.applyUpdate(member.NewDeregistration(j.head)))
			return nil
		},
		"evicted": func(j *testJournal, _ *Member) []*Member {
			j.runWriter(minMissedCount*heartbeatInterval + getFencingTimeout(time.Second, nil) + 200*time.Millisecond)
			j.requireRowCounts(0, 0)
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			j := newLessorJournal(t)
			if name == "evicted" {
				j.setBound(time.Second)
			}
			member := j.newMember("a")
			member.options.Entry.ListenerId = 7
			lessor := j.addLessor(j.registerMember(member))
			running := endEntry(j, member)
			leaseEndTime := j.clock.GetElapsed() + MaxLeaseDuration
			if name == "evicted" {
				leaseEndTime = minMissedCount*heartbeatInterval + MaxLeaseDuration
			}
			for j.runWriter(evictionInterval, running...); j.clock.GetElapsed() <= leaseEndTime; j.runWriter(evictionInterval, running...) {
				require.False(t, j.mayGrant(lessor))
				confirmation := j.confirmMembers(nil, running...)
				for _, successor := range running {
					j.reportMirrors("", successor, j.head.Index)
				}
				require.False(t, j.isComplete(confirmation))
				require.Equal(t, []string{"mirrors of a"}, j.getResult(confirmation).Unconfirmed)
			}
			pending := j.confirmMembers(nil, running...)
			j.runWriter(500*time.Millisecond, running...)
			require.Zero(t, j.countLessors())
			require.True(t, j.isComplete(pending))
		})
	}
}

func TestRestartWithoutMirrorsDelaysNoConfirmation(t *testing.T) {
	j := newLessorJournal(t)
	lessor := j.addLessor(j.registerMember(j.newMember("a")))
	lessor.ObserveHead(j.head, false, 1, j.clock.GetElapsed())
	require.True(t, j.applyUpdate(lessor.NewUpdate(j.head)))
	require.Nil(t, lessor.NewUpdate(j.head))
	require.True(t, j.isComplete(j.confirmMembers(nil, j.registerMember(j.newMember("a")))))
}

func TestDelayedRemovalLeavesTheRowOfLaterLeases(t *testing.T) {
	j := newLessorJournal(t)
	member := j.registerMember(j.newMember("a"))
	lessor := j.addLessor(member)
	lessor.ObserveHead(j.head, false, 1, j.clock.GetElapsed())
	delayed := lessor.NewUpdate(j.head)
	require.False(t, j.mayGrant(lessor))
	require.True(t, j.applyUpdate(lessor.NewUpdate(j.head)))
	require.True(t, j.applyUpdate(delayed))
	require.True(t, j.mayGrant(lessor))
	require.False(t, j.isComplete(j.confirmMembers(nil, member)))
}

func TestMarkedLessorThatReturnsKeepsItsRow(t *testing.T) {
	j := newLessorJournal(t)
	member := j.registerMember(j.newMember("a"))
	lessor := j.addLessor(member)
	j.runWriter(minMissedCount * heartbeatInterval)
	require.False(t, j.mayGrant(lessor))
	j.getPositions()
	j.clock.Advance(LeaseTimeout + 50*time.Millisecond)
	delayed := j.getPositions().planLessorEvictions(j.clock.GetElapsed(), j.random)
	require.True(t, j.applyUpdate(lessor.NewUpdate(j.head)))
	require.False(t, j.applyUpdate(delayed[0]))
	j.runWriter(time.Minute, member)
	require.True(t, j.mayGrant(lessor))
}

func TestNoLessorInFormatVersion3(t *testing.T) {
	j := newTestJournal(t)
	lessor := NewLessor(j.registerMember(j.newMember("a")), func() {})
	require.False(t, j.mayGrant(lessor))
	require.Nil(t, lessor.NewUpdate(j.head))
}

func TestOnlyItsOwnerSpeaksForALessor(t *testing.T) {
	owner, other := identity.Client{Role: identity.RoleReplica, Name: "a"}, identity.Client{Role: identity.RoleReplica, Name: "b"}
	j := newLessorJournal(t)
	j.owner = peerpb.FormatOwner(owner)
	member := j.registerMember(j.newMember("a"))
	lessor := NewLessor(member, func() {})
	j.mayGrant(lessor)
	addition := lessor.NewUpdate(j.head)
	require.NoError(t, ownership.AuthorizeUpdate(j.head.Cluster, owner, addition))
	require.Error(t, ownership.AuthorizeUpdate(j.head.Cluster, other, addition))
	require.Error(t, ownership.AuthorizeUpdate(batch.Cluster{FormatVersion: batch.FormatVersion3}, owner, addition))
	j.applyUpdate(addition)

	confirmation := j.startConfirmation()
	j.sendReport(j.owner, j.head.Index, member)
	j.reportMirrors(peerpb.FormatOwner(other), member, j.head.Index)
	require.False(t, j.isComplete(confirmation))

	lessor.ObserveHead(j.head, false, 1, j.clock.GetElapsed())
	require.NoError(t, ownership.AuthorizeUpdate(j.head.Cluster, owner, lessor.NewUpdate(j.head)))
	require.Error(t, ownership.AuthorizeUpdate(j.head.Cluster, other, lessor.NewUpdate(j.head)))
}

func TestEarlyReportOfALessorCountsOnlyBriefly(t *testing.T) {
	for delay, expected := range map[time.Duration]bool{0: true, earlyReportTimeout: false} {
		j := newLessorJournal(t)
		member := j.registerMember(j.newMember("a"))
		j.addLessor(member)
		j.reportMirrors("", member, j.head.Index+1)
		j.clock.Advance(delay)
		require.Equal(t, expected, j.isComplete(j.confirmMembers(nil, member)))
	}
}

func TestProgressOfMirrorsReachesTheRecipientThroughAParent(t *testing.T) {
	parent, child := NewAggregator(1), NewAggregator(3)
	for _, aggregator := range []*Aggregator{parent, child} {
		aggregator.ObserveRequest("waiter", 9, 0)
		aggregator.SetPosition(batch.Position{Index: 9}, 0)
	}
	lagging := []*peerpb.LaggingPrefix{{Prefix: []byte("a/"), Index: 8}, {Prefix: []byte("b/"), Index: 8}}
	for _, position := range []*peerpb.LessorPosition{{Index: 8}, {Index: 9, Lagging: lagging}, {Index: 9, Lagging: lagging[1:]}, {Index: 9}} {
		child.SetLessorPosition(position, 0)
		parent.ObserveChild(child.TakeReport(0), 0)
		report := parent.TakeReport(0)
		position.MemberId = 3
		require.Equal(t, []*peerpb.LessorPosition{position}, report.LessorPositions)
		require.Equal(t, []Location{"waiter"}, parent.TakeRecipients(report, 0))
	}
	child.SetLessorPosition(&peerpb.LessorPosition{Index: 10}, 0)
	require.Nil(t, child.TakeReport(0), "no confirmation waits for index 10")
}

// copyLessor stands for a snapshot of the process's memory.
func copyLessor(l *Lessor) *Lessor {
	return &Lessor{member: l.member, notify: l.notify, isNeeded: l.isNeeded, generation: l.generation, owner: l.owner, state: l.state, rounds: l.rounds}
}

func (j *testJournal) observeRound(lessor *Lessor, round uint64) LessorState {
	j.clock.Advance(time.Millisecond)
	return lessor.ObserveHead(j.head, true, round, j.clock.GetElapsed())
}

func (j *testJournal) saveRound(lessor *Lessor, round uint64) {
	require.Less(j.t, j.observeRound(lessor, round).Round, round)
	require.True(j.t, j.applyUpdate(lessor.NewUpdate(j.head)))
	require.Equal(j.t, LessorState{Round: round, MustReport: true}, j.observeRound(lessor, round))
}

func TestRestoredLessorFindsEveryRoundThatItHasForgotten(t *testing.T) {
	j := newLessorJournal(t)
	lessor := j.addLessor(j.registerMember(j.newMember("a")))
	beforeRound := copyLessor(lessor)
	j.observeRound(lessor, 2)
	duringRound := copyLessor(lessor)
	previousHead := j.head
	j.saveRound(lessor, 2)
	require.False(t, j.observeRound(copyLessor(duringRound), 2).IsReverted, "it counts the mirrors of that round")

	beforeRound.ObserveHead(previousHead, true, 2, j.clock.GetElapsed())
	require.False(t, j.applyUpdate(beforeRound.NewUpdate(previousHead)), "its own round replaces no unknown one")
	require.Nil(t, beforeRound.NewUpdate(j.head))
	require.True(t, j.observeRound(beforeRound, 2).IsReverted, "the same number is another round")

	j.saveRound(lessor, 3)
	for range 2 {
		restored := copyLessor(duringRound)
		require.True(t, j.observeRound(restored, 2).IsReverted)
		j.saveRound(restored, 2)
	}
}

func TestRestoredLessorWithoutMirrorsKeepsTheRowOfForgottenLeases(t *testing.T) {
	j := newLessorJournal(t)
	lessor := NewLessor(j.registerMember(j.newMember("a")), func() {})
	lessor.ObserveHead(j.head, false, 0, j.clock.GetElapsed())
	restored := copyLessor(lessor)
	j.saveRound(lessor, 1)
	require.Nil(t, restored.NewUpdate(j.head))
	require.True(t, restored.ObserveHead(j.head, false, 0, j.clock.GetElapsed()).IsReverted)
	require.Nil(t, restored.NewUpdate(j.head))
}
