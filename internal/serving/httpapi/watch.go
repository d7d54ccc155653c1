package httpapi

import (
	"bytes"
	"io"
	"net/http"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/serving/native"
	"github.com/dosmark/tidemark/internal/serving/server"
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
func newWatchHandler(mux *runtime.ServeMux, backend Backend) runtime.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request, _ map[string]string) {
		stream := &watchStream{request: request, writer: writer}
		err := stream.runWatch(backend)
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

func (s *watchStream) runWatch(backend Backend) error {
	var request api.WatchRequest
	if err := parseQuery(s.request, &request); err != nil {
		return err
	}
	s.writer.Header().Set("Content-Type", "application/jsonl")
	return backend.RunWatch(s.request.Context(), &request, jsonFormats, func(header *api.Header, update service.Update) error {
		return s.sendResponse(header, update.Encoded)
	})
}

// sendResponse writes what jsonMarshaler would for an api.WatchResponse.
func (s *watchStream) sendResponse(header *api.Header, encoded []service.EncodedEvents) error {
	s.hasSent = true
	if _, err := io.WriteString(s.writer, `{"events":[`); err != nil {
		return err
	}
	if err := server.WriteEvents(s.writer, encoded, len(",")); err != nil {
		return err
	}
	if _, err := s.writer.Write(append(appendObject([]byte(`],"header":`), header), "}\n"...)); err != nil {
		return err
	}
	return http.NewResponseController(s.writer).Flush()
}

var jsonFormats = native.NewEventFormats(func(buffer []byte, event *api.Event) []byte { return appendObject(append(buffer, ','), event) })

func appendObject(buffer []byte, message proto.Message) []byte {
	return append(buffer, bytes.TrimSpace(encodeMessage(message))...)
}
