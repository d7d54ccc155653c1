package rpc

import (
	"bytes"
	"crypto/rand"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// recordingStream keeps the encoding of each sent message.
type recordingStream struct {
	grpc.ServerStream
	messages [][]byte
}

func (s *recordingStream) SendMsg(message any) error {
	encoding, err := EncodeMessage(message)
	s.messages = append(s.messages, encoding.Materialize())
	encoding.Free()
	return err
}

type replayingStream struct {
	grpc.ClientStream
	messages [][]byte
}

func (s *replayingStream) RecvMsg(message any) error {
	if len(s.messages) == 0 {
		return io.EOF
	}
	data := s.messages[0]
	s.messages = s.messages[1:]
	encoding := mem.BufferSlice{mem.Copy(data[:len(data)/2], buffers), mem.Copy(data[len(data)/2:], buffers)}
	defer encoding.Free()
	return sharedCodec.Unmarshal(encoding, message)
}

func TestResponsesOfAnySizeArriveWholeInBoundedChunks(t *testing.T) {
	const fieldPrefixSize = 4
	for _, size := range []int{0, 1, maxChunkSize - fieldPrefixSize, maxChunkSize - fieldPrefixSize + 1, 3*maxChunkSize - fieldPrefixSize, 1_000_000} {
		expected := make([]byte, size)
		rand.Read(expected)
		sent := &recordingStream{messages: [][]byte{{continuedMarker}}}
		require.NoError(t, chunkedStream{sent}.SendMsg(wrapperspb.Bytes(expected)))
		for _, message := range sent.messages {
			require.LessOrEqual(t, len(message), 1+maxChunkSize)
		}

		actual, progressCount := new(wrapperspb.BytesValue), 0
		require.NoError(t, ReceiveChunks(&replayingStream{messages: sent.messages}, actual, func() { progressCount++ }))
		require.True(t, bytes.Equal(expected, actual.Value), "size %d", size)
		require.Equal(t, len(sent.messages)-1, progressCount)

		truncated := &replayingStream{messages: sent.messages[:len(sent.messages)-1]}
		require.ErrorIs(t, ReceiveChunks(truncated, actual, func() {}), io.EOF)
	}
}
