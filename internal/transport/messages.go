package transport

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/dosmark/tidemark/internal/transport/bypass"
	"github.com/dosmark/tidemark/internal/transport/datagram"
)

// messagesMetadataKey in a stream's header says that its server takes messages beside the stream.
const messagesMetadataKey = "tidemark-messages"

func getSession(ctx context.Context) *datagram.Conn {
	remote, _ := peer.FromContext(ctx)
	return datagram.GetConn(bypass.UnwrapAddress(remote.Addr))
}

// AcceptMessages lets the client of stream, which has passed the server's checks, also send single datagrams to handler; see
// datagram.Conn.SetMessageHandler. They have the authentication of stream. It does nothing on a TCP connection.
// It must precede the stream's header, and a connection has one such stream at a time.
func AcceptMessages(stream grpc.ServerStream, handler datagram.MessageHandler) {
	if session := getSession(stream.Context()); session != nil {
		session.SetMessageHandler(handler)
		_ = stream.SetHeader(metadata.Pairs(messagesMetadataKey, "true")) // The next receive reports a broken stream.
	}
}

// WaitForMessageConn waits for the header of stream. It returns nil unless the server has called AcceptMessages.
func WaitForMessageConn(stream grpc.ClientStream) *datagram.Conn {
	header, _ := stream.Header() // It is empty after an error.
	if len(header.Get(messagesMetadataKey)) == 0 {
		return nil
	}
	return getSession(stream.Context())
}
