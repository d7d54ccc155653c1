package rpc

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"

	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
)

const (
	// DirectProtocol is the ALPN name of a TLS connection that carries one Subscribe call without HTTP/2.
	DirectProtocol = "tidemark-subscribe/1"
	// DirectWriteSize is the most that a DirectStream buffers for one write.
	DirectWriteSize = 32 << 10

	// A frame is a type, a big-endian length of 4 bytes, and a payload, as in gRPC. The server's last frame has a google.rpc.Status.
	frameHeaderSize = 5
	messageFrame    = 0
	statusFrame     = 0x80
)

var frameWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, DirectWriteSize) }}

// DirectStream is either end of a connection with DirectProtocol. It has no goroutine and keeps no buffer,
// so a message costs the caller one system call. One goroutine may send while another receives.
type DirectStream struct {
	Connection     io.ReadWriter
	MaxReceiveSize int
	// ReserveMessage, if set, is called with the size of each frame before its payload is buffered. An error fails RecvMsg.
	ReserveMessage func(size int) error

	header [frameHeaderSize]byte
}

// SendMsg returns once the socket has accepted message.
func (s *DirectStream) SendMsg(message any) error { return s.sendFrame(messageFrame, message) }

// SendStatus ends the call with the status of err, which may be nil.
func (s *DirectStream) SendStatus(err error) error {
	ending := status.Convert(err)
	return s.sendFrame(statusFrame, &statuspb.Status{Code: int32(ending.Code()), Message: strings.ToValidUTF8(ending.Message(), "?")})
}

func (s *DirectStream) sendFrame(frameType byte, message any) error {
	encoding, err := EncodeMessage(message)
	if err != nil {
		return err
	}
	defer encoding.Free()
	writer := frameWriters.Get().(*bufio.Writer)
	defer frameWriters.Put(writer)
	writer.Reset(s.Connection)
	defer writer.Reset(nil)
	// Flush returns the first error of these writes.
	_, _ = writer.Write(binary.BigEndian.AppendUint32(append(writer.AvailableBuffer(), frameType), uint32(encoding.Len())))
	for _, buffer := range encoding {
		_, _ = writer.Write(buffer.ReadOnlyData())
	}
	return convertConnectionError(writer.Flush())
}

// RecvMsg returns io.EOF after a status of OK, or if the other end has closed its side between two frames. Any other error has a gRPC status.
func (s *DirectStream) RecvMsg(message any) error {
	_, err := io.ReadFull(s.Connection, s.header[:])
	if errors.Is(err, io.EOF) {
		return io.EOF
	}
	if err != nil {
		return convertConnectionError(err)
	}
	frameType, size := s.header[0], int(binary.BigEndian.Uint32(s.header[1:]))
	switch {
	case frameType != messageFrame && frameType != statusFrame:
		return status.Errorf(codes.InvalidArgument, "a frame has type %#x, expected %#x or %#x", frameType, messageFrame, statusFrame)
	case size > s.MaxReceiveSize:
		return status.Errorf(codes.ResourceExhausted, "a frame has %d bytes; the limit is %d", size, s.MaxReceiveSize)
	case s.ReserveMessage != nil:
		err = s.ReserveMessage(frameHeaderSize + size)
		if err != nil {
			return err
		}
	}
	payload := buffers.Get(size)
	defer buffers.Put(payload)
	_, err = io.ReadFull(s.Connection, *payload)
	if err != nil {
		return convertConnectionError(err)
	}
	if frameType == messageFrame {
		return decodePayload(*payload, message)
	}
	ending := new(statuspb.Status)
	err = decodePayload(*payload, ending)
	return cmp.Or(err, status.ErrorProto(ending), io.EOF)
}

func decodePayload(payload []byte, message any) (err error) {
	if generated, isGenerated := message.(Unmarshaler); isGenerated {
		err = generated.UnmarshalVT(payload)
	} else {
		err = sharedCodec.Unmarshal(mem.BufferSlice{mem.SliceBuffer(payload)}, message)
	}
	if err != nil {
		return status.Errorf(codes.Internal, "decode a frame of %d bytes: %v", len(payload), err)
	}
	return nil
}

// convertConnectionError gives a failure of the network or of TLS the status that gRPC gives it. It returns nil for nil.
func convertConnectionError(err error) error {
	if err == nil {
		return nil
	}
	return status.Error(codes.Unavailable, err.Error())
}

// DialDirect returns a connection after its TLS handshake. It offers DirectProtocol and HTTP/2, and the caller must check which the server has selected.
func DialDirect(ctx context.Context, dialer *Dialer, address string, tlsConfig *tls.Config) (*tls.Conn, error) {
	socket, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, convertConnectionError(err)
	}
	AvoidRegionalBBR(socket)
	tlsConfig = tlsConfig.Clone()
	host, _, _ := net.SplitHostPort(address) // The dial has parsed it.
	tlsConfig.ServerName, tlsConfig.NextProtos = cmp.Or(tlsConfig.ServerName, host), []string{DirectProtocol, "h2"}
	secured := tls.Client(socket, tlsConfig)
	err = secured.HandshakeContext(ctx)
	if err != nil {
		socket.Close()
		return nil, convertConnectionError(fmt.Errorf("TLS handshake: %w", err))
	}
	return secured, nil
}
