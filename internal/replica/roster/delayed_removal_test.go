package roster

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func TestDelayedRemovalKeepsAProcessThatRanThroughoutTheCommand(t *testing.T) {
	runDelayedRemoval(t, true, func(t *testing.T, violation error) { require.NoError(t, violation) })
}

func TestDelayedRemovalKeepsAProcessThatReturnedDuringTheCommand(t *testing.T) {
	runDelayedRemoval(t, false, func(t *testing.T, violation error) {
		knownbug.ExpectFailure(t, "K338", violation, "removes the running process")
	})
}

func runDelayedRemoval(t *testing.T, reportsDuringListing bool, checkResult func(t *testing.T, violation error)) {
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
			agent, position := v.admin.agent, &peerpb.ConfirmedPosition{MemberIds: []byte{5, 0, 0, 0, 0, 0, 0, 0}}
			sendReport := func() {
				position.Index = v.store.GetHead().Index
				if reportsDuringListing {
					agent.usePositions(func(now time.Duration) { agent.positions.recordPosition("", position, now) })
				}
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
			var violation error
			if delayed, _ := planAttempt(false); len(delayed.Updates) > 0 {
				violation = fmt.Errorf("the delayed attempt removes the running process of %q", delayed.RemovedNames)
			}
			checkResult(t, violation)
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
