package server

import (
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

// errConnectionClosed ends the streams of an evicted connection. gRPC cancels them only when its
// reading goroutine finds the socket closed, and thousands of handlers can run before that goroutine.
var errConnectionClosed = status.Error(codes.Unavailable, "the connection is closed")

// limitedStream counts a stream's messages as transit memory. A request counts until the next RecvMsg, unless StartReceiving has detached it.
type limitedStream struct {
	grpc.ServerStream
	call   *meteredCall
	method string
}

func (s *limitedStream) RecvMsg(message any) error {
	s.call.addBytes(&s.call.decodedSize, -s.call.detachRequest())
	return convertRefusal(s.method, s.call.receiveRequest(s.Context(), s.ServerStream.RecvMsg, message))
}

func (s *limitedStream) SendMsg(message any) error {
	heldSize := 0 // A blocked send holds the message beside its encoding.
	if generated, isGenerated := message.(interface{ SizeVT() int }); isGenerated {
		heldSize = generated.SizeVT()
	}
	// This precedes the encoding, whose allocation can wait for the garbage collector.
	s.call.addBytes(&s.call.sendingSize, heldSize)
	defer s.call.addBytes(&s.call.sendingSize, -heldSize)
	if s.call.account.IsClosed() {
		return errConnectionClosed
	}
	buffers, privateSize, err := encodeForCall(s.call, message)
	if err != nil {
		return err
	}
	s.call.queueResponse(messagePrefixSize+buffers.Len(), messagePrefixSize+privateSize)
	if s.call.account.IsClosed() {
		return errConnectionClosed
	}
	return s.ServerStream.SendMsg(rpc.EncodedMessage(buffers))
}

// encodeForCall also returns the memory that the encoding holds apart from its segments.
func encodeForCall(call *meteredCall, message any) (buffers mem.BufferSlice, privateSize int, err error) {
	if response, isEncoded := message.(*Response); isEncoded {
		buffers, privateSize = response.bindToCall(call)
		return buffers, privateSize, nil
	}
	buffers, err = rpc.EncodeMessage(message)
	for _, buffer := range buffers {
		privateSize += cap(buffer.ReadOnlyData()) // A pooled buffer can be twice as large as its content.
	}
	return buffers, privateSize, err
}

// encodeUnaryResponse counts a small response as transit memory. The handler has reserved memory for a large one.
func encodeUnaryResponse(call *meteredCall, response any) (rpc.EncodedMessage, error) {
	buffers, privateSize, err := encodeForCall(call, response)
	if buffers.Len() <= service.ExemptReadSize {
		call.queueResponse(messagePrefixSize+buffers.Len(), messagePrefixSize+privateSize)
	} else {
		call.startStallTimer()
	}
	return rpc.EncodedMessage(buffers), err
}
