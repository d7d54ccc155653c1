package bypass

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/dosmark/tidemark/internal/transport/rpc"
)

const testMethod = peerMethodPrefix + "v1.Test/Stream"

type wrappingListener struct{ net.Listener }

func (l wrappingListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	return NewServerConn(accepted), err
}

// connectToServer returns a client of a server that runs handle for every method. Without hasBypass, that is an earlier release's.
func connectToServer(t *testing.T, hasBypass bool, handle func(grpc.ServerStream) error, options ...grpc.ServerOption) *grpc.ClientConn {
	pipe := bufconn.Listen(16 << 10)
	listener := net.Listener(pipe)
	if hasBypass {
		listener, options = wrappingListener{pipe}, append([]grpc.ServerOption{grpc.ChainStreamInterceptor(SendResponses)}, options...)
	}
	server := rpc.NewServer(append(options, grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error { return handle(stream) }))...)
	go func() { _ = server.Serve(listener) }() // A failure shows as a failed stream.
	connection, err := rpc.NewClient("server", func(ctx context.Context, _, _ string) (net.Conn, error) {
		dialed, err := pipe.DialContext(ctx)
		return NewClientConn(dialed), err
	}, rpc.MaxRequestSize, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() {
		connection.Close()
		server.Stop()
	})
	return connection
}

func encodeBytes(data []byte) rpc.EncodedMessage { return rpc.EncodedMessage{mem.SliceBuffer(data)} }

func buildMessages() (messages [][]byte) {
	for index, size := range []int{1, 0, maxPayloadSize, maxPayloadSize + 1, 1 << 20, 100} {
		messages = append(messages, bytes.Repeat([]byte{byte(index)}, size))
	}
	return messages
}

func collectMessages(messages *[][]byte) Handler {
	return func(encoding []byte) error {
		*messages = append(*messages, append([]byte{}, encoding...))
		return nil
	}
}

// respondWith returns a handler that waits for the request, as a generated one does.
func respondWith(messages [][]byte, result error) func(grpc.ServerStream) error {
	return func(stream grpc.ServerStream) error {
		err := stream.RecvMsg(newReceiver(0, nil))
		for index := 0; index < len(messages) && err == nil; index++ {
			err = stream.SendMsg(encodeBytes(messages[index]))
		}
		if err != nil {
			return err
		}
		return result
	}
}

func TestResponsesPrecedeTheStatusFromEitherRelease(t *testing.T) {
	for _, hasBypass := range []bool{false, true} {
		var received [][]byte
		connection := connectToServer(t, hasBypass, respondWith(buildMessages(), status.Error(codes.OutOfRange, "trimmed")))
		err := ReceiveResponses(t.Context(), connection, testMethod, encodeBytes(nil), 1<<20, collectMessages(&received))
		require.Equal(t, codes.OutOfRange, status.Code(err))
		require.Equal(t, buildMessages(), received)
	}
}

func TestClientThatHasNotAskedGetsNoBypassFrame(t *testing.T) {
	stream, err := connectToServer(t, true, respondWith(buildMessages(), nil)).NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, testMethod)
	require.NoError(t, err)
	require.NoError(t, stream.SendMsg(encodeBytes(nil)))
	var received [][]byte
	for r := newReceiver(0, collectMessages(&received)); err == nil; {
		err = stream.RecvMsg(r)
	}
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, buildMessages(), received)
}

func TestRequestsArriveAtEitherRelease(t *testing.T) {
	for _, hasBypass := range []bool{false, true} {
		var received [][]byte
		connection := connectToServer(t, hasBypass, func(stream grpc.ServerStream) error {
			return ReceiveRequests(context.Background(), stream, nil, func(encoding []byte) error {
				if received = append(received, append([]byte{}, encoding...)); len(received) == len(buildMessages()) {
					return status.Error(codes.Aborted, "enough")
				}
				return nil
			})
		})
		stream, err := connection.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, testMethod)
		require.NoError(t, err)
		send := WaitForRequestSender(stream)
		for _, message := range buildMessages() {
			require.NoError(t, send(encodeBytes(message)))
		}
		require.Equal(t, codes.Aborted, status.Code(stream.RecvMsg(newReceiver(0, nil))))
		require.Equal(t, buildMessages(), received)
		require.Error(t, send(encodeBytes(nil)))
	}
}

type deniedStream struct{ grpc.ServerStream }

func (deniedStream) SendMsg(any) error { return status.Error(codes.PermissionDenied, "revoked") }

func TestLaterInterceptorChecksEachResponse(t *testing.T) {
	deny := grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		return handler(server, deniedStream{stream})
	})
	var received [][]byte
	err := ReceiveResponses(t.Context(), connectToServer(t, true, respondWith(buildMessages(), nil), deny), testMethod, encodeBytes(nil), 1<<20, collectMessages(&received))
	require.Equal(t, codes.PermissionDenied, status.Code(err))
	require.Empty(t, received)
}

// The responses to a client are metered by their DATA frames.
func TestMethodForClientsIgnoresTheRequestForBypassFrames(t *testing.T) {
	connection := connectToServer(t, true, func(stream grpc.ServerStream) error {
		assert.IsNotType(t, serverStream{}, stream)
		return nil
	})
	require.ErrorIs(t, ReceiveResponses(t.Context(), connection, "/tidemark.v1.Test/Stream", encodeBytes(nil), 1, collectMessages(new([][]byte))), io.EOF)
}

func TestOversizedMessageEndsItsStreamAndTheConnectionServesTheNext(t *testing.T) {
	connection := connectToServer(t, true, respondWith(buildMessages(), nil))
	var received [][]byte
	err := ReceiveResponses(t.Context(), connection, testMethod, encodeBytes(nil), 2*maxPayloadSize, collectMessages(&received))
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	require.Equal(t, buildMessages()[:4], received)

	received = nil
	require.ErrorIs(t, ReceiveResponses(t.Context(), connection, testMethod, encodeBytes(nil), 1<<20, collectMessages(&received)), io.EOF)
	require.Equal(t, buildMessages(), received)
}

func TestFramesOfBothKindsShareAConnection(t *testing.T) {
	connection := connectToServer(t, true, respondWith(buildMessages(), nil))
	var group sync.WaitGroup
	for _, method := range []string{testMethod, testMethod, "/plain.Test/Stream", "/plain.Test/Stream"} {
		group.Go(func() {
			for range 5 {
				var received [][]byte
				assert.ErrorIs(t, ReceiveResponses(t.Context(), connection, method, encodeBytes(nil), 1<<20, collectMessages(&received)), io.EOF)
				assert.Equal(t, buildMessages(), received)
			}
		})
	}
	group.Wait()
}

// bufferConn reads from reader, and writes to written.
type bufferConn struct {
	net.Conn
	reader  io.Reader
	written bytes.Buffer
}

func (c *bufferConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }
func (c *bufferConn) Write(data []byte) (int, error)  { return c.written.Write(data) }

func encodeFrame(kind http2.FrameType, flags byte, receiverID uint32, payload string) []byte {
	header := newFrameHeader(len(payload), flags, receiverID)
	header[3] = byte(kind)
	return append(header[:], payload...)
}

func TestBypassFrameWaitsForTheEndOfAFrameOfGRPC(t *testing.T) {
	plain, own := encodeFrame(http2.FrameData, 0, 1, "data"), encodeFrame(frameType, 0, 1, "own")
	for split := 1; split < len(plain); split++ {
		synctest.Test(t, func(t *testing.T) {
			target := new(bufferConn)
			c := NewServerConn(target).(*conn)
			_, _ = c.Write(plain[:split]) // A bufferConn cannot fail.
			go func() { assert.NoError(t, c.writeFrame(own)) }()
			synctest.Wait()
			_, _ = c.Write(plain[split:])
			synctest.Wait()
			require.Equal(t, append(bytes.Clone(plain), own...), target.written.Bytes())
		})
	}
}

// Without that, gRPC would ping a peer that sends only bypass frames, and close the connection if the answer waits behind them.
func TestGRPCSeesActivityOnceASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		go func() {
			for range 10 {
				_, _ = writer.Write(encodeFrame(frameType, 0, 1, "message")) // The result shows a failure.
				time.Sleep(activityInterval / 2)
			}
			writer.Close()
		}()
		passed, err := io.ReadAll(NewClientConn(&bufferConn{reader: reader}))
		require.NoError(t, err)
		require.Equal(t, bytes.Repeat(encodeFrame(frameType, 0, 0, ""), 5), passed)
	})
}

// splitFrames is a second, naive parser. It returns what gRPC must read, and the messages for receiver 1.
func splitFrames(input []byte, maxMessageSize int) (passed []byte, messages [][]byte) {
	message, hasEnded := []byte{}, false
	for len(input) >= headerSize {
		header, _ := http2.ReadFrameHeader(bytes.NewReader(input)) // The input is long enough.
		end := headerSize + int(header.Length)
		switch {
		case header.Type != frameType:
			passed = append(passed, input[:min(end, len(input))]...)
		case header.Length > maxPayloadSize || end > len(input):
			return passed, messages
		case bytes.Equal(input[5:headerSize], []byte{0, 0, 0, 1}):
			message = append(message, input[headerSize:end]...)
			hasEnded = hasEnded || len(message) > maxMessageSize
			if !hasEnded && !header.Flags.Has(flagContinued) {
				messages, message = append(messages, message), []byte{}
			}
		}
		input = input[min(end, len(input)):]
	}
	return passed, messages
}

func FuzzReadSeparatesTheFrames(f *testing.F) {
	first, last := encodeFrame(frameType, flagContinued, 1, "first"), encodeFrame(frameType, 0, 1, "last")
	f.Add(bytes.Join([][]byte{first, encodeFrame(http2.FramePing, 0, 0, "12345678"), last, encodeFrame(frameType, 0, 2, "other"), last}, nil))
	f.Add(append(bytes.Repeat(first, 7), last...))
	f.Add([]byte{0xff, 0xff, 0xff, frameType, 0, 0, 0, 0, 1})
	f.Fuzz(func(t *testing.T, input []byte) {
		const maxMessageSize = 32
		var messages [][]byte
		c := NewClientConn(&bufferConn{reader: iotest.HalfReader(bytes.NewReader(input))}).(*conn)
		c.activityTime = time.Now().Add(time.Hour)
		r := newReceiver(maxMessageSize, collectMessages(&messages))
		c.receivers.Store(uint32(1), r)
		var passed bytes.Buffer
		_, _ = passed.ReadFrom(iotest.OneByteReader(c)) // Any input ends with some error.
		expectedPassed, expectedMessages := splitFrames(input, maxMessageSize)
		require.Equal(t, string(expectedPassed), passed.String())
		require.Equal(t, expectedMessages, messages)
		require.LessOrEqual(t, len(r.message), maxMessageSize+maxPayloadSize)
	})
}
