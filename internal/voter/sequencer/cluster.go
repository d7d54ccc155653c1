package sequencer

import (
	"cmp"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/replica/roster/ownership"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// orderStateUpdate changes the cluster state if the conditions of update hold.
func (s *Sequencer) orderStateUpdate(update *peerpb.StateUpdate, client *peerpb.Client) (_ batch.Outcome, reason []byte) {
	state := s.builder.GetCluster().State
	if !update.HoldsIn(state) {
		return batch.OutcomeConditionFailed, nil
	}
	if err := checkSchemaUpdate(s.builder.GetCluster(), update); err != nil {
		return batch.OutcomeForbidden, []byte(err.Error())
	}
	rows := peerpb.DecodeStateRows(update.Changes)
	if err := cmp.Or(ownership.CheckFormatVersions(s.builder.GetCluster(), rows), s.agentQuota.CheckUpdate(s.builder.GetCluster(), rows)); err != nil {
		return batch.OutcomeForbidden, []byte(err.Error())
	}
	if update.GrantEdit != nil {
		if outcome, reason := s.orderGrantEdit(update, client); outcome != batch.OutcomeApplied {
			return outcome, reason
		}
	}
	s.recordAuditEntries(getRowCategory(rows), client, describeChanges(state, update))
	s.builder.ChangeState(rows...)
	s.downtime = lease.GetDowntime(s.builder.GetCluster().State)
	return batch.OutcomeApplied, nil
}

// requestReports puts the request in the batch of its write, so that a confirmation needs no second commit.
func (s *Sequencer) requestReports(write *peerpb.ForwardedWrite, outcome batch.Outcome) {
	if len(write.ReportRecipient) > 0 && (outcome == batch.OutcomeApplied || outcome == batch.OutcomeConditionFailed) {
		s.builder.ChangeState(clusterstate.Change{Table: clusterstate.ReportRequests, Key: string(write.ReportRecipient)})
	}
}
