package server

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

// GatewayMarshaler is protobuf's standard JSON mapping, with etcd's options.
var GatewayMarshaler = &runtime.JSONPb{
	MarshalOptions:   protojson.MarshalOptions{UseProtoNames: true},
	UnmarshalOptions: protojson.UnmarshalOptions{DiscardUnknown: true},
}

// Gateway is a grpc.ServiceRegistrar whose methods answer HTTP requests as the generated handlers of grpc-gateway
// would. Those need each response as a whole message and again as a whole text, whereas these stream a Response.
type Gateway map[protoreflect.FullName]grpc.StreamHandler

// RegisterService implements grpc.ServiceRegistrar.
func (g Gateway) RegisterService(description *grpc.ServiceDesc, implementation any) {
	service := protoreflect.FullName(description.ServiceName)
	for _, method := range description.Streams {
		g[service.Append(protoreflect.Name(method.StreamName))] = func(_ any, stream grpc.ServerStream) error { return method.Handler(implementation, stream) }
	}
	for _, method := range description.Methods {
		g[service.Append(protoreflect.Name(method.MethodName))] = func(_ any, stream grpc.ServerStream) error {
			response, err := method.Handler(implementation, stream.Context(), stream.RecvMsg, nil)
			if err != nil {
				return err
			}
			return stream.SendMsg(response)
		}
	}
}

// NewHandler returns the handler of a registered method, which must run within ServeCall.
func (g Gateway) NewHandler(mux *runtime.ServeMux, method protoreflect.MethodDescriptor) (runtime.HandlerFunc, error) {
	responseType, err := protoregistry.GlobalTypes.FindMessageByName(method.Output().FullName())
	name := "/" + string(method.Parent().FullName()) + "/" + string(method.Name())
	return func(writer http.ResponseWriter, request *http.Request, _ map[string]string) {
		ctx, err := runtime.AnnotateIncomingContext(request.Context(), mux, request, name)
		if err != nil {
			runtime.HTTPError(request.Context(), mux, GatewayMarshaler, writer, request, err)
			return
		}
		call := getMeteredCall(ctx)
		stream := &jsonStream{
			call: call, name: name, method: method, responseType: responseType,
			writer: writer, source: io.LimitedReader{R: request.Body},
		}
		if method.IsStreamingClient() {
			var closeBody func()
			stream.source.R, closeBody = openStreamBody(writer, request)
			defer closeBody()
		}
		stream.decoder = json.NewDecoder(&stream.source)
		stream.ctx = grpc.NewContextWithServerTransportStream(ctx, jsonTransportStream{stream})
		writer.Header().Set("Content-Type", "application/json")
		err = g[method.FullName()](nil, &limitedStream{ServerStream: stream, call: call, method: name})
		switch {
		case err == nil:
		case method.IsStreamingServer():
			stream.sendError(err)
		case stream.hasSent:
			panic(http.ErrAbortHandler) // The status is 200 already, so only an incomplete body shows the failure.
		default:
			runtime.HTTPError(ctx, mux, GatewayMarshaler, writer, request, err)
		}
	}, err
}

// jsonStream is the grpc.ServerStream of an HTTP request, below a limitedStream.
type jsonStream struct {
	ctx          context.Context
	call         *meteredCall
	name         string
	method       protoreflect.MethodDescriptor
	responseType protoreflect.MessageType

	writer  http.ResponseWriter
	hasSent bool
	// decoder reads from source, which limits each request. An http.MaxBytesReader would
	// limit their sum, and change the response's header from the goroutine that receives.
	source  io.LimitedReader
	decoder *json.Decoder
}

func (s *jsonStream) Context() context.Context            { return s.ctx }
func (s *jsonStream) SendHeader(header metadata.MD) error { return s.SetHeader(header) }
func (s *jsonStream) SetTrailer(metadata.MD)              {}

func (s *jsonStream) SetHeader(header metadata.MD) error {
	for key, values := range header {
		for _, value := range values {
			s.writer.Header().Add(runtime.MetadataHeaderPrefix+key, value)
		}
	}
	return nil
}

// jsonTransportStream serves grpc.SetHeader.
type jsonTransportStream struct{ *jsonStream }

func (s jsonTransportStream) Method() string             { return s.name }
func (jsonTransportStream) SetTrailer(metadata.MD) error { return nil }

// RecvMsg takes an empty body for an empty request, unless the client streams.
func (s *jsonStream) RecvMsg(target any) error {
	text, err := s.readObject()
	if errors.Is(err, io.EOF) {
		if s.method.IsStreamingClient() {
			return io.EOF
		}
		return nil
	}
	request, decodedSize := target.(*limitedRequest), 0
	if err == nil {
		decodedSize, err = wire.MeasureDecodedJSON(text)
	}
	if err == nil && request.admitDecoding(decodedSize) {
		err = GatewayMarshaler.UnmarshalOptions.Unmarshal(text, request.message)
	}
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	return nil
}

func (s *jsonStream) readObject() (text json.RawMessage, err error) {
	offset := s.decoder.InputOffset()
	s.source.N = MaxBodySize + 1
	err = s.decoder.Decode(&text)
	if s.source.N == 0 && err != nil {
		err = &http.MaxBytesError{Limit: MaxBodySize}
	}
	size := int(s.decoder.InputOffset() - offset)
	s.call.addBytes(&s.call.receivedSize, -bodyMemoryFactor*size)
	switch {
	case !s.method.IsStreamingClient():
		_, _ = io.Copy(io.Discard, &s.source) // The server notices a closed connection only after the end of the body.
		s.decoder = nil
	case size > exemptMessageSize: // A decoder never shrinks its buffer.
		buffered, _ := io.ReadAll(s.decoder.Buffered())
		s.source.R = io.MultiReader(bytes.NewReader(buffered), s.source.R)
		s.decoder = json.NewDecoder(&s.source)
	}
	return text, err
}

var jsonBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, JSONPartSize) }}

func (s *jsonStream) SendMsg(response any) error {
	encoding := mem.BufferSlice(response.(rpc.EncodedMessage))
	defer s.call.recordSent(messagePrefixSize + encoding.Len())
	input := encoding.Reader()
	encoding.Free() // input frees each segment once it has read it.
	defer input.Close()
	output := jsonBuffers.Get().(*bufio.Writer)
	defer jsonBuffers.Put(output)
	output.Reset(s.writer)
	defer output.Reset(nil)

	s.hasSent = true
	transcoder := jsonTranscoder{input: input, output: output}
	if s.method.IsStreamingServer() {
		transcoder.writeText(`{"result":`)
	}
	transcoder.writeMessage(s.responseType.New(), input.Remaining())
	if !s.method.IsStreamingServer() {
		return transcoder.flushOutput()
	}
	transcoder.writeText("}\n")
	if err := transcoder.flushOutput(); err != nil {
		return err
	}
	return http.NewResponseController(s.writer).Flush()
}

// sendError writes the last line of a stream. It sets the status code if that is also the first.
func (s *jsonStream) sendError(err error) {
	failure := status.Convert(err)
	if !s.hasSent {
		s.writer.WriteHeader(runtime.HTTPStatusFromCode(failure.Code()))
	}
	// Both calls fail only if the client has gone.
	_ = GatewayMarshaler.NewEncoder(s.writer).Encode(map[string]proto.Message{"error": failure.Proto()})
	_ = http.NewResponseController(s.writer).Flush()
}
