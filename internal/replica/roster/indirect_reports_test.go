package roster

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// runWriterAndFollower is runWriter with no report to the writer. The members in running report to follower.
func (j *testJournal) runWriterAndFollower(duration time.Duration, follower *PositionTable, running ...*Member) {
	for range duration / heartbeatInterval {
		j.runWriter(heartbeatInterval)
		now := j.clock.GetElapsed()
		follower.ObserveHead(j.head, now)
		for _, member := range running {
			memberIDs := binary.LittleEndian.AppendUint64(nil, member.options.Entry.MemberId)
			follower.recordPosition("", &peerpb.ConfirmedPosition{Index: j.head.Index, Cursor: j.head.Cursor, MemberIds: memberIDs}, now)
		}
		response := selectMembers(&peerpb.ListMembersResponse{Members: follower.ListMembers(now)}, j.getPositions().listOverdueIDs())
		j.positions.observeIndirectReports(response.Members)
	}
}

func TestMemberThatReportsOnlyToAFollowerIsNeitherEvictedNorConfirmed(t *testing.T) {
	for _, bound := range []time.Duration{0, time.Minute} {
		j := newTestJournal(t)
		j.setBound(bound)
		member := j.registerMember(j.newMember("relay"))
		j.applyUpdate(peerpb.NewStateUpdate())
		confirmation := j.startConfirmation()
		j.runWriterAndFollower(3*DefaultMemberTimeout, new(PositionTable), member)
		require.False(t, member.GetRegistration().IsMarkedForEviction)
		require.Equal(t, []string{"relay"}, j.getResult(confirmation).Unconfirmed)
	}
}

func TestFollowerDoesNotDelayTheExpiryOfASilentMember(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		j, follower := newTestJournal(t), new(PositionTable)
		j.runWriterAndFollower(DefaultMemberTimeout, follower, j.registerMember(j.newMember("relay")))
		j.runWriterAndFollower(SilenceTimeout, follower)
		if isRestarted {
			follower = new(PositionTable)
		}
		j.runWriterAndFollower(DefaultMemberTimeout-SilenceTimeout, follower)
		j.requireRowCounts(0, 1)
	}
}
