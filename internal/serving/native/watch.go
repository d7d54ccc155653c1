package native

import (
	"context"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/serving/service"
)

// The fields of an api.WatchResponse.
const watchHeaderField, watchEventsField = 1, 2

var protobufFormat = &service.EventFormat{AppendEvent: func(buffer []byte, event *service.Event) []byte {
	message := ConvertEvent(event)
	buffer = extendByField(buffer, watchEventsField, message.SizeVT())
	_, _ = message.MarshalToSizedBufferVT(buffer) // It fills the end of buffer, and cannot fail.
	return buffer
}}

// ConvertEvent returns the message for event.
func ConvertEvent(event *service.Event) *api.Event {
	return &api.Event{Key: event.Key, Value: event.Value, Cursor: event.Cursor, Deleted: !event.Exists()}
}

// extendByField appends a field whose size bytes the caller must fill.
func extendByField(buffer []byte, field protowire.Number, size int) []byte {
	return append(wire.AppendFieldPrefix(buffer, field, size), make([]byte, size)...)
}

// Watch implements api.TidemarkServer.
func (s *Server) Watch(request *api.WatchRequest, stream api.Tidemark_WatchServer) error {
	return s.RunWatch(stream.Context(), request, protobufFormat, func(header *api.Header, encoded []service.EncodedEvents) error {
		var response server.Response
		for _, events := range encoded {
			response.AppendEvents(events)
		}
		response.Tail = extendByField(response.Tail, watchHeaderField, header.SizeVT())
		_, _ = header.MarshalToSizedBufferVT(response.Tail)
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
