package peerpb

import (
	"cmp"

	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/wire"
)

// EncodeGrantEdit converts edit to its message.
func EncodeGrantEdit(edit access.Edit) *GrantEdit {
	return &GrantEdit{Kind: uint32(edit.Kind), Rows: access.EncodeRows(edit.Rows), BaseDigest: edit.BaseDigest}
}

// Decode is the inverse of EncodeGrantEdit.
func (e *GrantEdit) Decode() (access.Edit, error) {
	e = cmp.Or(e, new(GrantEdit))
	rows, err := clusterstate.ParseChanges(e.Rows)
	edit := access.Edit{Kind: access.EditKind(e.Kind), Rows: rows, BaseDigest: e.BaseDigest}
	return edit, cmp.Or(err, wire.CheckKnownFields("grant edit", e.unknownFields))
}
