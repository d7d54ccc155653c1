package server

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/transport/bypass"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

const (
	// The buffers of 16,000 connections must fit in memory. TLS has a read buffer of its own.
	plainReadBufferSize, secureReadBufferSize = 32 << 10, 4 << 10
	writeBufferSize                           = rpc.DirectWriteSize
	// messagePrefixSize is the compression flag and the length that precede each gRPC message.
	messagePrefixSize = 5
)

// meteringCredentials puts a meteredConnection between TLS and gRPC.
type meteringCredentials struct {
	credentials.TransportCredentials
	limiter *Limiter
}

func (m meteringCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	m.limiter.grpcSlots.addSocket(socket)
	cancelAbort := context.AfterFunc(m.limiter.handshakeContext, func() { socket.Close() })
	secured, info, isMixed, err := m.secureSocket(socket)
	secure, isSecure := info.(credentials.TLSInfo)
	readBufferSize := plainReadBufferSize
	if isSecure {
		readBufferSize = secureReadBufferSize
	}
	if secure.State.NegotiatedProtocol == rpc.DirectProtocol {
		m.newConnection(socket, secured, &secure.State, cancelAbort).serveDirectCall(info)
		return nil, nil, credentials.ErrConnDispatched
	}
	reader := bufio.NewReaderSize(secured, readBufferSize)
	switch listener := m.limiter.httpListener; {
	case listener == nil || err != nil:
	case isMixed:
		err = m.limiter.dispatchMixedConnection(secured, info)
	default:
		err = listener.dispatchHTTP(socket, secured, info, reader)
	}
	if err != nil {
		cancelAbort()
		m.limiter.grpcSlots.removeSocket(socket)
		return nil, nil, err
	}
	connection := m.newConnection(socket, secured, &secure.State, cancelAbort)
	connection.reader = reader
	if !isSecure || connection.role == auth.RoleVoter || connection.role == auth.RoleReplica {
		return bypass.NewServerConn(connection), info, nil
	}
	return connection, info, nil
}

// secureSocket also reports whether the client offers both HTTP versions.
func (m meteringCredentials) secureSocket(socket net.Conn) (secured net.Conn, info credentials.AuthInfo, isMixed bool, err error) {
	if proxied, isProxied := socket.(*proxiedConnection); isProxied {
		return socket, proxied.info, false, nil
	}
	addresses := getAddressPair(socket)
	m.limiter.proxy.handshakes.Store(addresses, false)
	secured, info, err = m.TransportCredentials.ServerHandshake(socket)
	offersBoth, _ := m.limiter.proxy.handshakes.LoadAndDelete(addresses)
	return secured, info, offersBoth == true, err
}

func (m meteringCredentials) newConnection(socket, secured net.Conn, state *tls.ConnectionState, cancelAbort func() bool) *meteredConnection {
	client := identifyClient(state, socket.RemoteAddr().String())
	identity := auth.GetConnectionIdentity(state)
	var replicaAccount *admission.TransitAccount
	if identity.Role == auth.RoleReplica {
		replicaAccount = m.limiter.openReplicaAccount(client, socket)
	}
	return &meteredConnection{
		Conn:       secured,
		socket:     socket,
		limiter:    m.limiter,
		client:     client,
		role:       identity.Role,
		caller:     auth.NewCaller(identity),
		account:    m.limiter.controller.Transit.OpenAccount(client, func() { socket.Close() }),
		unreadSize: len(http2.ClientPreface),
		calls:      map[uint32]*meteredCall{},

		cancelAbort:    cancelAbort,
		replicaAccount: replicaAccount,
	}
}

// meteredConnection follows the HTTP/2 frame headers in both directions, and
// changes nothing. gRPC reports neither the size of a message before it has
// buffered all of it, nor what it has queued for a stream.
type meteredConnection struct {
	net.Conn
	socket  net.Conn
	limiter *Limiter
	client  admission.Client
	account *admission.TransitAccount
	// replicaAccount is nil unless role is that of a replica. It takes the place of account for calls between nodes.
	replicaAccount *admission.TransitAccount
	// role is that of the certificate of the other end, if it has one.
	role   auth.Role
	caller *auth.Caller
	// isPeer is true once the connection has carried a call between nodes.
	isPeer atomic.Bool
	// cancelAbort exempts the socket from Limiter.AbortHandshakes.
	cancelAbort func() bool

	// These belong to gRPC's reading goroutine, which also runs the tap handle.
	reader       *bufio.Reader
	unreadSize   int // The rest of the current frame.
	lastStreamID uint32
	frameCount   int  // The frames that have begun. The end of the first one ends the handshakes.
	isAdmitted   bool // The connection has a slot, or is a node's.

	// isActive is set by each received frame, and cleared by closeWhenSilent.
	isActive atomic.Bool

	// writeMutex guards these. gRPC's writes may end anywhere in a frame.
	writeMutex    sync.Mutex
	isDraining    bool // A GOAWAY was sent.
	partialHeader []byte
	unwrittenSize int // The rest of the current frame's payload.

	mutex sync.Mutex
	// calls holds the clients' and replicas' streams that gRPC has not ended. It is nil once the connection is closed.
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
		c.frameCount++
		c.isActive.Store(true)
		frame := parseFrameHeader(header)
		c.unreadSize, c.lastStreamID = frameHeaderSize+int(frame.Length), frame.StreamID
		c.recordReceivedFrame(frame)
	}
	size, err := c.reader.Read(buffer[:min(len(buffer), c.unreadSize)])
	c.unreadSize -= size
	if c.frameCount == 1 && c.unreadSize == 0 {
		c.cancelAbort()
		c.acquireFreeSlot()
	}
	return size, err
}

// acquireFreeSlot follows the handshakes, since an idle client makes no call that would take a slot.
// Without a free one, a connection that may be a node's keeps its rank in the eviction order.
func (c *meteredConnection) acquireFreeSlot() {
	switch {
	case c.role == auth.RoleVoter || c.role == auth.RoleReplica:
		c.isAdmitted = true
		c.limiter.grpcSlots.removeSocket(c.socket)
	case c.role == auth.RoleClient || c.limiter.grpcSlots.hasFreeSlot():
		c.isAdmitted = c.limiter.grpcSlots.acquireSlot(c.socket, c.client) == nil
	}
}

func (c *meteredConnection) recordReceivedFrame(frame http2.FrameHeader) {
	switch frame.Type {
	case http2.FrameData:
		if call := c.getCall(frame.StreamID); call != nil {
			c.recordReceivedData(call, frame)
		}
	case http2.FrameRSTStream:
		c.removeCall(frame.StreamID)
	}
}

// startUnaryCall waits for the client's turn while too many calls wait for a CPU. The
// connection is not read meanwhile, so a burst queues in its sockets and not in the run queue.
func (c *meteredConnection) startUnaryCall(call *meteredCall, requestSize int) {
	grant, _ := c.limiter.controller.StartingCalls.Acquire(context.Background(), c.client, 1) // Only the end of its context refuses.
	call.replaceStartGrant(grant)
	call.requestSize <- requestSize
}

// recordReceivedData counts a DATA frame without its padding. The prefix of a message can span several frames.
func (c *meteredConnection) recordReceivedData(call *meteredCall, frame http2.FrameHeader) {
	const padLengthSize = 1
	size := int(frame.Length)
	start, err := c.reader.Peek(frameHeaderSize + min(size, padLengthSize+messagePrefixSize))
	if err != nil {
		return // gRPC cannot read the frame either.
	}
	if start = start[frameHeaderSize:]; frame.Flags.Has(http2.FlagDataPadded) && size > 0 {
		size, start = max(size-padLengthSize-int(start[0]), 0), start[padLengthSize:]
	}
	call.addBytes(&call.receivedSize, size)
	if !call.isUnary || call.prefixSize == messagePrefixSize {
		return
	}
	call.prefixSize += copy(call.prefix[call.prefixSize:], start[:min(size, len(start))])
	if call.prefixSize == messagePrefixSize || frame.Flags.Has(http2.FlagDataEndStream) {
		call.prefixSize = messagePrefixSize
		c.startUnaryCall(call, min(int(binary.BigEndian.Uint32(call.prefix[1:])), rpc.MaxRequestSize))
	}
}

// Write accounts for data first, so that a client that has seen the end of a call finds its resources free.
func (c *meteredConnection) Write(data []byte) (int, error) {
	work := c.beginWrite(len(data))
	defer work.Finish()
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.recordSentData(data)
	return c.Conn.Write(data)
}

// beginWrite waits for the client's turn if the write of size bytes is bulk work.
func (c *meteredConnection) beginWrite(size int) admission.BulkWork {
	work := c.limiter.controller.StartBulkWork(c.account)
	if size == writeBufferSize && !c.isPeer.Load() && !isSendBufferFull(c.socket) {
		work.BeginStep()
	}
	return work
}

func (c *meteredConnection) recordSentData(data []byte) {
	for len(data) > c.unwrittenSize {
		data, c.unwrittenSize = data[c.unwrittenSize:], 0
		size := min(len(data), frameHeaderSize-len(c.partialHeader))
		c.partialHeader, data = append(c.partialHeader, data[:size]...), data[size:]
		if len(c.partialHeader) == frameHeaderSize {
			frame := parseFrameHeader(c.partialHeader)
			c.partialHeader, c.unwrittenSize = c.partialHeader[:0], int(frame.Length)
			c.recordSentFrame(frame)
		}
	}
	c.unwrittenSize -= len(data)
}

func (c *meteredConnection) recordSentFrame(frame http2.FrameHeader) {
	switch {
	case frame.Type == http2.FrameData:
		if call := c.getCall(frame.StreamID); call != nil {
			call.recordSent(int(frame.Length))
		}
	case frame.Type == http2.FrameRSTStream, frame.Type == http2.FrameHeaders && frame.Flags.Has(http2.FlagHeadersEndStream):
		c.removeCall(frame.StreamID)
	case frame.Type == http2.FrameGoAway && !c.isDraining:
		c.isDraining = true
		go c.closeWhenSilent()
	}
}

func (c *meteredConnection) Close() error {
	c.cancelAbort()
	c.account.Close()
	if c.replicaAccount != nil {
		c.replicaAccount.Close()
	}
	c.limiter.grpcSlots.removeSocket(c.socket)
	c.mutex.Lock()
	calls := c.calls
	c.calls = nil
	c.mutex.Unlock()
	for _, call := range calls {
		call.endStream()
	}
	return c.Conn.Close()
}

// addCall must be called by the tap handle.
func (c *meteredConnection) addCall(call *meteredCall) {
	call.isGRPC, call.caller = true, c.caller
	if call.isUnary {
		call.requestSize = make(chan int, 1)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.calls == nil {
		call.endStream()
	} else {
		c.calls[c.lastStreamID] = call
	}
}

func (c *meteredConnection) getCall(streamID uint32) *meteredCall {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.calls[streamID]
}

func (c *meteredConnection) removeCall(streamID uint32) {
	c.mutex.Lock()
	call := c.calls[streamID]
	delete(c.calls, streamID)
	c.mutex.Unlock()
	if call != nil {
		call.endStream()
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
