package session

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/transport/datagram/congestion"
)

func openSessionOnUDP(t testing.TB) (*simulation, *sessionEnd) {
	s := newSimulation(t, 1, link{delay: oneWayDelay})
	end := s.openSession(congestion.Control)
	s.runFor(time.Second)
	return s, end
}

func TestMessageIsEncryptedAndAcceptedOnlyOnceAndUnaltered(t *testing.T) {
	s, end := openSessionOnUDP(t)
	receiveDatagram := func(target *sessionEnd, datagram []byte) Verdict {
		verdict, err := target.ReceiveDatagram(datagram, s.now)
		require.NoError(t, err)
		return verdict
	}
	message := []byte("a report with the name of a voter")
	genuine := end.AppendMessage(nil, message)
	require.False(t, bytes.Contains(genuine, message[:8]))
	for index := range genuine {
		altered := slices.Clone(genuine)
		altered[index] ^= 1
		require.Equal(t, Rejected, receiveDatagram(end.peer, altered))
		require.Equal(t, Rejected, receiveDatagram(end.peer, genuine[:index]))
	}
	require.Equal(t, Rejected, receiveDatagram(end, genuine), "a reflected message")
	require.Equal(t, AcceptedMessage, receiveDatagram(end.peer, genuine))
	require.Equal(t, message, end.peer.GetMessage())
	require.Equal(t, Rejected, receiveDatagram(end.peer, genuine), "a replayed message")
	require.Equal(t, []time.Duration{Never, Never}, []time.Duration{end.GetDeadline(), end.peer.GetDeadline()}, "a message needs no ack or repair")

	successor := end.AppendMessage(nil, message)
	require.NotEqual(t, genuine[messageHeaderSize:], successor[messageHeaderSize:], "the nonce was used again")
}

func TestMessageIsRefusedIfItCannotTravelOnUDP(t *testing.T) {
	require.Empty(t, New(Options{}).AppendMessage(nil, []byte{1}), "before the handshake")
	s, end := openSessionOnUDP(t)
	require.Len(t, end.AppendMessage(nil, make([]byte, MaxMessageSize)), DatagramSize)
	require.Empty(t, end.AppendMessage(nil, make([]byte, MaxMessageSize+1)))
	s.nodes[0].isUDPBlocked = true
	s.runWithLoad(end, 1e4, time.Second)
	require.Empty(t, end.AppendMessage(nil, []byte{1}))
}

// The shortest election timeout between regions is 400 ms.
func TestLargePushOnASlowPathDoesNotDelayReportsPastTheElectionTimeout(t *testing.T) {
	s := newSimulation(t, 1, link{delay: oneWayDelay, rate: 1e6, bufferDuration: 100 * time.Millisecond})
	batches, reports := s.openSession(congestion.Journal), s.openSession(congestion.Control)
	s.runFor(time.Second)
	batches.offerMessage(64<<20, s.now)
	s.runFor(2 * time.Second)
	for range 100 {
		require.True(t, batches.HasBacklog())
		require.NotEmpty(t, reports.AppendMessage(nil, make([]byte, 400)))
		reports.offerMessage(400, s.now)
		s.runFor(40 * time.Millisecond)
	}
	require.Greater(t, len(reports.delays), 90)
	require.Less(t, reports.getDelay(1), 400*time.Millisecond)
}

// FuzzReceiveMessage checks that any message arrives unchanged, and that its bytes are no datagram of the session.
func FuzzReceiveMessage(f *testing.F) {
	f.Add([]byte{})
	f.Add(append(bytes.Repeat([]byte{0xff}, prefixSize), bytes.Repeat([]byte{byte(kindMessage)}, tagSize+1)...))
	s, end := openSessionOnUDP(f)
	f.Fuzz(func(t *testing.T, input []byte) {
		verdict, err := end.peer.ReceiveDatagram(input, s.now)
		require.NoError(t, err)
		require.Equal(t, Rejected, verdict)
		message := input[:min(len(input), MaxMessageSize)]
		verdict, err = end.peer.ReceiveDatagram(end.AppendMessage(nil, message), s.now)
		require.NoError(t, err)
		require.Equal(t, AcceptedMessage, verdict)
		require.Equal(t, string(message), string(end.peer.GetMessage()))
	})
}
