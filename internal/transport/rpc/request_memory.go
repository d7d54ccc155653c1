package rpc

import (
	"context"

	"google.golang.org/grpc/mem"
)

// MeasuringUnmarshaler is an OwningUnmarshaler whose memory does not follow from the fields of its encoding, and which bounds it itself.
type MeasuringUnmarshaler interface {
	UnmarshalMeasured(data []byte) (decodedSize int, err error)
}

// DecodeOwned decodes data, which nothing else refers to, as a stream would.
func DecodeOwned(data []byte, message any) error {
	if owning, isOwning := message.(OwningUnmarshaler); isOwning {
		return owning.UnmarshalOwned(data)
	}
	return sharedCodec.Unmarshal(mem.BufferSlice{mem.SliceBuffer(data)}, message)
}

type detacherKey struct{}

// WithRequestDetacher returns the context for a stream whose server counts the memory of its requests.
func WithRequestDetacher(ctx context.Context, detach func() (release func())) context.Context {
	return context.WithValue(ctx, detacherKey{}, detach)
}

// DetachRequest keeps the last request of the stream with ctx counted beyond the next receive, until release or the end of the stream.
// Only the goroutine that receives may call it.
func DetachRequest(ctx context.Context) (release func()) {
	if detach, isCounted := ctx.Value(detacherKey{}).(func() func()); isCounted {
		return detach()
	}
	return func() {}
}
