package native

import (
	"context"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/serving/service"
)

// streamMultiGet is MultiGet for gRPC. It holds a few values in memory at a time.
func (s *Server) streamMultiGet(ctx context.Context, request *api.MultiGetRequest) (*server.Response, error) {
	var response server.Response
	header, err := s.service.Read(ctx, convertReadOptions(request.Options), func(view service.View) error {
		var segments []server.RecordSegment
		start, end, size := 0, 0, 0
		err := view.VisitMetadata(request.Keys, func(record kv.Record, valueSize int) {
			end, size = end+1, size+wire.MeasureBytesField(itemsField, convertRecord(record).SizeVT()+wire.MeasureBytesField(valueField, valueSize))
			if size >= server.SegmentSize || end == len(request.Keys) {
				segments, start, size = append(segments, newSegment(request.Keys[start:end], size)), end, 0
			}
		})
		if response = (server.Response{}); err != nil {
			return err
		}
		return new(server.RecordWriter).AppendSegments(&response, view, segments)
	})
	response.Tail = appendMessage(response.Tail, headerField, convertHeader(header))
	return &response, server.ConvertReadError(err)
}

func newSegment(keys [][]byte, size int) server.RecordSegment {
	return server.RecordSegment{Size: size, Encode: func(view service.View, buffer []byte) ([]byte, error) {
		err := view.VisitRecords(keys, func(record kv.Record) bool {
			buffer = appendMessage(buffer, itemsField, convertRecord(record))
			return true
		})
		return buffer, err
	}}
}
