package httpapi

import (
	"context"
	"net/http"
	"net/url"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/api"
)

// watchStream writes the responses of a watch as JSON Lines.
type watchStream struct {
	// ServerStream is nil: a watch uses only Context and Send.
	grpc.ServerStream
	request *http.Request
	writer  http.ResponseWriter
	hasSent bool
}

// newWatchHandler returns the handler of a watch. The error that ends the watch
// is the last line of the body, and sets the status code if it is also the first.
func newWatchHandler(mux *runtime.ServeMux, server api.TidemarkServer) runtime.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request, _ map[string]string) {
		stream := &watchStream{request: request, writer: writer}
		err := stream.runWatch(server)
		if !stream.hasSent {
			runtime.HTTPError(request.Context(), mux, jsonMarshaler{}, writer, request, err)
			return
		}
		_ = stream.sendLine(status.Convert(err).Proto()) // Fails only if the client has gone.
		// The status is 200 already, so only an incomplete body shows the failure to a client such as curl.
		panic(http.ErrAbortHandler)
	}
}

func (s *watchStream) runWatch(server api.TidemarkServer) error {
	var request api.WatchRequest
	values, err := url.ParseQuery(s.request.URL.RawQuery)
	if err == nil {
		err = queryParser{}.Parse(&request, values, nil)
	}
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	s.writer.Header().Set("Content-Type", "application/jsonl")
	return server.Watch(&request, s)
}

func (s *watchStream) Context() context.Context { return s.request.Context() }

func (s *watchStream) Send(response *api.WatchResponse) error { return s.sendLine(response) }

func (s *watchStream) sendLine(message proto.Message) error {
	s.hasSent = true
	if err := (jsonMarshaler{}).NewEncoder(s.writer).Encode(message); err != nil {
		return err
	}
	return http.NewResponseController(s.writer).Flush()
}
