package native

import (
	"context"
	"math"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/serving/service"
)

// These are api.WatchResponse.StaleAfterMs and SilenceTimeoutMs.
const staleAfterField, silenceTimeoutField = 3, 4

// EventFormats is an encoding of events, without and with their authors.
type EventFormats struct{ plain, withAuthors *service.EventFormat }

// NewEventFormats returns the formats in which appendEvent encodes each message.
func NewEventFormats(appendEvent func(buffer []byte, event *api.Event) []byte) EventFormats {
	newFormat := func(convert func(*service.Event) *api.Event) *service.EventFormat {
		return &service.EventFormat{AppendEvent: func(buffer []byte, event *service.Event) []byte { return appendEvent(buffer, convert(event)) }}
	}
	return EventFormats{plain: newFormat(convertEvent), withAuthors: newFormat(convertEventWithAuthor)}
}

var protobufFormats = NewEventFormats(func(buffer []byte, event *api.Event) []byte { return appendMessage(buffer, itemsField, event) })

func convertEvent(event *service.Event) *api.Event {
	return &api.Event{Key: event.Key, Value: event.Value, Cursor: event.Cursor, Deleted: !event.Exists()}
}

func convertEventWithAuthor(event *service.Event) *api.Event {
	converted := convertEvent(event)
	converted.Author = new(string(event.Author))
	if !event.Time.IsZero() {
		converted.Time = timestamppb.New(event.Time)
	}
	return converted
}

// Watch implements api.TidemarkServer.
func (s *Server) Watch(request *api.WatchRequest, stream api.Tidemark_WatchServer) error {
	return s.RunWatch(stream.Context(), request, protobufFormats, func(header *api.Header, update service.Update) error {
		var response server.Response
		for _, events := range update.Encoded {
			response.AppendEvents(events)
		}
		response.Tail = appendMessage(response.Tail, headerField, header)
		response.Tail = wire.AppendVarintField(response.Tail, staleAfterField, uint64(update.LiveDuration.Milliseconds()))
		response.Tail = wire.AppendVarintField(response.Tail, silenceTimeoutField, uint64(update.SilenceTimeout.Milliseconds()))
		return stream.SendMsg(&response)
	})
}

// RunWatch calls send with the parts of each response to request, and returns the status that ends the watch.
func (s *Server) RunWatch(ctx context.Context, request *api.WatchRequest, formats EventFormats, send func(*api.Header, service.Update) error) error {
	options := service.WatchOptions{Keys: kv.NewPrefixRange(request.Prefix), ClusterID: request.ClusterId, Format: formats.plain}
	if request.WithAuthors {
		options.Format = formats.withAuthors
	}
	if request.AfterCursor != 0 {
		options.FirstCursor = min(request.AfterCursor, math.MaxUint64-1) + 1
	}
	return server.ConvertReadError(s.service.RunWatch(ctx, options, func(update service.Update) error {
		return send(convertHeader(update.Header), update)
	}))
}
