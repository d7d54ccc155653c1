package auth

import (
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/transport/rpc"
)

const (
	maxRevokedStreamCount = 8
	// maxRevokedMessageSize exceeds any voter's report.
	maxRevokedMessageSize = 64 << 10
)

// RevokedStreams bounds the memory of the streams of revoked voters. A voter reads those, to tell a replaced one that its disk is retired.
type RevokedStreams struct{ slots *semaphore.Weighted }

// NewRevokedStreams returns the limit of one node.
func NewRevokedStreams() RevokedStreams {
	return RevokedStreams{semaphore.NewWeighted(maxRevokedStreamCount)}
}

// ServeStream calls handler, unless too many such streams are open.
func (r RevokedStreams) ServeStream(server any, stream grpc.ServerStream, handler grpc.StreamHandler) error {
	if !r.slots.TryAcquire(1) {
		return status.Errorf(codes.Unavailable, "revoked voters have %d streams already", maxRevokedStreamCount)
	}
	defer r.slots.Release(1)
	return handler(server, revokedStream{stream})
}

type revokedStream struct{ grpc.ServerStream }

func (s revokedStream) RecvMsg(message any) error {
	if generated, isGenerated := message.(rpc.Unmarshaler); isGenerated {
		message = smallMessage{generated}
	}
	return s.ServerStream.RecvMsg(message)
}

// smallMessage takes the place of its message in the codec.
type smallMessage struct{ message rpc.Unmarshaler }

func (m smallMessage) UnmarshalVT(data []byte) error {
	if len(data) > maxRevokedMessageSize {
		return status.Errorf(codes.ResourceExhausted, "the message of a revoked voter has %d bytes; the limit is %d", len(data), maxRevokedMessageSize)
	}
	return m.message.UnmarshalVT(data)
}
