package native

import (
	"context"
	"math"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/serving/service"
)

var protobufFormat = &service.EventFormat{AppendEvent: func(buffer []byte, event *service.Event) []byte {
	return appendMessage(buffer, itemsField, ConvertEvent(event))
}}

// ConvertEvent returns the message for event.
func ConvertEvent(event *service.Event) *api.Event {
	return &api.Event{Key: event.Key, Value: event.Value, Cursor: event.Cursor, Deleted: !event.Exists()}
}

// Watch implements api.TidemarkServer.
func (s *Server) Watch(request *api.WatchRequest, stream api.Tidemark_WatchServer) error {
	return s.RunWatch(stream.Context(), request, protobufFormat, func(header *api.Header, encoded []service.EncodedEvents) error {
		var response server.Response
		for _, events := range encoded {
			response.AppendEvents(events)
		}
		response.Tail = appendMessage(response.Tail, headerField, header)
		return stream.SendMsg(&response)
	})
}

// RunWatch calls send with the parts of each response to request, and returns the status that ends the watch.
func (s *Server) RunWatch(ctx context.Context, request *api.WatchRequest, format *service.EventFormat, send func(*api.Header, []service.EncodedEvents) error) error {
	options := service.WatchOptions{Keys: kv.NewPrefixRange(request.Prefix), ClusterID: request.ClusterId, Format: format}
	if request.AfterCursor != 0 {
		options.FirstCursor = min(request.AfterCursor, math.MaxUint64-1) + 1
	}
	return server.ConvertReadError(s.service.RunWatch(ctx, options, func(update service.Update) error {
		return send(convertHeader(update.Header), update.Encoded)
	}))
}
