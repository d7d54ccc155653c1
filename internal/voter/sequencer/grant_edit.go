package sequencer

import (
	"cmp"

	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// EncodeGrantEdit converts edit to its message.
func EncodeGrantEdit(edit access.Edit) *peerpb.GrantEdit {
	return &peerpb.GrantEdit{Kind: uint32(edit.Kind), Rows: access.EncodeRows(edit.Rows), BaseDigest: edit.BaseDigest}
}

// DecodeGrantEdit is the inverse of EncodeGrantEdit.
func DecodeGrantEdit(message *peerpb.GrantEdit) (access.Edit, error) {
	message = cmp.Or(message, new(peerpb.GrantEdit))
	rows, err := clusterstate.ParseChanges(message.Rows)
	edit := access.Edit{Kind: access.EditKind(message.Kind), Rows: rows, BaseDigest: message.BaseDigest}
	return edit, cmp.Or(err, message.CheckKnownFields())
}
