package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// A voter that hears two processes of one name echoes an earlier report after a later one (K464).
func TestEchoOfAnEarlierReportIsNoContact(t *testing.T) {
	own, sender := &consensus.Report{Incarnation: batch.Incarnation{1}}, batch.Incarnation{2}
	var history contactHistory
	deliverEcho := func(echo consensus.Echo) {
		history.runningTime += time.Second
		echo.Incarnation = own.Incarnation
		history.recordReport(&consensus.Report{Incarnation: sender, Timestamp: history.runningTime, Echo: echo}, own)
	}
	deliverEcho(consensus.Echo{Timestamp: 10})
	deliverEcho(consensus.Echo{Timestamp: 20})
	deliverEcho(consensus.Echo{Timestamp: 40, IsDuplicate: true})
	deliverEcho(consensus.Echo{Timestamp: 30})
	require.Equal(t, 2*time.Second, history.senders[sender].echoTime)
	deliverEcho(consensus.Echo{Timestamp: 50})
	require.Equal(t, 5*time.Second, history.senders[sender].echoTime)
}
