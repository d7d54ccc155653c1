package datagram

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"

	"github.com/dosmark/tidemark/internal/transport/datagram/congestion"
	"github.com/dosmark/tidemark/internal/transport/datagram/session"
)

// hello is what each end first sends on the TCP connection:
//
//	magic and version (8) | class (1) | endpoint ID (8) | nonce (16)
//
// Frames follow, each a packet after its size (2, little-endian). The dialer does not wait for the answer.
//
// A stripe has the class stripeClass, and the session's ID and token in the last two fields. The
// acceptor answers with the same bytes.
type hello [33]byte

const (
	// helloMagic begins with a byte that begins neither TLS nor HTTP/2.
	helloMagic       = "\xd7TMDGRM1"
	stripeClass      = 0xff
	classOffset      = len(helloMagic)
	endpointIDOffset = classOffset + 1
	nonceOffset      = endpointIDOffset + len(endpointID{})
)

// ErrNoHello reports a peer that has answered a hello with anything else, or by closing the connection.
var ErrNoHello = errors.New("the peer did not accept a datagram session")

func (e *Endpoint) newHello(class congestion.Class) (h hello) {
	copy(h[:], helloMagic)
	h[classOffset] = byte(class)
	copy(h[endpointIDOffset:], e.id[:])
	rand.Read(h[nonceOffset:])
	return h
}

func newStripeHello(id session.ID, token session.StripeToken) hello {
	return hello(slices.Concat([]byte(helloMagic), []byte{stripeClass}, id[:], token[:]))
}

func (h *hello) isStripe() bool { return h[classOffset] == stripeClass }

func (h *hello) getClass() congestion.Class { return congestion.Class(h[classOffset]) }

func (h *hello) getEndpointID() endpointID { return endpointID(h[endpointIDOffset:]) }

func readHello(reader io.Reader) (h hello, err error) {
	_, err = io.ReadFull(reader, h[:])
	switch {
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, syscall.ECONNRESET):
		return h, fmt.Errorf("%w: %w", ErrNoHello, err)
	case err == nil && (string(h[:classOffset]) != helloMagic || h.getClass() > congestion.Bulk && !h.isStripe()):
		return h, ErrNoHello
	}
	return h, err
}

// peekedConn is a connection whose first bytes were read to tell its protocol.
type peekedConn struct {
	net.Conn
	reader io.Reader
}

func (c *peekedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// NetConn returns the socket, as tls.Conn does.
func (c *peekedConn) NetConn() net.Conn { return c.Conn }

// detectHello reports whether stream begins with a hello, and returns the whole stream.
func detectHello(stream net.Conn) (whole net.Conn, hasHello bool, err error) {
	first := make([]byte, 1)
	_, err = io.ReadFull(stream, first)
	return &peekedConn{stream, io.MultiReader(bytes.NewReader(first), stream)}, first[0] == helloMagic[0], err
}
