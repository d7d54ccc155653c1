package netfault

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testDelay = 20 * time.Millisecond

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// connectPair returns the two ends of a connection over link.
func connectPair(t testing.TB, link *Link) (dialed, accepted net.Conn) {
	listener := listenOnLoopback(t)
	dialed, err := link.DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { dialed.Close(); accepted.Close() })
	return dialed, accepted
}

// measureTransfer sends one byte and returns how long it took to arrive.
func measureTransfer(t testing.TB, source, target net.Conn) time.Duration {
	start := time.Now()
	_, err := source.Write([]byte{1})
	require.NoError(t, err)
	_, err = io.ReadFull(target, make([]byte, 1))
	require.NoError(t, err)
	return time.Since(start)
}

func TestBothDirectionsAreDelayed(t *testing.T) {
	dialed, accepted := connectPair(t, NewLink(testDelay))
	require.GreaterOrEqual(t, measureTransfer(t, dialed, accepted), testDelay)
	require.GreaterOrEqual(t, measureTransfer(t, accepted, dialed), testDelay)
}

func TestBytesArriveInOrderBeforeTheEndOfTheStream(t *testing.T) {
	expected := make([]byte, maxQueuedBytes+blockSize+7)
	rand.Read(expected)
	for _, reversed := range []bool{false, true} {
		source, target := connectPair(t, NewLink(testDelay))
		if reversed {
			source, target = target, source
		}
		go func() {
			defer source.Close()
			for part := range slices.Chunk(expected, 50_001) {
				if _, err := source.Write(part); err != nil {
					return
				}
			}
		}()
		actual, err := io.ReadAll(target)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
	}
}

func TestBlockedDirectionHoldsBytesUntilUnblocked(t *testing.T) {
	const outage = 5 * testDelay
	for _, delay := range []time.Duration{0, testDelay} {
		for _, outbound := range []bool{true, false} {
			link := NewLink(delay)
			source, target := connectPair(t, link)
			if !outbound {
				source, target = target, source
			}
			link.SetBlocked(outbound, !outbound)
			measureTransfer(t, target, source) // The other direction still works.
			start := time.Now()
			time.AfterFunc(outage, func() { link.SetBlocked(false, false) })
			measureTransfer(t, source, target)
			require.GreaterOrEqual(t, time.Since(start), outage)
		}
	}
}

func TestDialOverBlockedLinkTimesOut(t *testing.T) {
	link := NewLink(0)
	link.SetBlocked(false, true)
	ctx, cancel := context.WithTimeout(t.Context(), testDelay)
	defer cancel()
	_, err := link.DialContext(ctx, "tcp", listenOnLoopback(t).Addr().String())
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestDeadlineAndCloseEndARead(t *testing.T) {
	dialed, _ := connectPair(t, NewLink(testDelay))
	require.NoError(t, dialed.SetDeadline(time.Now().Add(testDelay)))
	_, err := dialed.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, dialed.SetDeadline(time.Time{}))
	time.AfterFunc(testDelay, func() { dialed.Close() })
	_, err = dialed.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
}

// BenchmarkDelayError reports how much later than configured a byte arrives.
func BenchmarkDelayError(b *testing.B) {
	const delay = 2500 * time.Microsecond
	dialed, accepted := connectPair(b, NewLink(delay))
	var excess []time.Duration
	for b.Loop() {
		excess = append(excess, measureTransfer(b, dialed, accepted)-delay, measureTransfer(b, accepted, dialed)-delay)
	}
	slices.Sort(excess)
	b.ReportMetric(float64(excess[len(excess)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(excess[len(excess)*99/100].Microseconds()), "p99-µs")
}

func BenchmarkThroughput(b *testing.B) {
	dialed, accepted := connectPair(b, NewLink(40*time.Millisecond))
	go io.Copy(io.Discard, accepted) //nolint:errcheck // Ends when the connection closes.
	data := make([]byte, 64<<10)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		_, err := dialed.Write(data)
		require.NoError(b, err)
	}
}
