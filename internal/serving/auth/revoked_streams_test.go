package auth

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

// constantStream receives the same encoding each time.
type constantStream struct {
	grpc.ServerStream
	encoding []byte
}

func (s constantStream) RecvMsg(message any) error {
	return message.(rpc.Unmarshaler).UnmarshalVT(s.encoding)
}

func TestRevokedVotersShareFewStreamsOfSmallMessages(t *testing.T) {
	streams, openCount := NewRevokedStreams(), 0
	var openAnother grpc.StreamHandler
	openAnother = func(any, grpc.ServerStream) error {
		openCount++
		return streams.ServeStream(nil, nil, openAnother)
	}
	require.ErrorContains(t, streams.ServeStream(nil, nil, openAnother), "streams already")
	require.Equal(t, maxRevokedStreamCount, openCount)

	receiveKey := func(size int) error {
		return streams.ServeStream(nil, constantStream{encoding: wire.AppendBytesField(nil, 1, make([]byte, size))}, func(_ any, stream grpc.ServerStream) error {
			return stream.RecvMsg(new(api.GetRequest))
		})
	}
	require.NoError(t, receiveKey(100))
	require.ErrorContains(t, receiveKey(maxRevokedMessageSize), "the limit is")
}
