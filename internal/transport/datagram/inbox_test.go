package datagram

import (
	"bytes"
	"io"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// The sender of a large push holds its session's mutex and fills its congestion window. Reports share the event loop with it.
func TestLargePushDelaysNoReport(t *testing.T) {
	pusher, follower := openConnPair(t, "127.0.0.1:0", nil)
	reporter, voter := openConnPair(t, "127.0.0.1:0", nil)
	var reportCount messageCounter
	voter.SetMessageHandler(&reportCount)

	push, pushErrors := bytes.Repeat([]byte("batch"), 4<<20), make(chan error, 1)
	follower.mutex.Lock()
	unlockFollower := sync.OnceFunc(follower.mutex.Unlock)
	defer unlockFollower() // After a failure, the cleanup needs the mutex.
	go func() {
		_, err := pusher.Write(push)
		pushErrors <- err
	}()
	waitUntil(t, "datagrams of the push wait for their session", func() bool {
		follower.inbox.mutex.Lock()
		defer follower.inbox.mutex.Unlock()
		return follower.inbox.isRunning
	})
	for expectedCount := int64(1); expectedCount <= 20; expectedCount++ {
		waitUntil(t, "a report has arrived", func() bool { return reporter.SendMessage([]byte("report")) && reportCount.Load() >= expectedCount })
	}
	transferBytes(t, reporter, voter, 1000)
	require.Empty(t, pushErrors, "the push has ended before the reports")

	unlockFollower()
	received := make([]byte, len(push))
	_, err := io.ReadFull(follower, received)
	require.NoError(t, err)
	require.NoError(t, <-pushErrors)
	require.True(t, bytes.Equal(push, received))
}
