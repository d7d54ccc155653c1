package server

import (
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

// sendOverheadFactor is the memory that a blocked send holds beside its encoding, relative
// to that: the message itself, and the unused part of a buffer whose capacity is a power of two.
const sendOverheadFactor = 2

// errConnectionClosed ends the streams of an evicted connection. gRPC cancels them only when its
// reading goroutine finds the socket closed, and thousands of handlers can run before that goroutine.
var errConnectionClosed = status.Error(codes.Unavailable, "the connection is closed")

// limitedStream counts a stream's messages as transit memory. A handler may read one
// request ahead (see StartReceiving), so a request counts until the next RecvMsg,
// and again while a send blocks the handler that holds it.
type limitedStream struct {
	grpc.ServerStream
	call          *meteredCall
	readAheadSize int
	handledSize   atomic.Int64
}

func (s *limitedStream) RecvMsg(message any) (err error) {
	s.call.addBytes(&s.call.receivedSize, -s.readAheadSize)
	s.handledSize.Store(int64(s.readAheadSize))
	s.readAheadSize, err = receiveWithinLimits(s.ServerStream.RecvMsg, message)
	if err == nil && s.call.connection.account.IsClosed() {
		return errConnectionClosed
	}
	return err
}

func (s *limitedStream) SendMsg(message any) error {
	heldSize := int(s.handledSize.Load())
	if generated, isGenerated := message.(interface{ SizeVT() int }); isGenerated {
		heldSize += sendOverheadFactor * generated.SizeVT()
	}
	// This precedes the encoding, whose allocation can wait for the garbage collector.
	s.call.addBytes(&s.call.sendingSize, heldSize)
	defer s.call.addBytes(&s.call.sendingSize, -heldSize)
	if s.call.connection.account.IsClosed() {
		return errConnectionClosed
	}
	buffers, privateSize, err := encodeForCall(s.call, message)
	if err != nil {
		return err
	}
	s.call.addBytes(&s.call.unsentSize, messagePrefixSize+privateSize)
	return s.ServerStream.SendMsg(encodedResponse(buffers))
}

// receiveWithinLimits returns the size that the message had on the wire.
func receiveWithinLimits(receive func(any) error, message any) (size int, err error) {
	request := limitedRequest{message: message.(proto.Message)}
	if err := receive(&request); err != nil {
		return 0, err
	}
	return messagePrefixSize + request.size, request.limitError
}

// limitedRequest takes the place of a message in the codec, and checks its encoding first.
type limitedRequest struct {
	message proto.Message
	size    int
	// limitError bypasses gRPC, which would report an error of the codec as Internal.
	limitError error
}

// UnmarshalVT implements rpc.Unmarshaler.
func (r *limitedRequest) UnmarshalVT(data []byte) error {
	r.size = len(data)
	if err := wire.CheckFields(data, r.message); err != nil {
		r.limitError = status.Error(codes.ResourceExhausted, err.Error())
		return nil
	}
	if generated, ok := r.message.(rpc.Unmarshaler); ok {
		return generated.UnmarshalVT(data)
	}
	return proto.Unmarshal(data, r.message)
}

// encodedResponse takes the place of a message in the codec.
type encodedResponse mem.BufferSlice

// MarshalBuffers implements rpc.BufferMarshaler.
func (r encodedResponse) MarshalBuffers() mem.BufferSlice { return mem.BufferSlice(r) }

// encodeForCall also returns the memory that the encoding holds apart from its segments.
func encodeForCall(call *meteredCall, message any) (buffers mem.BufferSlice, privateSize int, err error) {
	if response, isEncoded := message.(*Response); isEncoded {
		buffers, privateSize = response.bindToCall(call)
		return buffers, privateSize, nil
	}
	buffers, err = rpc.EncodeMessage(message)
	return buffers, buffers.Len(), err
}

// encodeUnaryResponse counts a small response as transit memory. The handler has reserved memory for a large one.
func encodeUnaryResponse(call *meteredCall, response any) (encodedResponse, error) {
	buffers, privateSize, err := encodeForCall(call, response)
	if buffers.Len() <= service.ExemptReadSize {
		call.addBytes(&call.unsentSize, messagePrefixSize+privateSize)
	} else {
		call.startStallTimer()
	}
	return encodedResponse(buffers), err
}
