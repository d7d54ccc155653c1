package server

import (
	"bufio"
	"context"
	"encoding/binary"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/transport"
)

const (
	readBufferSize = 32 << 10
	// messagePrefixSize is the compression flag and the length that precede each gRPC message.
	messagePrefixSize = 5
)

// meteringCredentials puts a meteredConnection between TLS and gRPC.
type meteringCredentials struct {
	credentials.TransportCredentials
	limiter *Limiter
}

func (m meteringCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	m.limiter.slots.addSocket(socket)
	secured, info, err := m.TransportCredentials.ServerHandshake(socket)
	if err != nil {
		m.limiter.slots.removeSocket(socket)
		return nil, nil, err
	}
	secure, _ := info.(credentials.TLSInfo)
	return &meteredConnection{
		Conn:       secured,
		socket:     socket,
		slots:      m.limiter.slots,
		isClient:   auth.GetConnectionIdentity(&secure.State).Role == auth.RoleClient,
		account:    m.limiter.transit.openAccount(socket.RemoteAddr().String(), func() { socket.Close() }),
		reader:     bufio.NewReaderSize(secured, readBufferSize),
		unreadSize: len(http2.ClientPreface),
		calls:      map[uint32]*meteredCall{},
	}, info, nil
}

// meteredConnection follows the HTTP/2 frame headers in both directions, and
// changes nothing. gRPC reports neither the size of a message before it has
// buffered all of it, nor what it has queued for a stream.
type meteredConnection struct {
	net.Conn
	socket  net.Conn
	slots   *connectionSlots
	account *transitAccount
	// isClient is true if a certificate shows that the other end is a client.
	isClient bool

	// These belong to gRPC's reading goroutine, which also runs the tap handle.
	reader       *bufio.Reader
	unreadSize   int // The rest of the current frame.
	lastStreamID uint32
	hasPreface   bool // The first frame has arrived, which ends the handshakes.
	isAdmitted   bool // The connection has a slot, or is a node's.

	// These belong to gRPC's writing goroutine, whose writes may end anywhere in a frame.
	partialHeader []byte
	unwrittenSize int // The rest of the current frame's payload.

	mutex sync.Mutex
	// calls holds the clients' streams that gRPC has not ended. A stream outlives its handler while a response is queued.
	calls map[uint32]*meteredCall
}

// meteredAddress carries the connection to the tap handle, which sees only its addresses.
type meteredAddress struct {
	net.Addr
	connection *meteredConnection
}

func (c *meteredConnection) LocalAddr() net.Addr { return meteredAddress{c.Conn.LocalAddr(), c} }

func getConnection(ctx context.Context) *meteredConnection {
	caller, _ := peer.FromContext(ctx)
	return caller.LocalAddr.(meteredAddress).connection
}

// Read stops at the end of a frame, so the tap handle runs while lastStreamID is that of its call.
func (c *meteredConnection) Read(buffer []byte) (int, error) {
	if c.unreadSize == 0 {
		header, err := c.reader.Peek(frameHeaderSize)
		if err != nil {
			return 0, err
		}
		if !c.hasPreface {
			c.finishHandshake()
		}
		frame := parseFrameHeader(header)
		c.unreadSize, c.lastStreamID = frameHeaderSize+int(frame.Length), frame.StreamID
		c.recordReceivedFrame(frame)
	}
	size, err := c.reader.Read(buffer[:min(len(buffer), c.unreadSize)])
	c.unreadSize -= size
	return size, err
}

// finishHandshake takes a free slot, since an idle client makes no call that would.
// Without a free one, a connection that may be a node's keeps its rank in the eviction order.
func (c *meteredConnection) finishHandshake() {
	c.hasPreface = true
	if c.isClient || c.slots.getHolderCount() < c.slots.limit {
		c.isAdmitted = c.slots.acquireSlot(c.socket)
	}
}

func (c *meteredConnection) recordReceivedFrame(frame http2.FrameHeader) {
	switch frame.Type {
	case http2.FrameData:
		if call := c.getCall(frame.StreamID); call != nil {
			call.addBytes(&call.receivedSize, int(frame.Length))
			if !call.hasRequest {
				call.hasRequest = true
				call.requestSize <- c.peekMessageSize(frame)
			}
		}
	case http2.FrameRSTStream:
		c.removeCall(frame.StreamID)
	}
}

// peekMessageSize returns an upper bound on the size of the message that starts in frame.
func (c *meteredConnection) peekMessageSize(frame http2.FrameHeader) int {
	if frame.Length >= messagePrefixSize && !frame.Flags.Has(http2.FlagDataPadded) {
		if start, err := c.reader.Peek(frameHeaderSize + messagePrefixSize); err == nil {
			return int(min(binary.BigEndian.Uint32(start[frameHeaderSize+1:]), transport.MaxRequestSize))
		}
	}
	return transport.MaxRequestSize
}

func (c *meteredConnection) Write(data []byte) (int, error) {
	writtenSize, err := c.Conn.Write(data)
	for data = data[:writtenSize]; len(data) > c.unwrittenSize; {
		data, c.unwrittenSize = data[c.unwrittenSize:], 0
		size := min(len(data), frameHeaderSize-len(c.partialHeader))
		if c.partialHeader, data = append(c.partialHeader, data[:size]...), data[size:]; len(c.partialHeader) == frameHeaderSize {
			frame := parseFrameHeader(c.partialHeader)
			c.partialHeader, c.unwrittenSize = c.partialHeader[:0], int(frame.Length)
			c.recordSentFrame(frame)
		}
	}
	c.unwrittenSize -= len(data)
	return writtenSize, err
}

func (c *meteredConnection) recordSentFrame(frame http2.FrameHeader) {
	switch {
	case frame.Type == http2.FrameData:
		if call := c.getCall(frame.StreamID); call != nil {
			call.addBytes(&call.unsentSize, -int(frame.Length))
		}
	case frame.Type == http2.FrameRSTStream, frame.Type == http2.FrameHeaders && frame.Flags.Has(http2.FlagHeadersEndStream):
		c.removeCall(frame.StreamID)
	}
}

func (c *meteredConnection) Close() error {
	c.account.closeAccount()
	c.slots.removeSocket(c.socket)
	return c.Conn.Close()
}

// addCall must be called by the tap handle.
func (c *meteredConnection) addCall() *meteredCall {
	call := &meteredCall{account: c.account, admissionTime: time.Now(), requestSize: make(chan int, 1)}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.calls[c.lastStreamID] = call
	return call
}

func (c *meteredConnection) getCall(streamID uint32) *meteredCall {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.calls[streamID]
}

func (c *meteredConnection) getCallCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.calls)
}

func (c *meteredConnection) removeCall(streamID uint32) {
	c.mutex.Lock()
	call := c.calls[streamID]
	delete(c.calls, streamID)
	c.mutex.Unlock()
	if call != nil {
		call.releaseBytes()
	}
}

const frameHeaderSize = 9

// parseFrameHeader is http2.ReadFrameHeader without an allocation for each frame.
func parseFrameHeader(data []byte) http2.FrameHeader {
	return http2.FrameHeader{
		Length:   binary.BigEndian.Uint32(data) >> 8,
		Type:     http2.FrameType(data[3]),
		Flags:    http2.Flags(data[4]),
		StreamID: binary.BigEndian.Uint32(data[5:]) &^ (1 << 31),
	}
}
