package roster

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// pollOtherVoters keeps the writer from evicting the members whose reports reach only other voters.
// It returns within heartbeatInterval.
func (a *Agent) pollOtherVoters(ctx context.Context, memberIDs []uint64) {
	a.queryOtherVoters(ctx, heartbeatInterval, memberIDs, a.positions.observeIndirectReports)
}

// queryOtherVoters calls observe under mutex with what each voter that answers within timeout lists for memberIDs.
func (a *Agent) queryOtherVoters(ctx context.Context, timeout time.Duration, memberIDs []uint64, observe func([]*peerpb.FleetMember)) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, voter := range peerpb.ListVoters(a.options.Store.GetHead().Membership) {
		if voter.Address == a.options.Entry.Address {
			continue
		}
		calls.Go(func() {
			_ = a.callNode(voter.Address, func(connection *grpc.ClientConn) error { // An unreachable voter prevents no eviction or removal.
				response, err := peerpb.NewFleetClient(connection).ListMembers(ctx, &peerpb.ListMembersRequest{MemberIds: memberIDs})
				a.usePositions(func(time.Duration) { observe(response.GetMembers()) })
				return err
			})
		})
	}
	calls.Wait()
}

// listOverdueIDs returns the members that have not answered the latest heartbeat, and whose eviction has not begun.
func (t *PositionTable) listOverdueIDs() (memberIDs []uint64) {
	for _, m := range t.members {
		if !m.IsPlaceholder() && m.EvictionId == 0 && m.record.activeHeartbeatCount < t.heartbeatCount {
			memberIDs = append(memberIDs, m.MemberId)
		}
	}
	return memberIDs
}

// observeIndirectReports takes another voter's ListMembers as signs of life. It confirms
// nothing, because only a member's own certificate may report its position.
func (t *PositionTable) observeIndirectReports(listed []*peerpb.FleetMember) {
	for reported, silence := range t.matchSilences(listed) {
		missedCount := int(silence.Round(heartbeatInterval) / heartbeatInterval)
		reported.activeHeartbeatCount = max(reported.activeHeartbeatCount, t.heartbeatCount-missedCount)
	}
}

// matchSilences returns the silence in listed of each member that has reported to the listing voter.
func (t *PositionTable) matchSilences(listed []*peerpb.FleetMember) map[*record]time.Duration {
	silences := map[processKey]time.Duration{}
	for _, m := range listed {
		if m.ConfirmedCursor != 0 { // Otherwise the silence counts from the start of that voter.
			silences[getProcessKey(m.Entry)] = time.Duration(max(m.SilenceNanos, 0))
		}
	}
	matched := map[*record]time.Duration{}
	for _, m := range t.members {
		if silence, isListed := silences[getProcessKey(m.RosterEntry)]; isListed {
			matched[m.record] = silence
		}
	}
	return matched
}

// selectMembers returns the part of response that describes the roster's entries with memberIDs, which it sorts.
func selectMembers(response *peerpb.ListMembersResponse, memberIDs []uint64) *peerpb.ListMembersResponse {
	slices.Sort(memberIDs)
	response.Expired = nil
	response.Members = slices.DeleteFunc(response.Members, func(m *peerpb.FleetMember) bool {
		_, isSelected := slices.BinarySearch(memberIDs, m.Entry.MemberId)
		return !isSelected
	})
	return response
}
