package roster

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func (j *testJournal) getRowCounts() (rosterCount, expiredCount int) {
	return j.head.State.GetRows(clusterstate.Roster).GetCount(), j.head.State.GetRows(clusterstate.ExpiredMembers).GetCount()
}

func (j *testJournal) requireRowCounts(expectedRosterCount, expectedExpiredCount int) {
	j.t.Helper()
	rosterCount, expiredCount := j.getRowCounts()
	require.Equal(j.t, [2]int{expectedRosterCount, expectedExpiredCount}, [2]int{rosterCount, expiredCount})
}

func TestSilentMemberExpiresWithinTheTimeoutAndStaysInEveryResult(t *testing.T) {
	j := newTestJournal(t)
	running, silent := j.registerMember(j.newMember("running")), j.registerMember(j.newMember("silent"))
	earlier := j.startConfirmation()
	j.runWriter(DefaultMemberTimeout-2*heartbeatInterval, running)
	require.Equal(t, []string{"silent"}, j.getResult(earlier).Unconfirmed)
	j.runWriter(2*heartbeatInterval, running)
	j.requireRowCounts(1, 1)
	require.True(t, silent.GetRegistration().IsListed && !getServingState(silent, &j.clock).IsLive(), "it serves, marked stale")

	later := j.startConfirmation()
	j.registerMember(silent) // It may be cut off again before it has applied this.
	j.sendReport("", j.head.Index, running)
	expected := Result{ConfirmedCount: 1, ExpiredCount: 1, Expired: []string{"silent"}, Regions: []RegionResult{{Region: testRegion, ExpiredCount: 1}}}
	require.Equal(t, expected, j.getResult(earlier))
	require.Equal(t, expected, j.getResult(later))
	require.True(t, getServingState(silent, &j.clock).IsLive())
	j.requireRowCounts(2, 0)
}

func TestExpiredMemberFailsAConfirmationThatDoesNotAcceptIt(t *testing.T) {
	j := newTestJournal(t)
	j.registerMember(j.newMember("a"))
	startStrict := func() *Confirmation {
		return NewConfirmation(Target{Index: j.head.Index}, j.getPositions(), j.clock.GetElapsed())
	}
	earlier := startStrict()
	j.runWriter(DefaultMemberTimeout)
	for _, confirmation := range []*Confirmation{earlier, startStrict()} {
		require.True(t, confirmation.IsComplete(j.clock.GetElapsed()), "it waits for an expired member")
		require.ErrorContains(t, j.getResult(confirmation).Err, "a expired")
	}
}

func TestMemberWithABoundIsFencedForGood(t *testing.T) {
	const bound = 30 * time.Second
	j := newTestJournal(t)
	j.setBound(bound)
	member := j.registerMember(j.newMember("a"))
	j.runWriter(bound)
	j.requireRowCounts(1, 0)
	j.runWriter(GetSettings(j.head.State).GetWaitTimeout() - waitAllowance - bound)
	j.requireRowCounts(0, 0)
	require.Equal(t, Result{}, j.getResult(j.startConfirmation()))
	j.setBound(0)
	require.False(t, member.GetRegistration().IsListed)
}

func TestSilentMemberWithABoundStaysKnownBeforeAnUpgrade(t *testing.T) {
	j := newTestJournal(t)
	j.setBound(10 * time.Second)
	fenceEarlierMember := func() {
		entry := &peerpb.RosterEntry{MemberId: 3, Name: "earlier", Address: "host:1", MaxStalenessNanos: int64(10 * time.Second)}
		j.applyUpdate(peerpb.NewStateUpdate(clusterstate.Change{Table: clusterstate.Roster, Key: "earlier", Value: entry.Encode()}))
		j.runWriter(time.Minute)
		j.requireRowCounts(0, 0)
		require.Equal(t, []string{"earlier at host:1"}, listOutdatedNames(j.head.State))
		require.NoError(t, j.getResult(j.startConfirmation()).Err)
	}
	j.registerMember(j.newMember("current"))
	fenceEarlierMember()

	upgraded := j.newMember("earlier")
	upgraded.options.Entry.Address = "host:1"
	j.runWriter(time.Second, j.registerMember(upgraded))
	require.Empty(t, listOutdatedNames(j.head.State), "after the member's return")

	fenceEarlierMember()
	j.head.FormatVersion = batch.LatestFormatVersion
	j.runWriter(time.Second)
	require.Empty(t, listOutdatedNames(j.head.State), "after the upgrade")
}

func TestMemberTakesNoProofOnceItsEvictionHasBegun(t *testing.T) {
	j := newTestJournal(t)
	j.setPrefixBound("access/", 20*time.Second)
	member := j.registerMember(j.newMember("a"))
	for rosterCount := 1; rosterCount > 0; rosterCount, _ = j.getRowCounts() {
		j.safeTime = j.clock.GetElapsed() // It receives the journal, but neither reports nor registers.
		member.AdvanceSafeTime(j.safeTime)
		j.runWriter(evictionInterval)
	}
	require.Contains(t, getServingState(member, &j.clock).ExceededPrefixes, kv.NewPrefixRange([]byte("access/")))
	require.False(t, getServingState(member, &j.clock).ExceedsStalenessBound)
	require.Empty(t, getServingState(j.registerMember(member), &j.clock).ExceededPrefixes)
}

func TestEvictionAllowsForASlowClock(t *testing.T) {
	const bound = 100 * time.Second
	j := newTestJournal(t)
	j.setBound(bound)
	j.registerMember(j.newMember("a"))
	j.removeMembers("a")
	j.runWriter(bound * 1005 / 1000)
	j.requireRowCounts(1, 0)
}

func TestDelayedEvictionSparesAMemberThatHasRegisteredAgain(t *testing.T) {
	j := newTestJournal(t)
	j.setBound(time.Second)
	member := j.registerMember(j.newMember("a"))
	j.runWriter(minMissedCount * heartbeatInterval)
	j.getPositions()
	j.clock.Advance(2 * time.Second)
	delayed := j.planEvictions()
	require.Len(t, delayed, 1)
	j.registerMember(member)
	require.False(t, j.applyUpdate(delayed[0]))

	j.runWriter(minMissedCount * heartbeatInterval)
	require.False(t, getServingState(member, &j.clock).IsLive())
	require.False(t, j.applyUpdate(delayed[0]), "the second eviction has only just begun")
	require.Empty(t, j.planEvictions())
}

func TestNoMemberExpiresWithoutHeartbeats(t *testing.T) {
	j := newTestJournal(t)
	j.registerMember(j.newMember("a"))
	j.getPositions()
	j.clock.Advance(time.Hour) // The quorum is lost, or this voter is paused and then applies a backlog.
	for range 3600 {
		j.positions.ObserveHeartbeat(j.clock.GetElapsed())
	}
	require.Empty(t, j.planEvictions())
}

func TestSomeEntriesNeverExpire(t *testing.T) {
	for name, prepare := range map[string]func(*testJournal){
		"placeholder": func(j *testJournal) { j.applyUpdate(peerpb.NewStateUpdate(peerpb.NewPlaceholderRow("a"))) },
		"no timeout": func(j *testJournal) {
			j.applyUpdate(NewMemberTimeoutUpdate(0, 1))
			j.registerMember(j.newMember("a"))
		},
	} {
		j := newTestJournal(t)
		prepare(j)
		j.runWriter(time.Minute)
		confirmation := NewConfirmation(Target{Regions: []string{testRegion}}, j.getPositions(), 0)
		require.Equal(t, []string{"a"}, j.getResult(confirmation).Unconfirmed, name)
	}
}

func TestMemberThatExpiredWithoutALaterBoundFailsConfirmations(t *testing.T) {
	for _, test := range []struct {
		prefix     string
		isEnforced bool
	}{{"", false}, {"routing/", false}, {"acc", false}, {"access/billing/", true}} {
		j := newTestJournal(t)
		j.setPrefixBound("access/", time.Second)
		j.registerMember(j.newMember("a"))
		earlier := j.startConfirmation()
		j.runWriter(DefaultMemberTimeout)
		if test.prefix == "" {
			j.setBound(time.Second)
		} else {
			j.setPrefixBound(test.prefix, time.Second)
		}
		for _, confirmation := range []*Confirmation{earlier, j.startConfirmation()} {
			require.Equal(t, test.isEnforced, j.getResult(confirmation).Err == nil, "%+v", test)
		}
		j.removeMembers("a")
		require.Equal(t, Result{}, j.getResult(j.startConfirmation()))
	}
}

func TestOldestExpiredMembersBecomeACount(t *testing.T) {
	const memberCount = maxExpiredRowCount + 500
	j := newTestJournal(t)
	j.head.FormatVersion = batch.FormatVersion4
	for index := range maxPrefixCount {
		j.setPrefixBound(fmt.Sprintf("%0*d", maxPrefixSize, index), time.Second)
	}
	_, err := NewPrefixBoundUpdate(j.head.State, &peerpb.PrefixBound{Prefix: []byte("a"), MaxStalenessNanos: int64(time.Second)}, 0)
	require.ErrorContains(t, err, "the limit")
	for index := range memberCount {
		j.registerMember(j.newMember(Location(fmt.Sprint(index))))
	}
	earlier := j.startConfirmation()
	j.runWriter(DefaultMemberTimeout)
	_, expiredCount := j.getRowCounts()
	require.LessOrEqual(t, expiredCount, maxExpiredRowCount)
	for _, confirmation := range []*Confirmation{earlier, j.startConfirmation()} {
		result := j.getResult(confirmation)
		require.NoError(t, result.Err)
		require.Equal(t, memberCount, result.ExpiredCount)
		require.Len(t, result.Expired, maxExpiredNameCount)
	}
	plan, err := j.planRemoval(&peerpb.RemoveMembersRequest{SilentForNanos: int64(time.Second)})
	require.NoError(t, err)
	j.applyUpdate(plan.Update)
	j.requireRowCounts(0, 0)
}

func TestRemovalWaitsOutTheBounds(t *testing.T) {
	const bound = 30 * time.Second
	for _, setBound := range []func(*testJournal){
		func(j *testJournal) { j.setBound(bound) },
		func(j *testJournal) { j.setPrefixBound("access/", bound) },
	} {
		j := newTestJournal(t)
		setBound(j)
		j.registerMember(j.newMember("a"))
		require.Equal(t, []string{"a"}, j.removeMembers("a").PendingNames)
		j.runWriter(bound)
		require.Equal(t, []string{"a"}, j.getResult(j.startConfirmation()).Unconfirmed)
		j.removeMembers("a") // A repetition does not restart the time.
		j.runWriter(time.Second)
		j.requireRowCounts(0, 0)
		require.Empty(t, j.removeMembers("a").Update.Changes)
	}
}

func TestRemovalSelectsOnlyWhatItMay(t *testing.T) {
	j := newTestJournal(t)
	j.applyUpdate(peerpb.NewStateUpdate(peerpb.NewPlaceholderRow("placeholder")))
	j.registerMember(j.newMember("early"))
	late := j.registerMember(j.newMember("late"))
	stale := j.registerMember(j.newServeStaleMember("stale"))
	j.runWriter(time.Minute, late, stale)
	j.runWriter(5 * time.Second)
	for _, test := range []struct {
		names                 string
		silentFor             time.Duration
		isDataErased          bool
		expected, expectedErr string
	}{
		{silentFor: time.Hour},
		{silentFor: time.Minute, expected: "early"},
		{silentFor: time.Second, expectedErr: "--data-erased"},
		{silentFor: time.Second, isDataErased: true, expected: "late stale early"},
		{names: "early late unknown", silentFor: time.Minute, expected: "early"},
		{names: "stale", expectedErr: "--data-erased"},
		{names: "placeholder", expectedErr: "only an administrator"},
	} {
		plan, err := j.planRemoval(&peerpb.RemoveMembersRequest{Names: strings.Fields(test.names), SilentForNanos: int64(test.silentFor), IsDataErased: test.isDataErased})
		if test.expectedErr != "" {
			require.ErrorContains(t, err, test.expectedErr, "%+v", test)
		} else {
			require.NoError(t, err)
			require.Equal(t, test.expected, strings.Join(plan.RemovedNames, " "), "%+v", test)
		}
	}
}

func TestRemovalKeepsTheEntryOfAStoppedCopy(t *testing.T) {
	j := newTestJournal(t)
	registerDirectory := func(location Location) *Member {
		member := j.newServeStaleMember(location)
		member.options.Entry.Name = "node"
		return j.registerMember(member)
	}
	registerDirectory("original")
	copied := registerDirectory("copy")
	j.runWriter(time.Minute, copied)
	j.runWriter(5 * time.Second)
	request := &peerpb.RemoveMembersRequest{Names: []string{"node"}, IsDataErased: true}
	_, err := j.planRemoval(request)
	require.ErrorContains(t, err, "has 2 entries")

	removal := Removal{RemoveMembersRequest: request, Liveness: j.startConfirmation(), IsRunning: map[processKey]bool{getProcessKey(copied.options.Entry.RosterEntry): true}}
	plan, err := j.positions.PlanRemoval(removal, j.clock.GetElapsed(), j.random)
	require.NoError(t, err)
	require.Len(t, plan.RemovedNames, 1, "while the copy runs")

	for silentFor, expectedCount := range map[time.Duration]int{time.Minute: 1, time.Millisecond: 2} {
		request.SilentForNanos = int64(silentFor)
		plan, err := j.planRemoval(request)
		require.NoError(t, err)
		require.Len(t, plan.RemovedNames, expectedCount, "silent for %v", silentFor)
	}
}
