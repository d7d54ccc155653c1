package sequencer

import (
	"cmp"

	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// EncodeGrantEdit converts edit to its message.
func EncodeGrantEdit(edit access.Edit) *peerpb.GrantEdit {
	return &peerpb.GrantEdit{Kind: uint32(edit.Kind), Rows: access.EncodeRows(edit.Rows), BaseDigest: edit.BaseDigest}
}

// DecodeGrantEdit is the inverse of EncodeGrantEdit.
func DecodeGrantEdit(message *peerpb.GrantEdit) (access.Edit, error) {
	message = cmp.Or(message, new(peerpb.GrantEdit))
	rows, err := access.ParseEditRows(message.Rows)
	edit := access.Edit{Kind: access.EditKind(message.Kind), Rows: rows, BaseDigest: message.BaseDigest}
	return edit, cmp.Or(err, message.CheckKnownFields())
}

// orderGrantEdit makes the edit of update, unless it may undo one that was ordered after update.MaxRowVersion.
func (s *Sequencer) orderGrantEdit(update *peerpb.StateUpdate, client *peerpb.Client) (_ batch.Outcome, reason []byte) {
	state, caller := s.builder.GetCluster().State, s.authorizer.getCallerRights()
	edit, _ := DecodeGrantEdit(update.GrantEdit) // validateWrite has accepted it.
	if update.MaxRowVersion != nil && edit.ConflictsAfter(*update.MaxRowVersion, state, caller) {
		return batch.OutcomeConditionFailed, nil
	}
	changes, err := edit.ListChanges(state, caller)
	if err == nil || edit.Kind == access.EditWithdraw { // The grant that it lacks may be that of a delayed request.
		s.builder.ChangeState(edit.ListMarks(caller)...)
	}
	if err != nil {
		return batch.OutcomeForbidden, []byte(err.Error()) // Unlike OutcomeInvalid, it also refuses every delayed attempt.
	}
	s.builder.ChangeState(changes...)
	s.recordAuditEntries(getGrantCategory(client), client, edit.OmitUnchangedRows(state).DescribeRows())
	return batch.OutcomeApplied, nil
}
