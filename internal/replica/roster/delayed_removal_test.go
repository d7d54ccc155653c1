package roster

import (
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
			// The running process has reported to the voter before the CLI lists the processes.
			agent, position := v.admin.agent, &peerpb.ConfirmedPosition{Index: v.store.GetHead().Index, MemberIds: []byte{5, 0, 0, 0, 0, 0, 0, 0}}
			agent.usePositions(func(now time.Duration) { agent.positions.recordPosition("", position, now) })
			request.ExpectedProcesses, err = v.admin.ListProcessIDs(t.Context(), &peerpb.ListProcessIDsRequest{Names: request.Names})
			require.NoError(t, err)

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
			if delayed, err := planAttempt(false); err == nil && len(delayed.RemovedNames) > 0 {
				violation = fmt.Errorf("the delayed attempt removes the running process of %q", delayed.RemovedNames)
			}
			knownbug.ExpectFailure(t, "K338", violation, "removes the running process")
		})
	}
}
