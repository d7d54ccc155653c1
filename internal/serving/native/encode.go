package native

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dosmark/tidemark/internal/model/wire"
)

const (
	// headerField and itemsField are the fields of api.WatchResponse, api.MultiGetResponse and api.ListResponse.
	headerField, itemsField = 1, 2
	nextKeyField            = 3
	// valueField is that of an api.Record.
	valueField = 2
)

type generatedMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

func appendMessage(buffer []byte, field protowire.Number, message generatedMessage) []byte {
	size := message.SizeVT()
	buffer = slices.Grow(wire.AppendFieldPrefix(buffer, field, size), size)
	buffer = buffer[:len(buffer)+size]
	_, _ = message.MarshalToSizedBufferVT(buffer) // It fills the end of buffer, and cannot fail.
	return buffer
}
