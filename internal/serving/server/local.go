package server

import (
	"context"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/internal/serving/admission"
)

// decodedMemoryFactor is the memory of a response as an encoding, a message and JSON, relative to the first.
const decodedMemoryFactor = 5

// LocalConnection is a grpc.ServiceRegistrar and a grpc.ClientConnInterface that calls
// handlers in process, with the caller's context, and so with its identity and admission.
type LocalConnection map[string]func(grpc.ServerStream) error

// RegisterService implements grpc.ServiceRegistrar.
func (c LocalConnection) RegisterService(description *grpc.ServiceDesc, implementation any) {
	prefix := "/" + description.ServiceName + "/"
	for _, method := range description.Streams {
		c[prefix+method.StreamName] = func(stream grpc.ServerStream) error { return method.Handler(implementation, stream) }
	}
	for _, method := range description.Methods {
		c[prefix+method.MethodName] = func(stream grpc.ServerStream) error {
			response, err := method.Handler(implementation, stream.Context(), stream.RecvMsg, nil)
			if err != nil {
				return err
			}
			return stream.SendMsg(response)
		}
	}
}

// Invoke implements grpc.ClientConnInterface.
func (c LocalConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	call := newLocalCall(ctx, method)
	call.requests <- request.(proto.Message)
	err := c[method](localServerStream{call})
	for _, option := range options {
		if header, isHeader := option.(grpc.HeaderCallOption); isHeader {
			*header.HeaderAddr = call.header
		}
	}
	if err != nil {
		return err
	}
	return proto.Unmarshal(<-call.responses, response.(proto.Message))
}

// NewStream implements grpc.ClientConnInterface.
func (c LocalConnection) NewStream(ctx context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	call := newLocalCall(ctx, method)
	call.coveredSize = SegmentSize
	admission.GetCall(ctx).Go(func() {
		if call.err = c[method](localServerStream{call}); call.err == nil {
			call.err = io.EOF
		}
		close(call.responses)
	})
	return localClientStream{call}, nil
}

// localCall implements grpc.ServerTransportStream. It drops the metadata of a streaming response.
type localCall struct {
	ctx    context.Context
	method string
	header metadata.MD
	// coveredSize is the size up to which a response needs no further reservation.
	coveredSize int
	requests    chan proto.Message
	// responses is closed after err is set.
	responses chan []byte
	err       error
}

func newLocalCall(ctx context.Context, method string) *localCall {
	call := &localCall{method: method, coveredSize: exemptMessageSize, requests: make(chan proto.Message, 1), responses: make(chan []byte, 1)}
	outgoing, _ := metadata.FromOutgoingContext(ctx)
	call.ctx = grpc.NewContextWithServerTransportStream(metadata.NewIncomingContext(ctx, outgoing), call)
	return call
}

func (c *localCall) Context() context.Context            { return c.ctx }
func (c *localCall) Method() string                      { return c.method }
func (c *localCall) SetTrailer(metadata.MD) error        { return nil }
func (c *localCall) SendHeader(header metadata.MD) error { return c.SetHeader(header) }

func (c *localCall) SetHeader(header metadata.MD) error {
	c.header = metadata.Join(c.header, header)
	return nil
}

func sendUnlessDone[T any](ctx context.Context, channel chan<- T, value T) error {
	select {
	case channel <- value:
		return nil
	case <-ctx.Done():
		return ConvertReadError(ctx.Err())
	}
}

type localServerStream struct{ *localCall }

func (localServerStream) SetTrailer(metadata.MD) {}

func (s localServerStream) RecvMsg(message any) error {
	select {
	case request, isOpen := <-s.requests:
		if !isOpen {
			return io.EOF
		}
		proto.Merge(message.(proto.Message), request)
		return nil
	case <-s.ctx.Done():
		return ConvertReadError(s.ctx.Err())
	}
}

func (s localServerStream) SendMsg(message any) error {
	data, err := s.encodeResponse(message)
	if err != nil {
		return convertRefusal(s.method, err)
	}
	return sendUnlessDone(s.ctx, s.responses, data)
}

func (s localServerStream) encodeResponse(message any) ([]byte, error) {
	response, isEncoded := message.(*Response)
	if !isEncoded {
		return proto.Marshal(message.(proto.Message))
	}
	// A reservation lasts as long as the call, so a stream makes one only for a response beyond the usual size.
	if size := response.GetSize(); size > s.coveredSize {
		const canWait = true
		if err := admission.GetCall(s.ctx).ReserveRequestMemory(s.ctx, decodedMemoryFactor*int64(size-s.coveredSize), canWait); err != nil {
			return nil, err
		}
		s.coveredSize = size
	}
	return response.readAll()
}

type localClientStream struct{ *localCall }

func (localClientStream) Header() (metadata.MD, error) { return nil, nil }
func (localClientStream) Trailer() metadata.MD         { return nil }

func (s localClientStream) CloseSend() error {
	close(s.requests)
	return nil
}

func (s localClientStream) SendMsg(message any) error {
	return sendUnlessDone(s.ctx, s.requests, message.(proto.Message))
}

func (s localClientStream) RecvMsg(message any) error {
	if data, isOpen := <-s.responses; isOpen {
		return proto.Unmarshal(data, message.(proto.Message))
	}
	return s.err
}

// readAll returns the whole encoding, for a caller that cannot stream it.
func (r *Response) readAll() (data []byte, err error) {
	r.appendBuffers()
	data = make([]byte, 0, r.size)
	for _, buffer := range r.buffers {
		switch s, isSegment := buffer.(*segment); {
		case !isSegment:
			data = append(data, buffer.ReadOnlyData()...)
		case s.encode != nil:
			data, err = s.encode(data)
		default:
			if s.reload != nil {
				s.shared, err = s.reload()
			}
			if err == nil {
				data = append(data, s.shared.Data...)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return data, nil
}
