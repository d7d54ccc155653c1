package rpc

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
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
	return grpc.WithUnaryInterceptor(func(ctx context.Context, method string, request, response any, channel *grpc.ClientConn, _ grpc.UnaryInvoker, options ...grpc.CallOption) error {
		call := unaryCall{channel, method, request}
		if slices.Contains(options, grpc.CallOption(KeepSilentCall{})) {
			return call.invokeHedged(ctx, response.(proto.Message), timeout)
		}
		for timeout := timeout; ; timeout *= 2 {
			attempt, cancel := context.WithCancelCause(ctx)
			err := call.invoke(attempt, response, timeout, func() { cancel(errSilentCall) })
			cancel(nil)
			if err == nil || !errors.Is(context.Cause(attempt), errSilentCall) {
				return err
			}
		}
	})
}

// KeepSilentCall lets a silent attempt run beside its repeats, and takes the first result. It is for a call
// that waits long and would lose its progress: a node of the previous release sends no heartbeat meanwhile.
type KeepSilentCall struct{ grpc.EmptyCallOption }

type unaryCall struct {
	channel *grpc.ClientConn
	method  string
	request any
}

func (c unaryCall) invokeHedged(ctx context.Context, response proto.Message, timeout time.Duration) error {
	attempts, cancel := context.WithCancel(ctx)
	defer cancel()
	var tasks sync.WaitGroup
	var takeFirst sync.Once
	var firstError error
	for ; attempts.Err() == nil; timeout *= 2 {
		silent, reportSilence := context.WithCancel(attempts)
		received, timeout := response.ProtoReflect().Type().New().Interface(), timeout
		tasks.Go(func() {
			err := c.invoke(attempts, received, timeout, reportSilence)
			takeFirst.Do(func() {
				firstError = err
				proto.Merge(response, received)
			})
			cancel()
		})
		<-silent.Done()
	}
	tasks.Wait()
	takeFirst.Do(func() { firstError = status.FromContextError(ctx.Err()).Err() })
	return firstError
}

var responseStream = grpc.StreamDesc{ServerStreams: true}

// invoke calls onSilence after each timeout without a heartbeat or a chunk. The caller must cancel ctx afterwards.
func (c unaryCall) invoke(ctx context.Context, response any, timeout time.Duration, onSilence func()) error {
	timer := time.AfterFunc(timeout, onSilence)
	defer timer.Stop()
	stream, err := c.channel.NewStream(RequestChunks(ctx), &responseStream, c.method)
	if err == nil {
		err = stream.SendMsg(c.request)
	}
	if err == nil {
		err = ReceiveChunks(stream, response, func() { timer.Reset(timeout) })
	}
	switch {
	case err == nil:
		_ = stream.RecvMsg(new(emptypb.Empty)) // This reads the status, so that the cancellation sends no reset.
		return nil
	case errors.Is(err, io.EOF):
		return status.Error(codes.Internal, "the call ended without a response")
	}
	return err
}
