package roster

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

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
	j.removeMembers("a")
	require.False(t, member.GetRegistration().IsListed)
	j.registerMember(member)

	clone := j.registerMember(j.newMember("a"))
	require.False(t, member.GetRegistration().IsListed)
	j.registerMember(member)
	require.True(t, clone.GetRegistration().IsListed)
	require.Nil(t, member.NewRegistration(j.head))
}

func TestDelayedRegistrationCannotPromiseABoundThatWasGivenUp(t *testing.T) {
	setPrefixBound := func(j *testJournal, bound time.Duration) { j.setPrefixBound("access/", bound) }
	for _, setBound := range []func(*testJournal, time.Duration){(*testJournal).setBound, setPrefixBound} {
		j := newTestJournal(t)
		member := j.registerMember(j.newMember("a"))
		setBound(j, time.Second)
		delayed := member.NewRegistration(j.head)
		setBound(j, 0)
		require.Zero(t, member.GetRegistration().GetShortestBound(), "the member is cut off here")
		setBound(j, time.Second)
		require.False(t, j.applyUpdate(delayed))
	}
}

func TestUnregisteredProcessHasNoProof(t *testing.T) {
	j := newTestJournal(t)
	j.setBound(time.Minute)
	member := j.newMember("a")
	require.True(t, getServingState(member, &j.clock).ExceedsStalenessBound)
	require.False(t, getServingState(j.registerMember(member), &j.clock).ExceedsStalenessBound)
}

func TestStoppedMemberLeavesEitherTable(t *testing.T) {
	j := newTestJournal(t)
	expired := j.registerMember(j.newMember("expired"))
	j.runWriter(DefaultMemberTimeout)
	running := j.registerMember(j.newMember("running"))
	j.requireRowCounts(1, 1)
	require.True(t, j.applyUpdate(expired.NewDeregistration(j.head)))
	require.True(t, j.applyUpdate(running.NewDeregistration(j.head)))
	j.requireRowCounts(0, 0)
}

func TestLocationIsThatOfOneDataDirectory(t *testing.T) {
	openLocation := func(disk vfs.FS, hasStore bool) Location {
		require.NoError(t, disk.CreateDirectory("data"))
		location, err := OpenLocation(LocationOptions{
			HostName: "host", AdvertisedHost: "127.0.0.1", FS: disk, DataDirectory: "data",
			HasStore: hasStore, NewDirectoryID: fmt.Sprint(rand.Uint64()),
		})
		require.NoError(t, err)
		return location
	}
	disk := faultfs.NewMemory(0)
	first := openLocation(disk, false)
	require.Equal(t, first, openLocation(disk, false))
	require.Equal(t, first, openLocation(disk, true))
	require.NotEqual(t, first, openLocation(faultfs.NewMemory(0), false))
	released := xxh3.HashString128("host\x00127.0.0.1\x00data").Bytes()
	require.Equal(t, Location(released[:]), openLocation(faultfs.NewMemory(0), true), "a directory of release 0.2.0 keeps its entry")
}

func TestProcessOnTheSameListenerRemovesTheEntryOfAWipedDirectory(t *testing.T) {
	j := newTestJournal(t)
	for location, listenerID := range map[Location]uint64{"wiped": 7, "other": 8} {
		member := j.newMember(location)
		member.options.Entry.ListenerId = listenerID
		j.registerMember(member)
	}
	successor := j.newMember("successor")
	successor.options.Entry.ListenerId = 7
	j.registerMember(successor)
	require.Equal(t, []string{"other", "successor"}, j.getResult(j.startConfirmation()).Unconfirmed)
}

func TestMemberWithASlowClockIsFencedBeforeItCountsAsFenced(t *testing.T) {
	const bound = 100 * time.Second
	j := newTestJournal(t)
	j.setBound(bound)
	member := j.registerMember(j.newMember("a"))
	confirmation := j.startConfirmation()
	var waiterTime time.Duration
	for ; !confirmation.IsComplete(waiterTime); waiterTime += 100 * time.Millisecond {
		j.clock.Advance(99500 * time.Microsecond)
	}
	require.True(t, getServingState(member, &j.clock).ExceedsStalenessBound)
	require.Equal(t, Result{Fenced: []string{"a"}, Regions: []RegionResult{{Region: testRegion, FencedCount: 1}}}, confirmation.GetResult(Settings{}, waiterTime))
}

// skewedClock adds wallOffset to the wall time, and leaves the elapsed time unchanged.
type skewedClock struct {
	clock.Clock
	wallOffset time.Duration
}

func (c *skewedClock) GetWallTime() time.Time { return c.Clock.GetWallTime().Add(c.wallOffset) }

func TestWallClockStepDoesNotAffectFencing(t *testing.T) {
	const bound = time.Minute
	j := newTestJournal(t)
	j.setBound(bound)
	member, memberClock := j.newMember("a"), &skewedClock{Clock: &j.clock}
	require.False(t, getServingState(j.registerMember(member), memberClock).ExceedsStalenessBound)

	j.clock.Advance(bound + time.Second)
	memberClock.wallOffset = -bound
	require.True(t, getServingState(member, memberClock).ExceedsStalenessBound, "the proof is older than bound, and the wall clock stepped back")

	j.safeTime = j.clock.GetElapsed()
	memberClock.wallOffset = 2 * bound
	require.False(t, getServingState(member, memberClock).ExceedsStalenessBound, "the proof is current, and the wall clock stepped forward")
}

func TestTreeOfTenThousandConfirmsWithOneReportEach(t *testing.T) {
	const memberCount, childCount = 10_000, 4
	j := newTestJournal(t)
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
				j.positions.ObserveReport(report, "", now)
			}
		}
	}
	confirmBatch := func(runningCount int) Result {
		j.applyUpdate(peerpb.NewStateUpdate())
		j.positions.ObserveHead(j.head, now)
		confirmation := NewConfirmation(Target{Index: j.head.Index}, &j.positions, now)
		reportCount = 0
		for _, index := range random.Perm(runningCount) {
			aggregator := aggregators[index]
			aggregator.ObserveRequest("0", j.head.Index, now)
			aggregator.SetPosition(j.head.Position, now)
			sendReports(index)
		}
		for deadline := now + time.Second; !confirmation.IsComplete(now) && now < deadline; now += mergeTimeout {
			for index := range runningCount {
				sendReports(index)
			}
		}
		return confirmation.GetResult(Settings{}, now)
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
	for _, member := range j.positions.ListMembers(now) {
		require.Equal(t, member.Entry.Name == "9999", time.Duration(member.SilenceNanos) > SilenceTimeout)
	}
}
