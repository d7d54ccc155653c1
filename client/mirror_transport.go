package client

import (
	"context"
	"crypto/tls"
	"time"

	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

const (
	// mirrorBufferSize replaces gRPC's socket buffers. Requests are small, and TLS has a read buffer of its own.
	mirrorBufferSize = 4 << 10
	// maxSubscribeResponseSize exceeds a response with the largest record.
	maxSubscribeResponseSize = 8 << 20
	// directSendTimeout bounds a send to a full socket, during which the Mirror handles no other input.
	directSendTimeout = 3 * time.Second
)

// subscribeStream is a Subscribe call on a connection of its own.
type subscribeStream interface {
	SendMsg(message any) error
	RecvMsg(message any) error
	CloseSend() error
}

// openSubscribeStream uses rpc.DirectProtocol, which costs both ends less, unless the connection is
// plaintext or ends at an HTTP/2 proxy. The end of ctx closes the connection, and so must closeStream.
func openSubscribeStream(ctx context.Context, address string, tlsConfig *tls.Config, onRead func(size int)) (_ subscribeStream, closeStream func(), _ error) {
	if tlsConfig != nil {
		secured, err := rpc.DialDirect(ctx, &dialer, address, tlsConfig)
		if err != nil {
			return nil, nil, err
		}
		if secured.ConnectionState().NegotiatedProtocol == rpc.DirectProtocol {
			closeStream = func() { secured.NetConn().Close() }
			context.AfterFunc(ctx, closeStream)
			return &directStream{rpc.DirectStream{Connection: rpc.ObserveConnection(secured, onRead), MaxReceiveSize: maxSubscribeResponseSize}, secured}, closeStream, nil
		}
		secured.Close()
	}
	channel, err := rpc.NewClient(address, dialer.DialContext, maxSubscribeResponseSize,
		grpc.WithTransportCredentials(rpc.ObserveReads(rpc.NewCredentials(tlsConfig), onRead)),
		grpc.WithWriteBufferSize(mirrorBufferSize), grpc.WithReadBufferSize(mirrorBufferSize))
	if err != nil {
		return nil, nil, err
	}
	stream, err := api.NewTidemarkClient(channel).Subscribe(ctx)
	if err != nil {
		channel.Close()
		return nil, nil, err
	}
	return stream, func() { channel.Close() }, nil
}

type directStream struct {
	rpc.DirectStream
	secured *tls.Conn
}

func (s *directStream) SendMsg(message any) error {
	_ = s.secured.SetWriteDeadline(time.Now().Add(directSendTimeout)) // It fails only on a closed connection.
	return s.DirectStream.SendMsg(message)
}

func (s *directStream) CloseSend() error { return s.secured.CloseWrite() }
