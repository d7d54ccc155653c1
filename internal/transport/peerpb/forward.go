package peerpb

import "github.com/dosmark/tidemark/internal/model/wire"

// UnmarshalOwned implements transport.OwningUnmarshaler. The generated decoder
// alone would let a deeply nested transaction overflow the writer's stack.
func (r *ForwardRequest) UnmarshalOwned(data []byte) error {
	if err := wire.CheckFields(data, r); err != nil {
		return err
	}
	return r.UnmarshalVT(data)
}
