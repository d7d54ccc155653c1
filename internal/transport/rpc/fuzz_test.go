package rpc

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	_ "github.com/dosmark/tidemark/api"
	_ "github.com/dosmark/tidemark/internal/transport/peerpb"
)

func listMessageTypes() (types []protoreflect.MessageType) {
	protoregistry.GlobalTypes.RangeMessages(func(messageType protoreflect.MessageType) bool {
		if strings.HasPrefix(string(messageType.Descriptor().FullName()), "tidemark.") {
			types = append(types, messageType)
		}
		return true
	})
	slices.SortFunc(types, func(a, b protoreflect.MessageType) int {
		return cmp.Compare(a.Descriptor().FullName(), b.Descriptor().FullName())
	})
	return types
}

// FuzzCodec decodes any bytes as each message of the client API and of the peer
// protocol. Encoding the result must agree with the reference implementation.
func FuzzCodec(f *testing.F) {
	types, codec := listMessageTypes(), sharedCodec
	for typeIndex := range types {
		f.Add(uint8(typeIndex), []byte("\x0a\x02\x0a\x00"))
		f.Add(uint8(typeIndex), []byte("\x10\x05"))
	}
	f.Fuzz(func(t *testing.T, typeIndex uint8, data []byte) {
		messageType := types[int(typeIndex)%len(types)]
		decoded := messageType.New().Interface()
		if codec.Unmarshal(mem.BufferSlice{mem.SliceBuffer(bytes.Clone(data))}, decoded) != nil {
			return
		}
		encoded, err := codec.Marshal(decoded)
		require.NoError(t, err)

		// The reference is stricter: it also rejects invalid UTF-8 and overlong integers.
		expected, actual := messageType.New().Interface(), messageType.New().Interface()
		if options := (proto.UnmarshalOptions{DiscardUnknown: true}); options.Unmarshal(data, expected) == nil {
			require.NoError(t, options.Unmarshal(encoded.Materialize(), actual))
			require.True(t, proto.Equal(expected, actual), "%T is %v, expected %v", actual, actual, expected)
		}
	})
}
