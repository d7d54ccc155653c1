package bypass

import (
	"context"
	"strconv"
	"strings"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/transport/rpc"
)

const (
	// receiverMetadataKey holds the ID of a receiver that takes the stream's messages as bypass frames.
	receiverMetadataKey = "tidemark-bypass"
	peerMethodPrefix    = "/tidemark.peer."
)

var frameBuffers = sync.Pool{New: func() any { return new([headerSize + maxPayloadSize]byte) }}

// sender sends the messages of one stream.
type sender struct {
	ctx        context.Context
	conn       *conn
	receiverID uint32
}

// newSender returns nil unless the stream with ctx can carry bypass frames, and values names their receiver.
func newSender(ctx context.Context, values []string) *sender {
	receiverID, err := strconv.ParseUint(strings.Join(values, ","), 10, 32)
	c := getConn(ctx)
	if err != nil || c == nil {
		return nil
	}
	return &sender{ctx: ctx, conn: c, receiverID: uint32(receiverID)}
}

// sendMessage blocks until the connection has taken message, or is closed. The end of the stream does not interrupt it.
func (s *sender) sendMessage(message any) error {
	if err := s.ctx.Err(); err != nil {
		return status.FromContextError(err).Err()
	}
	encoding, err := rpc.EncodeMessage(message)
	if err != nil {
		return err
	}
	defer encoding.Free()
	buffer, reader := frameBuffers.Get().(*[headerSize + maxPayloadSize]byte), encoding.Reader()
	defer frameBuffers.Put(buffer)
	defer reader.Close()
	for flags := byte(flagContinued); flags == flagContinued; {
		size, _ := reader.Read(buffer[headerSize:]) // It fills the buffer, and fails only for an empty message.
		if reader.Remaining() == 0 {
			flags = 0
		}
		*(*frameHeader)(buffer[:]) = newFrameHeader(size, flags, s.receiverID)
		if err := s.conn.writeFrame(buffer[:headerSize+size]); err != nil {
			return status.Error(codes.Unavailable, err.Error())
		}
	}
	return nil
}

// SendResponses is the stream interceptor that serves ReceiveResponses. It must precede any interceptor that checks responses.
func SendResponses(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if strings.HasPrefix(info.FullMethod, peerMethodPrefix) {
		if s := newSender(stream.Context(), metadata.ValueFromIncomingContext(stream.Context(), receiverMetadataKey)); s != nil {
			stream = serverStream{stream, s}
		}
	}
	return handler(server, stream)
}

// SendsResponses reports whether SendResponses sends those of the stream with ctx, which is between nodes, as bypass frames.
func SendsResponses(ctx context.Context) bool {
	return newSender(ctx, metadata.ValueFromIncomingContext(ctx, receiverMetadataKey)) != nil
}

type serverStream struct {
	grpc.ServerStream
	sender *sender
}

func (s serverStream) SendMsg(message any) error { return s.sender.sendMessage(message) }

// WaitForRequestSender waits for the header of stream, and returns the function that sends its requests.
// That is stream.SendMsg unless the server has called ReceiveRequests.
func WaitForRequestSender(stream grpc.ClientStream) (send func(message any) error) {
	header, _ := stream.Header() // It is empty after an error.
	if s := newSender(stream.Context(), header.Get(receiverMetadataKey)); s != nil {
		return s.sendMessage
	}
	return stream.SendMsg
}
