package roster

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const testRegion = "east"

// testJournal orders state updates as the writer does. It is also the store of every member, and a voter that follows their positions.
type testJournal struct {
	t         testing.TB
	clock     clock.Manual
	head      *store.Head
	positions PositionTable
	random    *rand.Rand
	// safeTime is that of every member, and owner that of the next one.
	safeTime time.Duration
	owner    string
}

func newTestJournal(t testing.TB) *testJournal {
	head := &store.Head{Position: batch.Genesis, Cluster: batch.Cluster{FormatVersion: batch.FormatVersion3}}
	return &testJournal{t: t, head: head, random: rand.New(rand.NewPCG(1, 0))}
}

func (j *testJournal) GetHead() *store.Head { return j.head }

func (j *testJournal) applyUpdate(update *peerpb.StateUpdate) (isApplied bool) {
	require.NoError(j.t, update.Validate())
	for _, expected := range peerpb.DecodeStateRows(update.Expected) {
		if j.head.State.GetRow(expected.Table, expected.Key) != expected {
			return false
		}
	}
	next := *j.head
	next.Index, next.Uptime, next.State = next.Index+1, j.clock.GetElapsed(), next.State.ApplyChanges(peerpb.DecodeStateRows(update.Changes)...)
	j.head = &next
	return true
}

func (j *testJournal) applyUpdates(updates []*peerpb.StateUpdate) {
	for _, update := range updates {
		require.True(j.t, j.applyUpdate(update))
	}
}

func (j *testJournal) setBound(bound time.Duration) {
	j.applyUpdate(NewMaxStalenessUpdate(bound, j.head.Index))
}

func (j *testJournal) setPrefixBound(prefix string, bound time.Duration) {
	update, err := NewPrefixBoundUpdate(j.head.State, &peerpb.PrefixBound{Prefix: []byte(prefix), MaxStalenessNanos: int64(bound)}, j.head.Index<<1)
	require.NoError(j.t, err)
	j.applyUpdate(update)
}

func (j *testJournal) newMember(location Location) *Member {
	owner := j.owner
	return NewMember(MemberOptions{
		Entry: Entry{location, &peerpb.RosterEntry{MemberId: j.random.Uint64() | 1, Name: string(location), Region: testRegion}},
		Store: j, GetSafeTime: func() time.Duration { return j.safeTime }, GetOwner: func() string { return owner },
	})
}

// newServeStaleMember returns a member with the entry of an earlier release that has --serve-stale.
func (j *testJournal) newServeStaleMember(location Location) *Member {
	member := j.newMember(location)
	member.options.Entry.ServesStale = true
	return member
}

type alwaysLive struct{}

func (alwaysLive) GetState() *servingstate.Liveness { return &servingstate.Liveness{Live: true} }

// getServingState returns the state of a live node that has passed its barrier.
func getServingState(member *Member, clock clock.Clock) *servingstate.State {
	machine := servingstate.NewMachine(servingstate.Sources{Clock: clock, Liveness: alwaysLive{}, Member: member})
	machine.ObserveBarrier(0)
	return machine.GetState()
}

func (j *testJournal) registerMember(member *Member) *Member {
	require.True(j.t, j.applyUpdate(member.NewRegistration(j.head)))
	require.True(j.t, member.GetRegistration().IsListed)
	return member
}

func (j *testJournal) getPositions() *PositionTable {
	j.positions.ObserveHead(j.head, j.clock.GetElapsed())
	return &j.positions
}

func (j *testJournal) startConfirmation() *Confirmation {
	return NewConfirmation(Target{Index: j.head.Index, AcceptsExpired: true}, j.getPositions(), j.clock.GetElapsed())
}

func (j *testJournal) getResult(confirmation *Confirmation) Result {
	j.getPositions()
	return confirmation.GetResult(GetSettings(j.head.State), j.clock.GetElapsed())
}

// sendReport has owner report that members have reached index.
func (j *testJournal) sendReport(owner string, index uint64, members ...*Member) {
	position := &peerpb.ConfirmedPosition{Index: index, Cursor: j.head.Cursor}
	for _, member := range members {
		position.MemberIds = binary.LittleEndian.AppendUint64(position.MemberIds, member.options.Entry.MemberId)
	}
	j.getPositions().ObserveReport(&peerpb.FleetReport{Positions: []*peerpb.ConfirmedPosition{position}}, owner, j.clock.GetElapsed())
}

func (j *testJournal) planEvictions() []*peerpb.StateUpdate {
	return j.getPositions().PlanEvictions(j.clock.GetElapsed(), j.random)
}

// runWriter acts as the writer for duration. Only the members in running answer its heartbeats.
func (j *testJournal) runWriter(duration time.Duration, running ...*Member) {
	for range duration / evictionInterval {
		j.getPositions()
		j.clock.Advance(evictionInterval)
		if j.clock.GetElapsed()%heartbeatInterval == 0 {
			j.applyUpdate(peerpb.NewStateUpdate())
			j.positions.ObserveHeartbeat(j.clock.GetElapsed())
			j.sendReport("", j.head.Index, running...)
		}
		j.applyUpdates(j.planEvictions())
	}
}

func (j *testJournal) planRemoval(request *peerpb.RemoveMembersRequest) (RemovalPlan, error) {
	j.applyUpdate(peerpb.NewStateUpdate())
	removal := Removal{RemoveMembersRequest: request, Liveness: j.startConfirmation()}
	return j.positions.PlanRemoval(removal, j.clock.GetElapsed(), j.random)
}

func (j *testJournal) removeMembers(names ...string) RemovalPlan {
	plan, err := j.planRemoval(&peerpb.RemoveMembersRequest{Names: names})
	require.NoError(j.t, err)
	j.applyUpdate(plan.Update)
	return plan
}
