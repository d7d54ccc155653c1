package server

import (
	"context"
	"net"
	"runtime"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/transport/bypass"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

// The calls between nodes that a replica's certificate makes are never refused, but all that they
// hold counts toward admission.Controller.ReplicaTransit, which no client's load can fill (K953).
const (
	// These are low estimates of the goroutines and buffers, because a writer has several of each for every replica that forwards.
	replicaConnectionSize, replicaCallSize = 16 << 10, 8 << 10
	// maxReplicaFieldCount admits a FleetReport for 2,000 nodes that each name the most lagging prefixes.
	maxReplicaFieldCount = 1 << 19
	// maxReplicaResponseCharge lets a small node send the largest batch to all its children, which share its memory.
	maxReplicaResponseCharge = 2 << 20
)

// measuringSlots bounds the rpc.MeasuringUnmarshalers that are being decoded, whose size is only known afterwards. No holder waits for anything else.
var measuringSlots = make(chan struct{}, max(runtime.GOMAXPROCS(0), 4))

// openReplicaAccount counts each host as a caller of its own, because a fleet shares one certificate.
func (l *Limiter) openReplicaAccount(client admission.Client, socket net.Conn) *admission.TransitAccount {
	host, _, _ := net.SplitHostPort(socket.RemoteAddr().String()) // Without a host, the certificate is the caller.
	account := l.controller.ReplicaTransit.OpenAccount(client+admission.Client(" at "+host), func() { socket.Close() })
	account.AddBytes(replicaConnectionSize)
	return account
}

// beginReplicaCall must be called by the tap handle.
func (c *meteredConnection) beginReplicaCall(ctx context.Context, headerSize int) context.Context {
	call := &meteredCall{account: c.replicaAccount}
	call.addBytes(&call.decodedSize, replicaCallSize+headerSize)
	c.addCall(call)
	return context.WithValue(ctx, replicaCallKey{}, call)
}

type replicaCallKey struct{}

// getReplicaCall returns nil unless beginReplicaCall has returned ctx.
func getReplicaCall(ctx context.Context) *meteredCall {
	call, _ := ctx.Value(replicaCallKey{}).(*meteredCall)
	return call
}

// replicaRequest takes the place of a message in the codec.
type replicaRequest struct {
	call    *meteredCall
	message proto.Message
	// limitError bypasses gRPC, which would report an error of the codec as Internal.
	limitError error
}

// receiveReplicaRequest charges the call for message until the next one, unless the charge is detached.
func (c *meteredCall) receiveReplicaRequest(receive func(any) error, message any) error {
	c.addBytes(&c.decodedSize, -c.detachRequest())
	request := replicaRequest{call: c, message: message.(proto.Message)}
	if err := receive(&request); err != nil {
		return err
	}
	return request.limitError
}

// UnmarshalOwned implements rpc.OwningUnmarshaler.
func (r *replicaRequest) UnmarshalOwned(data []byte) error {
	defer r.call.addBytes(&r.call.receivedSize, -messagePrefixSize-len(data))
	if measuring, isMeasuring := r.message.(rpc.MeasuringUnmarshaler); isMeasuring {
		measuringSlots <- struct{}{}
		defer func() { <-measuringSlots }()
		if !r.holdMemory(0) {
			return nil
		}
		size, err := measuring.UnmarshalMeasured(data)
		r.holdMemory(size)
		return err
	}
	size, err := wire.MeasureDecodedWithin(data, r.message, maxReplicaFieldCount)
	if err != nil {
		r.limitError = status.Error(codes.ResourceExhausted, err.Error())
	}
	if err != nil || !r.holdMemory(size) {
		return nil
	}
	return rpc.DecodeOwned(data, r.message)
}

// holdMemory sets limitError if it returns false.
func (r *replicaRequest) holdMemory(size int) bool {
	r.call.lastRequestSize = size
	r.call.addBytes(&r.call.decodedSize, size)
	if r.call.account.IsClosed() {
		r.limitError = errConnectionClosed
	}
	return r.limitError == nil
}

// queueReplicaResponse encodes message, and counts it until gRPC has sent it.
func (c *meteredCall) queueReplicaResponse(message any) (rpc.EncodedMessage, error) {
	buffers, err := rpc.EncodeMessage(message)
	if err != nil {
		return nil, err
	}
	c.queueResponse(messagePrefixSize+buffers.Len(), min(buffers.Len(), maxReplicaResponseCharge))
	return rpc.EncodedMessage(buffers), nil
}

// serveReplicaMethod takes the place of handler for a unary call.
func (c *meteredCall) serveReplicaMethod(ctx context.Context, handler grpc.MethodHandler, server any, receive func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
	response, err := handler(server, ctx, func(message any) error { return c.receiveReplicaRequest(receive, message) }, interceptor)
	if err != nil {
		return nil, err
	}
	return c.queueReplicaResponse(response)
}

type replicaStream struct {
	grpc.ServerStream
	ctx  context.Context
	call *meteredCall
	// isBypassed is true if a send returns only once the connection has taken the message.
	isBypassed bool
}

func newReplicaStream(stream grpc.ServerStream, call *meteredCall) *replicaStream {
	ctx := rpc.WithRequestDetacher(stream.Context(), func() (release func()) {
		size := call.detachRequest()
		return func() { call.addBytes(&call.decodedSize, -size) }
	})
	return &replicaStream{ServerStream: stream, ctx: ctx, call: call, isBypassed: bypass.SendsResponses(ctx)}
}

func (s *replicaStream) Context() context.Context { return s.ctx }

func (s *replicaStream) RecvMsg(message any) error {
	return s.call.receiveReplicaRequest(s.ServerStream.RecvMsg, message)
}

func (s *replicaStream) SendMsg(message any) error {
	if s.call.account.IsClosed() {
		return errConnectionClosed
	}
	encoded, err := s.call.queueReplicaResponse(message)
	if err != nil {
		return err
	}
	if s.isBypassed {
		defer s.call.recordSent(messagePrefixSize + encoded.MarshalBuffers().Len())
	}
	return s.ServerStream.SendMsg(encoded)
}
