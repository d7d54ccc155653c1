package session

// A message travels beside the stream in one datagram. It is never paced, acknowledged, repaired
// or sent again, so it suits state that each later message supersedes. No TLS covers it, so it is encrypted:
//
//	session ID (8) | number (8) | kind | AES-GCM of the message, with the preceding bytes as associated data
const (
	messageHeaderSize = prefixSize + 1
	// MaxMessageSize is the most that AppendMessage takes.
	MaxMessageSize = DatagramSize - messageHeaderSize - tagSize
)

// AppendMessage appends a datagram with message to buffer. It appends nothing if message is too large, or if UDP does not
// carry the stream. A release of format version 3 ends the session at a message, so the peer must have asked for messages.
func (s *Session) AppendMessage(buffer, message []byte) []byte {
	if s.usesTCP() || len(message) > MaxMessageSize {
		return buffer
	}
	datagram, _ := s.authenticator.appendPrefix(buffer)
	datagram = s.authenticator.appendCiphertext(append(datagram, byte(kindMessage)), len(buffer), message)
	s.options.Counters.SentBytes.Add(uint64(len(datagram) - len(buffer)))
	return datagram
}

// GetMessage returns the message for which ReceiveDatagram has just returned AcceptedMessage. It is valid until the next datagram.
func (s *Session) GetMessage() []byte { return s.authenticator.plaintext }
