package roster

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/faultfs"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// testJournal orders state updates as the writer does.
type testJournal struct {
	t     *testing.T
	clock clock.Manual
	head  *store.Head
}

func newTestJournal(t *testing.T) *testJournal {
	return &testJournal{t: t, head: &store.Head{Position: batch.Genesis, Cluster: batch.Cluster{FormatVersion: batch.FormatVersion2}}}
}

func (j *testJournal) applyUpdate(update *peerpb.StateUpdate) (isApplied bool) {
	for _, expected := range peerpb.DecodeStateRows(update.Expected) {
		if getRow(j.head.State, expected.Table, expected.Key) != expected {
			return false
		}
	}
	next := *j.head
	next.Index, next.State = next.Index+1, next.State.ApplyChanges(peerpb.DecodeStateRows(update.Changes)...)
	j.head = &next
	return true
}

func (j *testJournal) setBound(bound time.Duration) {
	j.applyUpdate(NewMaxStalenessUpdate(bound, j.head.Index))
}

func (j *testJournal) newMember(location Location) *Member {
	return j.startMember(location, faultfs.NewMemory(0), false)
}

func (j *testJournal) startMember(location Location, disk vfs.FS, servesStale bool) *Member {
	require.NoError(j.t, disk.CreateDirectory("data"))
	member, err := NewMember(MemberOptions{
		Entry: Entry{location, &peerpb.RosterEntry{MemberId: rand.Uint64(), Name: string(location), ServesStale: servesStale}},
		Clock: &j.clock, FS: disk, DataDirectory: "data", GetProofTime: func() time.Duration { return 0 },
	})
	require.NoError(j.t, err)
	return member
}

func (j *testJournal) registerMember(member *Member) *Member {
	require.True(j.t, j.applyUpdate(member.NewRegistration(j.head)))
	require.True(j.t, member.IsListed(j.head))
	return member
}

func TestLateUpdatesOfAPredecessorLeaveItsSuccessorListed(t *testing.T) {
	j := newTestJournal(t)
	lateRegistration := j.newMember("a").NewRegistration(j.head)
	predecessor := j.registerMember(j.newMember("a"))
	lateDeregistration := predecessor.NewDeregistration(j.head)
	j.registerMember(j.newMember("a"))
	require.False(t, j.applyUpdate(lateRegistration))
	require.False(t, j.applyUpdate(lateDeregistration))
}

func TestRemovedOrReplacedMemberRegistersAgain(t *testing.T) {
	j := newTestJournal(t)
	member := j.registerMember(j.newMember("a"))
	j.applyUpdate(NewRemoval(j.head.State, "a"))
	require.False(t, member.IsListed(j.head))
	j.registerMember(member)

	clone := j.registerMember(j.newMember("a"))
	require.False(t, member.IsListed(j.head))
	j.registerMember(member)
	require.True(t, clone.IsListed(j.head))
	require.Nil(t, member.NewRegistration(j.head))
}

func TestDelayedRegistrationCannotPromiseABoundThatWasGivenUp(t *testing.T) {
	j := newTestJournal(t)
	member := j.registerMember(j.newMember("a"))
	j.setBound(time.Second)
	delayed := member.NewRegistration(j.head)
	j.setBound(0)
	require.Zero(t, member.GetBound(j.head), "the member is cut off here")
	j.setBound(time.Second)
	require.False(t, j.applyUpdate(delayed))
}

// A node that serves stale can start from a disk of any age.
func TestUnregisteredProcessHasNoProof(t *testing.T) {
	j := newTestJournal(t)
	j.setBound(time.Minute)
	member := j.newMember("a")
	require.True(t, member.IsFenced(j.head))
	require.False(t, j.registerMember(member).IsFenced(j.head))
}

func TestStaleStartNeedsTheFloorOfItsPredecessor(t *testing.T) {
	j, disk := newTestJournal(t), faultfs.NewMemory(0)
	predecessor := j.registerMember(j.startMember("a", disk, true))
	olderHead := j.head
	j.applyUpdate(peerpb.NewStateUpdate())
	require.NoError(t, predecessor.floor.writeIndex(j.head.Index))

	require.True(t, j.startMember("a", disk, true).IsListed(j.head))
	require.False(t, j.startMember("a", disk, true).IsListed(olderHead), "the store has lost batches")
	beforeUpgrade := &store.Head{Cluster: batch.Cluster{FormatVersion: batch.FormatVersion1}}
	require.False(t, j.startMember("a", disk, true).IsListed(beforeUpgrade), "the store has lost the upgrade")
	require.False(t, j.startMember("a", faultfs.NewMemory(0), true).IsListed(j.head), "the disk was wiped")
	j.startMember("a", disk, false)
	require.False(t, j.startMember("a", disk, true).IsListed(j.head), "a process in between confirmed without syncing")
}

func TestMemberWithASlowClockIsFencedBeforeItCountsAsFenced(t *testing.T) {
	const bound = 100 * time.Second
	j := newTestJournal(t)
	j.setBound(bound)
	member := j.registerMember(j.newMember("a"))
	confirmation := NewConfirmation(Target{Index: j.head.Index}, j.head, new(Ledger), 0)
	var waiterTime time.Duration
	for ; !confirmation.IsComplete(j.head, waiterTime); waiterTime += 100 * time.Millisecond {
		j.clock.Advance(99500 * time.Microsecond)
	}
	require.True(t, member.IsFenced(j.head))
	require.Equal(t, Result{Fenced: []string{"a"}}, confirmation.GetResult(j.head, waiterTime))
}

func TestTreeOfTenThousandConfirmsWithOneReportEach(t *testing.T) {
	const memberCount, childCount = 10_000, 4
	j, ledger := newTestJournal(t), new(Ledger)
	aggregators := make([]*Aggregator, memberCount)
	for index := range aggregators {
		aggregators[index] = NewAggregator(j.registerMember(j.newMember(Location(fmt.Sprint(index)))).options.Entry.MemberId)
	}
	random := rand.New(rand.NewPCG(1, 0))
	var now time.Duration
	var reportCount int
	sendReports := func(index int) {
		for report := aggregators[index].TakeReport(now); report != nil; report = aggregators[index].TakeReport(now) {
			if reportCount++; index > 0 {
				index = (index - 1) / childCount
				aggregators[index].ObserveChild(report, now)
			} else if len(aggregators[0].TakeRecipients(report, now)) > 0 {
				ledger.ObserveReport(report, now)
			}
		}
	}
	confirmBatch := func(runningCount int) Result {
		j.applyUpdate(peerpb.NewStateUpdate())
		confirmation := NewConfirmation(Target{Index: j.head.Index}, j.head, ledger, now)
		reportCount = 0
		for _, index := range random.Perm(runningCount) {
			aggregator := aggregators[index]
			aggregator.ObserveRequest("0", j.head.Index, now)
			aggregator.SetPosition(j.head.Position, now)
			sendReports(index)
		}
		for deadline := now + time.Second; !confirmation.IsComplete(j.head, now) && now < deadline; now += mergeTimeout {
			for index := range runningCount {
				sendReports(index)
			}
		}
		return confirmation.GetResult(j.head, now)
	}
	// A first report introduces each child to its parent.
	for index, aggregator := range slices.Backward(aggregators) {
		aggregator.SetPosition(j.head.Position, now)
		if report := aggregator.TakeReport(now); index > 0 {
			aggregators[(index-1)/childCount].ObserveChild(report, now)
		}
	}
	require.Equal(t, Result{ConfirmedCount: memberCount}, confirmBatch(memberCount))
	require.Equal(t, memberCount, reportCount)
	require.Zero(t, now, "a report waited for a timeout")

	for range SilenceTimeout/time.Second + 1 {
		require.Equal(t, []string{"9999"}, confirmBatch(memberCount-1).Unconfirmed)
	}
	for _, member := range ledger.ListMembers(j.head.State.GetRows(clusterstate.Roster), now) {
		require.Equal(t, member.Entry.Name == "9999", time.Duration(member.SilenceNanos) > SilenceTimeout)
	}
}
