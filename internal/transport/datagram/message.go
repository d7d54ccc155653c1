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

// SetMessageHandler passes the peer's messages to handle, until the connection is closed. The goroutine
// that reads the socket calls handle, which must not block, retain the message or call a method of c.
func (c *Conn) SetMessageHandler(handle func(message []byte)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.handleMessage = handle
}
