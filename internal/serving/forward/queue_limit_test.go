package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/txn"
)

func TestQueueShrinksWhileWritesWaitAndGrowsBack(t *testing.T) {
	session, now := NewSession(1), time.Duration(0)
	request := Request{Transaction: txn.New(txn.NewPut([]byte("key"), nil))}
	measureLimit := func() int {
		for session.Submit(request, nil, now) != 0 {
			continue
		}
		count := session.GetPendingCount()
		session.CancelAll(errStopped)
		return count
	}
	runTicks := func(duration time.Duration) {
		for end := now + duration; now < end; now += tickInterval {
			session.Tick(now)
		}
	}

	session.Submit(request, nil, now)
	runTicks(maxQueueDelay)
	require.Equal(t, MaxPendingCount, measureLimit())

	session.Submit(request, nil, now)
	runTicks(SendTimeout)
	require.Equal(t, minPendingLimit, measureLimit())

	runTicks(10 * time.Second)
	require.Equal(t, MaxPendingCount, measureLimit())
}
