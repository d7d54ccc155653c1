package bypass

import (
	"context"
	"io"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/transport/rpc"
)

// maxRetainedSize keeps the rare large message from pinning its memory.
const maxRetainedSize = 512 << 10

// Handler takes the encoding of each message of a stream, in order, and must not retain it. An error ends the stream.
// The connection is not read while it runs, which is the stream's backpressure.
type Handler func(encoding []byte) error

var lastReceiverID atomic.Uint32

// receiver passes the messages of one stream to its handler, whether they arrive in bypass frames or through gRPC.
type receiver struct {
	id             uint32
	maxMessageSize int
	// message holds the bypass frames of an incomplete message. It belongs to the connection's reading goroutine.
	message []byte
	// errors takes the first reason for the end of the stream.
	errors chan error

	mutex sync.Mutex
	// handle is nil once the stream has ended.
	handle Handler
}

func newReceiver(maxMessageSize int, handle Handler) *receiver {
	return &receiver{id: lastReceiverID.Add(1), maxMessageSize: maxMessageSize, handle: handle, errors: make(chan error, 1)}
}

func (r *receiver) encodeID() string { return strconv.FormatUint(uint64(r.id), 10) }

// readPayload returns only an error of the connection.
func (r *receiver) readPayload(reader io.Reader, size int, isContinued bool) error {
	start := len(r.message)
	r.message = slices.Grow(r.message, size)[:start+size]
	if _, err := io.ReadFull(reader, r.message[start:]); err != nil {
		return err
	}
	switch {
	case len(r.message) > r.maxMessageSize:
		r.endStream(status.Errorf(codes.ResourceExhausted, "a message exceeds the limit of %d bytes", r.maxMessageSize))
	case isContinued:
		return nil
	default:
		r.handleMessage(r.message)
	}
	r.message = r.message[:0]
	if cap(r.message) > maxRetainedSize {
		r.message = nil
	}
	return nil
}

func (r *receiver) handleMessage(encoding []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.handle == nil {
		return
	}
	if err := r.handle(encoding); err != nil {
		r.handle = nil
		r.errors <- err
	}
}

// endStream waits for a running handler, and calls it no more.
func (r *receiver) endStream(cause error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.handle != nil {
		r.handle = nil
		r.errors <- cause
	}
}

// UnmarshalOwned implements rpc.OwningUnmarshaler, for a sender without bypass frames.
func (r *receiver) UnmarshalOwned(encoding []byte) error {
	r.handleMessage(encoding)
	return nil
}

// runStream calls start once bypass frames have a receiver, and returns why stream has ended.
func (r *receiver) runStream(c *conn, stream interface{ RecvMsg(any) error }, start func()) error {
	if c != nil {
		c.receivers.Store(r.id, r)
		defer c.receivers.Delete(r.id)
	}
	start()
	go func() {
		var err error
		for err == nil {
			err = stream.RecvMsg(r)
		}
		r.endStream(err)
	}()
	return <-r.errors
}

// ReceiveResponses calls the server-streaming method with request, and returns the error of the stream or of handle.
// connection must use NewClientConn. handle must return soon after ctx has ended.
func ReceiveResponses(ctx context.Context, connection *grpc.ClientConn, method string, request any, maxResponseSize int, handle Handler) error {
	r := newReceiver(maxResponseSize, handle)
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(ctx, receiverMetadataKey, r.encodeID()))
	defer cancel()
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, method)
	if err != nil {
		return err
	}
	return r.runStream(getConn(stream.Context()), stream, func() { _ = stream.SendMsg(request) }) // RecvMsg returns the cause of a failure.
}

// ReceiveRequests sends the header of stream, and returns the error of the stream or of handle, or the cause of ctx.
// The caller must then end the stream.
func ReceiveRequests(ctx context.Context, stream grpc.ServerStream, header metadata.MD, handle Handler) error {
	r, c := newReceiver(rpc.MaxRequestSize, handle), getConn(stream.Context())
	defer context.AfterFunc(ctx, func() { r.endStream(context.Cause(ctx)) })()
	if c != nil {
		header = metadata.Join(header, metadata.Pairs(receiverMetadataKey, r.encodeID()))
	}
	return r.runStream(c, stream, func() { _ = stream.SendHeader(header) }) // RecvMsg returns the cause of a failure.
}
