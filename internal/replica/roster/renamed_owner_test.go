package roster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/replica/roster/ownership"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// applyAs applies update, and requires that owner may change each of its rows.
func (j *testJournal) applyAs(owner string, update *peerpb.StateUpdate) {
	for _, change := range peerpb.DecodeStateRows(update.Changes) {
		require.True(j.t, ownership.IsWritableBy(findInBothTables(j.head.State, Location(change.Key)), owner))
	}
	require.True(j.t, j.applyUpdate(update))
}

// renameMember gives member a certificate of owner, and registers it.
func (j *testJournal) renameMember(member *Member, owner string) {
	member.options.GetOwner = func() string { return owner }
	registration := member.NewRegistration(j.head)
	require.True(j.t, member.GetRegistration().IsListed, "the earlier entry must account for reads until the registration")
	j.applyAs(owner, registration)
}

func (j *testJournal) removeFormerEntries(member *Member) {
	for _, request := range member.listFormerRemovals(j.head, true) {
		j.applyAs(request.Owner, request.StateUpdate)
	}
	require.True(j.t, member.GetRegistration().IsListed)
}

func TestMemberWhoseCertificateIsRenamedKeepsOneEntry(t *testing.T) {
	for _, owners := range [][]string{{"replica b"}, {"replica b", "replica c"}, {"replica b", "replica a"}} {
		j := newTestJournal(t)
		j.owner = "replica a"
		member := j.registerMember(j.newMember("renamed"))
		for _, j.owner = range owners[:len(owners)-1] {
			j.renameMember(member, j.owner)
		}
		j.owner = owners[len(owners)-1]
		member.options.GetOwner = func() string { return j.owner }
		for range 2 { // The second registration returns to the usual location.
			if member.NewRegistration(j.head) != nil {
				j.renameMember(member, j.owner)
			}
			j.removeFormerEntries(member)
			j.requireRowCounts(1, 0)
		}
		require.Nil(t, member.NewRegistration(j.head))
		require.Equal(t, j.owner, findEntry(j.head.State, clusterstate.Roster, "renamed").GetOwner())
		j.registerMember(j.newMember("renamed")) // The next process replaces the entry.
		j.requireRowCounts(1, 0)
	}
}

func TestMemberRenamedWhileStoppedReturnsToItsUsualLocation(t *testing.T) {
	j := newTestJournal(t)
	j.owner = "replica a"
	j.registerMember(j.newMember("renamed"))
	j.owner = "replica b"
	member := j.registerMember(j.newMember("renamed"))
	require.Nil(t, member.NewRegistration(j.head))

	require.True(t, j.applyUpdate(newRowRemoval(j.head.State, "renamed")))
	require.NotNil(t, member.NewRegistration(j.head))
	j.removeFormerEntries(j.registerMember(member))
	j.requireRowCounts(1, 0)
	j.registerMember(j.newMember("renamed")) // The next process replaces the entry.
	j.requireRowCounts(1, 0)
}

func TestRevertedRenameOfALaggingMemberKeepsAnEntry(t *testing.T) {
	j := newTestJournal(t)
	j.owner = "replica a"
	member := j.registerMember(j.newMember("renamed"))
	j.renameMember(member, "replica b")
	laggingHead := j.head
	j.applyAs("replica a", member.listFormerRemovals(laggingHead, true)[0].StateUpdate)

	member.options.GetOwner = func() string { return "replica a" }
	require.Nil(t, member.NewRegistration(laggingHead))
	require.False(t, j.applyUpdate(member.listFormerRemovals(laggingHead, true)[0].StateUpdate))
	j.requireRowCounts(1, 0)
	require.True(t, j.applyUpdate(member.listFormerRemovals(laggingHead, false)[0].StateUpdate), "a stopped member needs no entry")
}

func TestReturnToTheUsualLocationCompletesNoConfirmation(t *testing.T) {
	j := newTestJournal(t)
	j.owner = "replica a"
	member := j.newMember("renamed")
	member.options.Entry.ListenerId = 7
	j.renameMember(j.registerMember(member), "replica b")
	j.removeFormerEntries(member)
	registration := member.NewRegistration(j.head)

	j.applyUpdate(peerpb.NewStateUpdate())
	confirmation := j.startConfirmation()
	j.applyAs("replica b", registration)
	require.Equal(t, []string{"renamed"}, j.getResult(confirmation).Unconfirmed)
	j.removeFormerEntries(member)
	j.requireRowCounts(1, 0)
}

func TestReportsUnderANewNameDoNotDelayTheExpiryOfTheEarlierEntry(t *testing.T) {
	j := newTestJournal(t)
	j.owner = "replica a"
	member := j.registerMember(j.newMember("renamed"))
	j.renameMember(member, "replica b")
	location, _ := member.GetLocation(j.head)
	reported := &peerpb.FleetMember{Entry: findEntry(j.head.State, clusterstate.Roster, location), ConfirmedCursor: 1}
	for range 2 * DefaultMemberTimeout / heartbeatInterval {
		j.runWriter(heartbeatInterval)
		j.getPositions().observeIndirectReports([]*peerpb.FleetMember{reported})
	}
	j.requireRowCounts(1, 1)
}
