package sequencer

import (
	"errors"

	"github.com/dosmark/tidemark/internal/model/audit"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// orderWrite appends the entry of incoming. It appends nothing if it returns an error:
// errScanMissing, errScanOutdated or, unless areScansConclusive, errTooLarge.
func (s *Sequencer) orderWrite(incoming *incomingWrite, scans *scanSet, areScansConclusive bool) error {
	write, sender, client := incoming.ForwardedWrite, incoming.sender, incoming.client
	entry := batch.Entry{Origin: batch.Origin{Session: peerpb.TagSession(incoming.session, write.Nonce), Sequence: write.Sequence}}
	entry.Cursor = s.builder.GetCursor()
	var changes []batch.Change
	var lockChanges []clusterstate.Change
	switch {
	case incoming.validationErr != nil:
		entry.Outcome, entry.Reason = batch.OutcomeInvalid, []byte(incoming.validationErr.Error())
	case len(write.RequestId) > 0 && !s.claimRequestID(&entry, write, client):
		// A retry: entry has its answer.
	case !s.authorizeWrite(&entry, write, sender, client, scans):
		// entry has the refusal.
	case scans.lacksLeasedKeys():
		return errScanMissing
	case write.GetCloseRequest():
		entry.Outcome = batch.OutcomeClosed
	case write.GetLease() != nil:
		entry.Outcome, entry.Numbers = s.orderLeaseRequest(write.GetLease(), client)
	case write.GetCompactCursor() != 0:
		s.orderCompaction(&entry, write.GetCompactCursor())
	case write.GetStateUpdate() != nil:
		entry.Outcome, entry.Reason = s.orderStateUpdate(write.GetStateUpdate(), client)
	case write.GetUpgradeVersion() != 0:
		s.orderUpgrade(write.GetUpgradeVersion())
	case write.GetTransaction() != nil:
		conditionsHold, err := s.executeUnexpired(incoming, scans)
		entry.Cursor = s.builder.GetCursor()
		if errors.Is(err, errScanMissing) || errors.Is(err, errScanOutdated) || errors.Is(err, errTooLarge) && !areScansConclusive {
			return err
		}
		if err == nil {
			err = s.checkLockShare(s.executor.lockChanges, sender)
		}
		entry.Outcome, entry.Reason = getTransactionOutcome(conditionsHold, err)
		if violation, isViolation := errors.AsType[schemaViolationError](err); isViolation {
			entry.Outcome, entry.Reason, entry.Numbers = batch.OutcomeSchemaViolated, nil, entry.Numbers.AppendNumber(int64(violation.operationIndex))
		} else if errors.Is(err, errSchemaChanged) {
			// The node sends the write again, so this attempt must not decide its request ID.
			entry = batch.Entry{Origin: entry.Origin, RequestResult: batch.RequestResult{Outcome: batch.OutcomeSchemaChanged, Cursor: entry.Cursor}}
			window := s.duplicates.sessions[incoming.session]
			window.outdated.setBit(write.Sequence - window.firstSequence)
		}
		if err == nil {
			changes, lockChanges, entry.Numbers = s.executor.changes, s.executor.lockChanges, s.executor.numbers
			s.scanQueue.recordCopies(s.executor.copiedSize, s.getOpenIndex())
		}
		if err == nil && write.ReturnsTtlClock {
			entry.Numbers = s.readTTLClock().AppendTo(entry.Numbers)
		}
		if len(changes) > 0 {
			entry.Cursor, entry.Author = entry.Cursor+1, []byte(client.GetName())
		}
	}
	if !entry.RequestID.IsZero() && !entry.IsRetained && !s.admitResult(&entry, write, len(changes) > 0) {
		entry = batch.Entry{Origin: entry.Origin, RequestResult: batch.RequestResult{Outcome: batch.OutcomeExpired, Cursor: s.builder.GetCursor()}}
		changes, lockChanges = nil, nil
	}
	if !entry.RequestID.IsZero() {
		entry.Fingerprint = s.computeFingerprint(write, entry.Outcome)
	}
	s.builder.AppendEntry(entry, changes)
	if len(lockChanges) > 0 {
		s.builder.ChangeState(lockChanges...)
		s.recordAuditEntries(audit.PrefixLocks, client, describeLockChanges(lockChanges))
	}
	s.requestReports(write, entry.Outcome)
	s.state.addEntry(s.getOpenIndex(), &entry, changes, &s.executor.deleted)
	return nil
}

func getTransactionOutcome(conditionsHold bool, err error) (outcome batch.Outcome, reason []byte) {
	lockedPrefix, isLocked := errors.AsType[prefixLockedError](err)
	switch {
	case isLocked:
		return batch.OutcomePrefixLocked, []byte(lockedPrefix.Error())
	case errors.Is(err, errLocksNeedUpgrade), errors.Is(err, errTooManyLocks):
		return batch.OutcomeInvalid, []byte(err.Error())
	case errors.Is(err, errTooLarge):
		return batch.OutcomeTooLarge, nil
	case errors.Is(err, errKeyNotFound):
		return batch.OutcomeKeyNotFound, nil
	case errors.Is(err, errLeaseNotFound):
		return batch.OutcomeLeaseNotFound, nil
	case errors.Is(err, errNotInteger):
		return batch.OutcomeNotInteger, nil
	case errors.Is(err, errOverflow):
		return batch.OutcomeOverflow, nil
	case err != nil:
		return batch.OutcomeUnreadable, []byte(err.Error())
	case conditionsHold:
		return batch.OutcomeApplied, nil
	default:
		return batch.OutcomeConditionFailed, nil
	}
}

func (s *Sequencer) orderCompaction(entry *batch.Entry, cursor uint64) {
	switch {
	case cursor <= s.state.compactCursor:
		entry.Outcome = batch.OutcomeAlreadyCompacted
	case cursor > entry.Cursor:
		entry.Outcome = batch.OutcomeFutureCursor
	default:
		entry.CompactCursor = cursor
	}
}
