package server

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

const (
	directMethod = api.Tidemark_Subscribe_FullMethodName
	// lingerTimeout is how long a client has to read its status. A close with unread requests would reset the connection first.
	lingerTimeout = time.Second
)

// serveDirectCall serves a connection with rpc.DirectProtocol under the limits of a gRPC call, and closes it. See journal/mirror-scale.md.
//
// It runs in place of gRPC's handshake, so Limiter.AbortHandshakes ends it, and a server that stops waits for it.
func (c *meteredConnection) serveDirectCall(info credentials.AuthInfo) {
	defer c.Close()
	_ = c.socket.SetDeadline(time.Time{}) // gRPC has set one for the handshake. It fails only on a closed socket.
	c.acquireFreeSlot()
	ctx, cancel := context.WithCancel(peer.NewContext(c.limiter.handshakeContext, &peer.Peer{Addr: c.RemoteAddr(), LocalAddr: c.LocalAddr(), AuthInfo: info}))
	stream := &directStream{frames: rpc.DirectStream{Connection: directConnection{c}, MaxReceiveSize: rpc.MaxRequestSize}}
	err := stream.runHandler(ctx, c.limiter)
	cancel()

	_ = c.socket.SetDeadline(time.Now().Add(lingerTimeout))
	if stream.frames.SendStatus(err) == nil {
		stream.receiveMutex.Lock()
		defer stream.receiveMutex.Unlock()
		_, _ = io.Copy(io.Discard, c.Conn) // It ends with the client's close, or at the deadline.
	}
}

// directConnection bypasses the HTTP/2 framing of a meteredConnection.
type directConnection struct{ metered *meteredConnection }

func (d directConnection) Read(buffer []byte) (int, error) { return d.metered.Conn.Read(buffer) }

func (d directConnection) Write(data []byte) (writtenSize int, _ error) {
	for part := range slices.Chunk(data, writeBufferSize) {
		work := d.metered.beginWrite(len(part))
		size, err := d.metered.Conn.Write(part)
		work.Finish()
		writtenSize += size
		if err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}

// directStream is the grpc.ServerStream of a direct call, which has no metadata.
type directStream struct {
	frames rpc.DirectStream
	ctx    context.Context
	call   *meteredCall
	// receiveMutex is held during each read, which can outlast the handler.
	receiveMutex sync.Mutex
}

func (s *directStream) runHandler(ctx context.Context, limiter *Limiter) (err error) {
	s.ctx, err = limiter.admitCall(ctx, &tap.Info{FullMethodName: directMethod})
	if err == nil && limiter.CheckMethod != nil {
		err = limiter.CheckMethod(s.ctx, directMethod)
	}
	if err != nil {
		return err
	}
	s.call, s.frames.ReserveMessage = getMeteredCall(s.ctx), s.reserveRequest
	return limiter.limitStream(limiter.directServer, s, &grpc.StreamServerInfo{FullMethod: directMethod}, limiter.directHandler)
}

func (s *directStream) reserveRequest(size int) error {
	s.call.addBytes(&s.call.receivedSize, size)
	if s.call.account.IsClosed() {
		return errConnectionClosed
	}
	return nil
}

func (s *directStream) RecvMsg(message any) error {
	s.receiveMutex.Lock()
	defer s.receiveMutex.Unlock()
	if s.ctx.Err() != nil {
		return ConvertReadError(s.ctx.Err())
	}
	return s.frames.RecvMsg(message)
}

// SendMsg takes the rpc.EncodedMessage of a limitedStream.
func (s *directStream) SendMsg(message any) error {
	defer s.call.recordSent(messagePrefixSize + mem.BufferSlice(message.(rpc.EncodedMessage)).Len())
	return s.frames.SendMsg(message)
}

func (s *directStream) Context() context.Context     { return s.ctx }
func (s *directStream) SetHeader(metadata.MD) error  { return nil }
func (s *directStream) SendHeader(metadata.MD) error { return nil }
func (s *directStream) SetTrailer(metadata.MD)       {}
