package session

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
)

// A datagram is a packet in an envelope:
//
//	session ID (8) | number (8) | packet | GMAC of the preceding bytes (16)
//
// Numbers start at 1 and never repeat. The packet is not encrypted, since the stream that it carries is TLS.
const (
	idSize       = 8
	prefixSize   = idSize + 8
	tagSize      = 16
	envelopeSize = prefixSize + tagSize
	// The nonce is the end of the prefix, which includes the number.
	nonceOffset = prefixSize - 12
	keySize     = 16

	// replayWindowLength is by how many later datagrams one can be overtaken and still be accepted.
	replayWindowLength = 2048
)

// ID identifies a session on a shared socket.
type ID [idSize]byte

// StripeToken shows that a TCP connection comes from the peer of a session. Unlike the ID, it appears in no datagram.
type StripeToken [16]byte

// ParseID returns the session that datagram claims to belong to.
func ParseID(datagram []byte) (id ID) {
	copy(id[:], datagram)
	return id
}

// CompareDatagrams orders datagrams by the session and then by the number that they claim.
func CompareDatagrams(a, b []byte) int {
	if len(a) < prefixSize || len(b) < prefixSize {
		return cmp.Compare(len(a), len(b))
	}
	return cmp.Or(bytes.Compare(a[:idSize], b[:idSize]), cmp.Compare(binary.LittleEndian.Uint64(a[idSize:]), binary.LittleEndian.Uint64(b[idSize:])))
}

// authenticator seals and verifies the datagrams of one end of a session.
type authenticator struct {
	id          ID
	stripeToken StripeToken
	// Each direction has its own key, so a datagram cannot be reflected.
	outbound, inbound cipher.AEAD
	lastNumber        uint64
	// plaintext is the message of the last datagram that was opened.
	plaintext []byte
	// acceptedNumbers holds the highest accepted number of each remainder modulo its length.
	acceptedNumbers [replayWindowLength]uint64
}

func newAuthenticator(secret []byte, isDialer bool) (*authenticator, error) {
	material, err := hkdf.Key(sha256.New, secret, nil, "tidemark datagram keys", 2*keySize+idSize+len(StripeToken{}))
	if err != nil {
		return nil, err
	}
	outbound, outboundErr := newGCM(material[:keySize])
	inbound, inboundErr := newGCM(material[keySize : 2*keySize])
	if !isDialer {
		outbound, inbound = inbound, outbound
	}
	id, token := ID(material[2*keySize:]), StripeToken(material[2*keySize+idSize:])
	return &authenticator{id: id, stripeToken: token, outbound: outbound, inbound: inbound}, errors.Join(outboundErr, inboundErr)
}

func newGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// appendPrefix begins the next datagram, and returns its number.
func (a *authenticator) appendPrefix(buffer []byte) ([]byte, uint64) {
	return binary.LittleEndian.AppendUint64(append(buffer, a.id[:]...), a.lastNumber+1), a.lastNumber + 1
}

// appendTag completes the datagram that starts at buffer[start].
func (a *authenticator) appendTag(buffer []byte, start int) []byte {
	return a.appendCiphertext(buffer, start, nil)
}

// appendCiphertext is appendTag for a datagram that ends with an encrypted message.
func (a *authenticator) appendCiphertext(buffer []byte, start int, message []byte) []byte {
	a.lastNumber++
	return a.outbound.Seal(buffer, buffer[start+nonceOffset:start+prefixSize], message, buffer[start:])
}

// openDatagram returns the number and the packet of datagram. The number is 0 if datagram is damaged, forged or replayed.
func (a *authenticator) openDatagram(datagram []byte) (number uint64, body []byte) {
	if len(datagram) < envelopeSize {
		return 0, nil
	}
	number = binary.LittleEndian.Uint64(datagram[idSize:])
	accepted, sealedOffset := &a.acceptedNumbers[number%replayWindowLength], len(datagram)-tagSize
	if number <= *accepted {
		return 0, nil
	}
	if len(datagram) > envelopeSize && packetKind(datagram[prefixSize]) == kindMessage {
		sealedOffset = messageHeaderSize
	}
	plaintext, err := a.inbound.Open(a.plaintext[:0], datagram[nonceOffset:prefixSize], datagram[sealedOffset:], datagram[:sealedOffset])
	if err != nil {
		return 0, nil
	}
	*accepted, a.plaintext = number, plaintext
	return number, datagram[prefixSize:sealedOffset]
}
