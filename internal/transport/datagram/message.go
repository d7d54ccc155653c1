package datagram

import "net"

// remoteAddress leads from a gRPC stream, which exposes only the addresses of its connection, to that connection.
type remoteAddress struct {
	net.Addr
	conn *Conn
}

// GetConn returns the connection whose RemoteAddr is address, or nil if that is no datagram session.
func GetConn(address net.Addr) *Conn {
	remote, _ := address.(remoteAddress)
	return remote.conn
}

// SendMessage sends message beside the stream, encrypted, in one datagram that may be lost or reordered. It never blocks.
// It returns false if message does not fit, or UDP does not carry the stream. The peer must have called SetMessageHandler.
func (c *Conn) SendMessage(message []byte) (isSent bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.socket == nil || c.err != nil {
		return false
	}
	c.messageBuffer = c.session.AppendMessage(c.messageBuffer[:0], message)
	if len(c.messageBuffer) == 0 {
		return false
	}
	c.socket.sendBatch(c.messageBuffer, len(c.messageBuffer), c.localIP, c.target)
	return true
}

// MessageHandler takes the messages of a connection. The event loop calls its methods, so they must not block.
type MessageHandler interface {
	// AddMessage must not retain message, nor call a method of a Conn.
	AddMessage(message []byte)
	// HandleMessages follows AddMessage once all datagrams that arrived together are delivered. It may send.
	HandleMessages()
}

// SetMessageHandler passes the peer's messages to handler, until the connection is closed.
func (c *Conn) SetMessageHandler(handler MessageHandler) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.messageHandler = handler
}
