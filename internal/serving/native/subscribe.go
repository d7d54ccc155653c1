package native

import (
	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/serving/mirroring"
	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/serving/service"
)

// Subscribe implements api.TidemarkServer.
func (s *Server) Subscribe(stream api.Tidemark_SubscribeServer) error {
	return server.ConvertReadError(s.service.RunSubscription(stream.Context(), mirrorStream{stream}))
}

type mirrorStream struct{ stream api.Tidemark_SubscribeServer }

func (m mirrorStream) ReceiveRequest() (*api.SubscribeRequest, error) { return m.stream.Recv() }

func (m mirrorStream) SendResponse(response *mirroring.Response) error {
	var encoded server.Response
	for _, records := range response.Records {
		encoded.AppendEvents(service.EncodedEvents{Buffer: records})
	}
	size := response.Message.SizeVT()
	encoded.Grow(size)
	encoded.Tail = encoded.Tail[:len(encoded.Tail)+size]
	_, _ = response.Message.MarshalToSizedBufferVT(encoded.Tail) // It fills the end of the buffer, and cannot fail.
	return m.stream.SendMsg(&encoded)
}
