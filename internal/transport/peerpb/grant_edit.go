package peerpb

import "github.com/dosmark/tidemark/internal/model/wire"

// CheckKnownFields fails if a later release has added a field to e.
func (e *GrantEdit) CheckKnownFields() error {
	return wire.CheckKnownFields("grant edit", e.unknownFields)
}
