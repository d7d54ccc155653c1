package datagram

import "net"

// corkedConn is a layer above conn, such as TLS, that turns one write into several.
type corkedConn struct {
	net.Conn
	conn *Conn
}

// CorkWrites returns layer, which writes to c, such that each of its writes becomes one send. Only the end of that
// write then has a short datagram and the repair that covers it. The result takes one writer at a time.
func (c *Conn) CorkWrites(layer net.Conn) net.Conn { return corkedConn{layer, c} }

func (c corkedConn) Write(data []byte) (int, error) {
	c.conn.setCorked(true)
	defer c.conn.setCorked(false)
	return c.Conn.Write(data)
}

func (c *Conn) setCorked(isCorked bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isCorked = isCorked
	if !isCorked {
		c.flushSession()
	}
}
