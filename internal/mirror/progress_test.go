package mirror

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
)

func TestMemoryLimitIgnoresTheMiddleOfATransaction(t *testing.T) {
	m, first := startTestMirror(t, Options{MaxMemory: 600})
	first.sendResponse(&api.SubscribeResponse{Records: []*api.MirrorRecord{newPut("allow/0", 11)}})
	first.sendResponse(first.newCommit(11, newDelete("allow/a", 11)))
	m.requireVersion("allow/0", 11)

	first.sendResponse(&api.SubscribeResponse{Records: []*api.MirrorRecord{newPut("allow/1", 12), newPut("allow/2", 12), newPut("allow/3", 12)}})
	m.requireError("allow/0", ErrMemoryLimit)
}

func TestStreamOutlastsAResponseThatArrivesSlowly(t *testing.T) {
	m := newTestMirror(t, Options{})
	first := m.streams[0]
	first.sendResponse(&api.SubscribeResponse{ClusterId: testCluster})
	for range 30 {
		m.advanceTime(time.Second)
		m.machine.ObserveProgress(first.id, m.now)
	}
	require.Len(t, m.streams, 1)
	first.sendResponse(first.newSnapshot(10, newPut("allow/a", 2)))
	m.requireVersion("allow/a", 2)
}
