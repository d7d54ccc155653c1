package roster

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func TestDelayedRemovalKeepsAProcessThatRanThroughoutTheCommand(t *testing.T) {
	for name, request := range map[string]*peerpb.RemoveMembersRequest{
		"by name":    {Names: []string{"replica"}},
		"by silence": {SilentForNanos: int64(time.Second)},
	} {
		t.Run(name, func(t *testing.T) {
			v, j := startTestVoter(t, batchtest.NewJournal()), newTestJournal(t)
			crashed, running := &peerpb.RosterEntry{MemberId: 3, Name: "replica"}, &peerpb.RosterEntry{MemberId: 5, Name: "replica"}
			_, err := v.saveRequest(t.Context(), Request{StateUpdate: peerpb.NewStateUpdate(
				clusterstate.Change{Table: clusterstate.Roster, Key: "crashed", Value: crashed.Encode()},
				clusterstate.Change{Table: clusterstate.Roster, Key: "running", Value: running.Encode()},
			)})
			require.NoError(t, err)
			// The running process reports to the voter while the CLI lists the processes.
			agent, position := v.admin.agent, &peerpb.ConfirmedPosition{MemberIds: []byte{5, 0, 0, 0, 0, 0, 0, 0}}
			sendReport := func() {
				position.Index = v.store.GetHead().Index
				agent.usePositions(func(now time.Duration) { agent.positions.recordPosition("", position, now) })
				_, _ = v.saveRequest(t.Context(), Request{}) // A barrier cannot fail. Only a report of a later index counts as activity.
			}
			sendReport()
			require.NoError(t, v.runWithHeartbeats(sendReport, func(ctx context.Context) (err error) {
				request.ExpectedProcesses, err = v.admin.ListProcessIDs(ctx, &peerpb.ListProcessIDsRequest{Names: request.Names, SilentForNanos: request.SilentForNanos})
				return err
			}))

			j.head.State = v.store.GetHead().State
			planAttempt := func(isReachable bool) (RemovalPlan, error) {
				j.applyUpdate(peerpb.NewStateUpdate())
				removal := Removal{RemoveMembersRequest: request, Liveness: j.startConfirmation(), IsRunning: map[processKey]bool{getProcessKey(running): isReachable}}
				j.clock.Advance(responseTimeout)
				return j.positions.PlanRemoval(removal, j.clock.GetElapsed(), j.random)
			}
			retry, err := planAttempt(true)
			require.NoError(t, err)
			require.Len(t, retry.RemovedNames, 1)
			j.applyUpdates(retry.Updates)
			require.NotEmpty(t, j.head.State.GetRows(clusterstate.Roster).GetValue("running"))

			// The first attempt arrives during a partition. A refusal and an empty plan are both correct.
			delayed, _ := planAttempt(false)
			require.Empty(t, delayed.Updates)
		})
	}
}

func TestRemovalBySilenceSkipsAnUnlistedProcess(t *testing.T) {
	j := newTestJournal(t)
	listed, unlisted := &peerpb.RosterEntry{MemberId: 3, Name: "listed"}, &peerpb.RosterEntry{MemberId: 5, Name: "unlisted"}
	j.applyUpdate(peerpb.NewStateUpdate(
		clusterstate.Change{Table: clusterstate.Roster, Key: listed.Name, Value: listed.Encode()},
		clusterstate.Change{Table: clusterstate.Roster, Key: unlisted.Name, Value: unlisted.Encode()},
	))
	request := &peerpb.RemoveMembersRequest{SilentForNanos: int64(time.Second), ExpectedProcesses: &peerpb.ProcessIDs{Ids: []uint64{listed.GetProcessID()}}}
	removal := Removal{RemoveMembersRequest: request, Liveness: j.startConfirmation()}
	j.clock.Advance(responseTimeout)
	plan, err := j.positions.PlanRemoval(removal, j.clock.GetElapsed(), j.random)
	require.NoError(t, err)
	require.Equal(t, []string{listed.Name}, plan.RemovedNames)
}
