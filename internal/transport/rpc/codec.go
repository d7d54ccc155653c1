package rpc

import (
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
)

// codec is gRPC's protobuf codec with a faster path for messages that have
// generated vtprotobuf methods. The bytes on the wire are the same.
type codec struct {
	encoding.CodecV2
}

type generatedMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Unmarshaler is a message that decodes itself, and keeps no reference to its encoding.
type Unmarshaler interface {
	UnmarshalVT([]byte) error
}

// BufferMarshaler is a message that refers to its payload instead of copying it.
type BufferMarshaler interface {
	MarshalBuffers() mem.BufferSlice
}

// EncodedMessage takes the place of a message in the codec.
type EncodedMessage mem.BufferSlice

// MarshalBuffers implements BufferMarshaler.
func (m EncodedMessage) MarshalBuffers() mem.BufferSlice { return mem.BufferSlice(m) }

// OwningUnmarshaler is a message that keeps references into its encoding.
type OwningUnmarshaler interface {
	// UnmarshalOwned decodes data, which nothing else refers to.
	UnmarshalOwned(data []byte) error
}

// bufferedMessage takes the place of its message in the codec.
type bufferedMessage struct {
	message OwningUnmarshaler
	buffer  *[]byte
}

// ReceiveInto receives message into a buffer that it grows. The message is valid until the buffer is used again.
func ReceiveInto(buffer *[]byte, stream grpc.ClientStream, message OwningUnmarshaler) error {
	return stream.RecvMsg(bufferedMessage{message, buffer})
}

var sharedCodec = codec{encoding.GetCodecV2(proto.Name)}

// EncodeMessage returns what a stream would send for message.
func EncodeMessage(message any) (mem.BufferSlice, error) { return sharedCodec.Marshal(message) }

func (c codec) Marshal(value any) (mem.BufferSlice, error) {
	if message, ok := value.(BufferMarshaler); ok {
		return message.MarshalBuffers(), nil
	}
	message, isGenerated := value.(generatedMessage)
	if !isGenerated {
		return c.CodecV2.Marshal(value)
	}
	size := message.SizeVT()
	if mem.IsBelowBufferPoolingThreshold(size) {
		data := make([]byte, size)
		_, err := message.MarshalToSizedBufferVT(data)
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	}
	data := buffers.Get(size)
	_, err := message.MarshalToSizedBufferVT(*data)
	return mem.BufferSlice{mem.NewBuffer(data, buffers)}, err
}

func (c codec) Unmarshal(data mem.BufferSlice, value any) error {
	if assembler, ok := value.(*chunkAssembler); ok {
		return assembler.addChunk(data)
	}
	if target, ok := value.(bufferedMessage); ok {
		*target.buffer = slices.Grow((*target.buffer)[:0], data.Len())[:data.Len()]
		data.CopyTo(*target.buffer)
		return target.message.UnmarshalOwned(*target.buffer)
	}
	if message, ok := value.(OwningUnmarshaler); ok {
		return message.UnmarshalOwned(data.Materialize())
	}
	message, ok := value.(Unmarshaler)
	if !ok {
		return c.CodecV2.Unmarshal(data, value)
	}
	buffer := data.MaterializeToBuffer(buffers)
	defer buffer.Free()
	return message.UnmarshalVT(buffer.ReadOnlyData())
}
