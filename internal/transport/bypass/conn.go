// Package bypass carries the messages of a gRPC stream between nodes without gRPC's goroutines.
//
// gRPC passes each message through a writing goroutine and a queue of received data, and each of those wakes a
// thread. Here the sender writes to the connection itself, and the goroutine that reads the connection runs
// the handler. gRPC still opens the stream, checks the caller, and ends it with a status.
//
// The messages travel inside TLS, as HTTP/2 extension frames (RFC 9113, section 5.5) between those of gRPC. A receiver
// asks for them in the stream's metadata, so a release that lacks them gets none. They have no flow control
// but that of the connection, so a stream that uses them needs a connection of its own.
package bypass

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/peer"
)

// A frame has the header of HTTP/2, with the ID of a receiver in place of a stream's:
//
//	payload size (3) | frameType | flags | receiver ID (4) | payload
const (
	headerSize = 9
	frameType  = 0xf7
	// flagContinued marks each frame of a message but the last.
	flagContinued = 1
	// maxPayloadSize lets gRPC's own frames pass between those of a large message.
	maxPayloadSize = 64 << 10
	// activityInterval separates the empty frames that show gRPC's keepalive that the peer is sending.
	activityInterval = time.Second
)

type frameHeader [headerSize]byte

func newFrameHeader(payloadSize int, flags byte, receiverID uint32) (h frameHeader) {
	binary.BigEndian.PutUint32(h[:], uint32(payloadSize)<<8|frameType)
	h[4] = flags
	binary.BigEndian.PutUint32(h[5:], receiverID)
	return h
}

func (h *frameHeader) getPayloadSize() int   { return int(binary.BigEndian.Uint32(h[:]) >> 8) }
func (h *frameHeader) isBypass() bool        { return h[3] == frameType }
func (h *frameHeader) isContinued() bool     { return h[4]&flagContinued != 0 }
func (h *frameHeader) getReceiverID() uint32 { return binary.BigEndian.Uint32(h[5:]) }

// conn is the layer below gRPC. It passes gRPC's frames through unchanged.
type conn struct {
	net.Conn
	// receivers maps an ID to its *receiver.
	receivers sync.Map

	// These belong to gRPC's reading goroutine. gRPC has yet to read unreadHeader, and then unreadSize bytes.
	reader       io.Reader
	header       frameHeader
	unreadHeader []byte
	unreadSize   int
	activityTime time.Time

	// writeMutex guards these. gRPC's writes may end anywhere in a frame.
	writeMutex    sync.Mutex
	partialHeader []byte
	unwrittenSize int
	// frameEnded is notified when gRPC has completed a frame, or writeError is set.
	frameEnded sync.Cond
	writeError error
}

// NewServerConn returns the connection that a gRPC server must use in place of secured.
func NewServerConn(secured net.Conn) net.Conn {
	c := &conn{Conn: secured, reader: secured, unreadSize: len(http2.ClientPreface)}
	c.frameEnded.L = &c.writeMutex
	return c
}

// NewClientConn returns the connection that a gRPC client must use in place of secured.
func NewClientConn(secured net.Conn) net.Conn {
	c := &conn{Conn: secured, reader: bufio.NewReader(secured), unwrittenSize: len(http2.ClientPreface)}
	c.frameEnded.L = &c.writeMutex
	return c
}

// remoteAddress leads from a gRPC stream, which exposes only the addresses of its connection, to that connection.
type remoteAddress struct {
	net.Addr
	conn *conn
}

func (c *conn) RemoteAddr() net.Addr { return remoteAddress{c.Conn.RemoteAddr(), c} }

// UnwrapAddress returns the remote address of the layer below this package's.
func UnwrapAddress(address net.Addr) net.Addr {
	if wrapped, isWrapped := address.(remoteAddress); isWrapped {
		return wrapped.Addr
	}
	return address
}

// getConn returns the connection of the stream with ctx, or nil if that lacks this layer.
func getConn(ctx context.Context) *conn {
	remote, exists := peer.FromContext(ctx)
	if !exists {
		return nil
	}
	address, _ := remote.Addr.(remoteAddress)
	return address.conn
}

// Read handles bypass frames until gRPC has something to read. It stops at the end of a frame.
func (c *conn) Read(buffer []byte) (int, error) {
	for len(c.unreadHeader) == 0 && c.unreadSize == 0 {
		if err := c.readFrame(); err != nil {
			return 0, err
		}
	}
	if len(c.unreadHeader) > 0 {
		size := copy(buffer, c.unreadHeader)
		c.unreadHeader = c.unreadHeader[size:]
		return size, nil
	}
	size, err := c.reader.Read(buffer[:min(len(buffer), c.unreadSize)])
	c.unreadSize -= size
	return size, err
}

// readFrame handles a bypass frame, or reads the header of another.
func (c *conn) readFrame() error {
	if _, err := io.ReadFull(c.reader, c.header[:]); err != nil {
		return err
	}
	size := c.header.getPayloadSize()
	if !c.header.isBypass() {
		c.unreadHeader, c.unreadSize = c.header[:], size
		return nil
	}
	if size > maxPayloadSize {
		return fmt.Errorf("the peer sent a bypass frame of %d bytes; the limit is %d", size, maxPayloadSize)
	}
	var err error
	if target, exists := c.receivers.Load(c.header.getReceiverID()); exists {
		err = target.(*receiver).readPayload(c.reader, size, c.header.isContinued())
	} else {
		_, err = io.CopyN(io.Discard, c.reader, int64(size)) // Its stream has ended.
	}
	if time.Since(c.activityTime) >= activityInterval {
		c.activityTime, c.header = time.Now(), newFrameHeader(0, 0, 0)
		c.unreadHeader = c.header[:]
	}
	return err
}

func (c *conn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.followWrittenFrames(data)
	size, err := c.Conn.Write(data)
	if err != nil {
		c.writeError = err
	}
	if c.canWriteFrame() {
		c.frameEnded.Broadcast()
	}
	return size, err
}

func (c *conn) followWrittenFrames(data []byte) {
	for len(data) > c.unwrittenSize {
		data, c.unwrittenSize = data[c.unwrittenSize:], 0
		size := min(len(data), headerSize-len(c.partialHeader))
		c.partialHeader, data = append(c.partialHeader, data[:size]...), data[size:]
		if len(c.partialHeader) == headerSize {
			c.partialHeader, c.unwrittenSize = c.partialHeader[:0], (*frameHeader)(c.partialHeader).getPayloadSize()
		}
	}
	c.unwrittenSize -= len(data)
}

// canWriteFrame requires writeMutex.
func (c *conn) canWriteFrame() bool {
	return c.writeError != nil || len(c.partialHeader) == 0 && c.unwrittenSize == 0
}

// writeFrame waits for the end of gRPC's current frame.
func (c *conn) writeFrame(frame []byte) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for !c.canWriteFrame() {
		c.frameEnded.Wait()
	}
	if c.writeError == nil {
		_, c.writeError = c.Conn.Write(frame)
	}
	return c.writeError
}

func (c *conn) Close() error {
	err := c.Conn.Close() // That ends a blocked write, which holds writeMutex.
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.writeError = net.ErrClosed
	c.frameEnded.Broadcast()
	return err
}
