package sequencer

import (
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/store/requests"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// orderStateUpdate changes the cluster state if every expected row has its value.
func (s *Sequencer) orderStateUpdate(update *peerpb.StateUpdate) batch.Outcome {
	state := s.builder.GetCluster().State
	for _, expected := range peerpb.DecodeStateRows(update.Expected) {
		if state.GetRows(expected.Table).GetValue(expected.Key) != expected.Value {
			return batch.OutcomeConditionFailed
		}
	}
	s.builder.ChangeState(peerpb.DecodeStateRows(update.Changes)...)
	s.downtime = lease.GetDowntime(s.builder.GetCluster().State)
	return batch.OutcomeApplied
}

// requestReports puts the request in the batch of its write, so that a confirmation needs no second commit.
func (s *Sequencer) requestReports(write *peerpb.ForwardedWrite, outcome batch.Outcome) {
	if len(write.ReportRecipient) > 0 && (outcome == batch.OutcomeApplied || outcome == batch.OutcomeConditionFailed) {
		s.builder.ChangeState(clusterstate.Change{Table: clusterstate.ReportRequests, Key: string(write.ReportRecipient)})
	}
}

// orderUpgrade starts the roster with an entry that blocks every confirmation,
// because a node keeps serving unlisted until it has applied this batch (I13).
func (s *Sequencer) orderUpgrade(formatVersion uint32) {
	hadRoster := s.builder.GetCluster().FormatVersion >= batch.FormatVersion2
	if s.builder.Upgrade(formatVersion); !hadRoster && formatVersion >= batch.FormatVersion2 {
		s.builder.ChangeState(peerpb.NewPlaceholderRow(peerpb.UpgradePlaceholderName))
		s.builder.ChangeState(requests.NewUnretainedExpiryRow(s.builder.GetCluster().Uptime))
		s.upgradeIndex = s.getOpenIndex()
	}
}

// mayOmitKeepLease reports whether write is conditional or nested, and was sent at an appliedIndex before the upgrade from
// format version 1. It could remove a TTL that its client expects to keep, so it is dropped. Its forwarder resends it after
// reading the upgrade. An upgrade in an earlier epoch needs no check: a forwarder has read the first batch of this one.
func (s *Sequencer) mayOmitKeepLease(write *peerpb.ForwardedWrite, appliedIndex uint64) bool {
	if appliedIndex >= s.upgradeIndex {
		return false
	}
	transaction := write.GetTransaction()
	return len(transaction.GetConditions()) > 0 ||
		slices.ContainsFunc(transaction.GetThen(), func(operation *txn.Operation) bool { return operation.GetNested() != nil })
}
