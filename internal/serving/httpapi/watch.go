package httpapi

import (
	"bytes"
	"net"
	"net/http"
	"net/url"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/serving/native"
	"github.com/dosmark/tidemark/internal/serving/service"
)

// watchStream writes the responses of a watch as JSON Lines.
type watchStream struct {
	request *http.Request
	writer  http.ResponseWriter
	hasSent bool
}

// newWatchHandler returns the handler of a watch. The error that ends the watch
// is the last line of the body, and sets the status code if it is also the first.
func newWatchHandler(mux *runtime.ServeMux, server *native.Server) runtime.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request, _ map[string]string) {
		stream := &watchStream{request: request, writer: writer}
		err := stream.runWatch(server)
		if !stream.hasSent {
			runtime.HTTPError(request.Context(), mux, jsonMarshaler{}, writer, request, err)
			return
		}
		// Both calls fail only if the client has gone.
		_ = jsonMarshaler{}.NewEncoder(writer).Encode(status.Convert(err).Proto())
		_ = http.NewResponseController(writer).Flush()
		// The status is 200 already, so only an incomplete body shows the failure to a client such as curl.
		panic(http.ErrAbortHandler)
	}
}

func (s *watchStream) runWatch(server *native.Server) error {
	var request api.WatchRequest
	values, err := url.ParseQuery(s.request.URL.RawQuery)
	if err == nil {
		err = queryParser{}.Parse(&request, values, nil)
	}
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	s.writer.Header().Set("Content-Type", "application/jsonl")
	return server.RunWatch(s.request.Context(), &request, jsonFormat, s.sendResponse)
}

// sendResponse writes what jsonMarshaler would for an api.WatchResponse.
func (s *watchStream) sendResponse(header *api.Header, encoded []service.EncodedEvents) error {
	s.hasSent = true
	line := net.Buffers{[]byte(`{"events":[`)}
	for _, events := range encoded {
		line = append(line, events.Buffer.Data)
	}
	if len(encoded) > 0 {
		line[1] = line[1][len(","):]
	}
	line = append(line, append(appendObject([]byte(`],"header":`), header), "}\n"...))
	if _, err := line.WriteTo(s.writer); err != nil {
		return err
	}
	return http.NewResponseController(s.writer).Flush()
}

var jsonFormat = &service.EventFormat{AppendEvent: func(buffer []byte, event *service.Event) []byte {
	return appendObject(append(buffer, ','), native.ConvertEvent(event))
}}

func appendObject(buffer []byte, message proto.Message) []byte {
	line, err := encodeMessage(message)
	if err != nil {
		panic(err) // Every value of an event and of a header has an encoding.
	}
	return append(buffer, bytes.TrimSpace(line)...)
}
