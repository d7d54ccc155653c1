package rpc

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"
)

const callHeartbeatInterval = time.Second

// AddHeartbeats returns description with each unary method as a stream, which is the same on the wire. A caller
// that requests chunks gets heartbeats until the response. Stream interceptors see these calls in place of unary ones.
func AddHeartbeats(description grpc.ServiceDesc) *grpc.ServiceDesc {
	var streams []grpc.StreamDesc
	for _, method := range description.Methods {
		streams = append(streams, grpc.StreamDesc{StreamName: method.MethodName, ServerStreams: true, Handler: func(server any, stream grpc.ServerStream) error {
			stopHeartbeats := startHeartbeats(stream)
			response, err := method.Handler(server, stream.Context(), stream.RecvMsg, nil)
			stopHeartbeats()
			if err != nil {
				return err
			}
			return stream.SendMsg(response)
		}})
	}
	description.Methods, description.Streams = nil, append(streams, description.Streams...)
	return &description
}

func startHeartbeats(stream grpc.ServerStream) (stop func()) {
	if !areChunksRequested(stream.Context()) {
		return func() {}
	}
	var mutex sync.Mutex
	var timer *time.Timer // It is nil after stop.
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(callHeartbeatInterval, func() {
		mutex.Lock()
		defer mutex.Unlock()
		if timer != nil && stream.SendMsg(EncodedMessage{continuedPrefix}) == nil {
			timer.Reset(callHeartbeatInterval)
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		timer.Stop()
		timer = nil
	}
}

var errSilentCall = errors.New("the call is silent")

// WithSilenceTimeout repeats a unary call that gets neither a heartbeat nor a chunk for timeout, since an HTTP/2 load balancer
// can route one call to a paused node. Each repeat doubles the timeout, so that a call passes any slow link. Calls must be idempotent.
func WithSilenceTimeout(timeout time.Duration) grpc.DialOption {
	return grpc.WithUnaryInterceptor(func(ctx context.Context, method string, request, response any, channel *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
		for timeout := timeout; ; timeout *= 2 {
			err := invokeUntilSilent(ctx, channel, method, request, response, timeout)
			if !errors.Is(err, errSilentCall) {
				return err
			}
		}
	})
}

var responseStream = grpc.StreamDesc{ServerStreams: true}

func invokeUntilSilent(ctx context.Context, channel *grpc.ClientConn, method string, request, response any, timeout time.Duration) error {
	ctx, cancel := context.WithCancelCause(RequestChunks(ctx))
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(errSilentCall) })
	defer timer.Stop()
	stream, err := channel.NewStream(ctx, &responseStream, method)
	if err == nil {
		err = stream.SendMsg(request)
	}
	if err == nil {
		err = ReceiveChunks(stream, response, func() { timer.Reset(timeout) })
	}
	switch {
	case err == nil:
		_ = stream.RecvMsg(new(emptypb.Empty)) // This reads the status, so that cancel sends no reset.
		return nil
	case errors.Is(context.Cause(ctx), errSilentCall):
		return errSilentCall
	case errors.Is(err, io.EOF):
		return status.Error(codes.Internal, "the call ended without a response")
	}
	return err
}
