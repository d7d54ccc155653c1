package mirroring

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func TestWriteWakesOnlyItsMirrorsAndIsEncodedOnce(t *testing.T) {
	n := startTestNode(t)
	first, second, other := n.startMirror("a/", "shared/"), n.startMirror("sh"), n.startMirror("shared/x", "z")
	n.putValues("shared/key", "value", "unheld", "value")
	require.Equal(t, []bool{true, true, false}, []bool{first.isNotified, second.isNotified, other.isNotified})
	firstResponse, _ := first.TakeResponse()
	secondResponse, _ := second.TakeResponse()
	require.Len(t, firstResponse.Records, 1)
	require.Same(t, firstResponse.Records[0], secondResponse.Records[0])
	require.Zero(t, n.hub.GetStats().BacklogSize)
}

func TestLaterStepDoesNotWaitForTheNotificationsOfAFanOut(t *testing.T) {
	n := startTestNode(t)
	var holders []*testMirror
	for range 2 * notifyGroupSize {
		holders = append(holders, n.startMirror("shared/"))
	}
	other := n.startMirror("other/")
	var tasks []func()
	n.hub.options.StartTask = func(task func()) { tasks = append(tasks, task) }
	n.putValues("shared/key", "first")
	n.putValues("shared/key", "second", "other/key", "value")
	require.True(t, other.isNotified)
	require.False(t, holders[0].isNotified)

	require.Len(t, tasks, 1, "the second change joins the first one's response")
	tasks[0]()
	for _, holder := range holders {
		require.True(t, holder.isNotified)
		holder.receiveAll()
		require.Equal(t, "second", string(holder.records["shared/key"].Value))
	}
}

func TestTopicIndexFindsEveryPrefixOfAKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawText := func() (text string) {
		for range random.IntN(6) {
			text += "\x00ab\xff"[random.IntN(4):][:1]
		}
		return text
	}
	for range 200 {
		var index topicIndex
		var prefixes []string
		for range random.IntN(60) {
			prefixes = append(prefixes, drawText())
			index.addInterest(new(interest), []byte(prefixes[len(prefixes)-1]))
		}
		slices.Sort(prefixes)
		for range 50 {
			key, found := drawText(), []string{}
			for _, match := range slices.Backward(index.appendMatches(nil, []byte(key))) {
				found = append(found, match.prefix)
			}
			expected := slices.DeleteFunc(slices.Compact(append([]string{}, prefixes...)), func(prefix string) bool { return !strings.HasPrefix(key, prefix) })
			require.Equal(t, expected, found)
		}
	}
}

func TestPausedMirrorCostsBoundedMemoryAndGetsOnlyTheChangedValues(t *testing.T) {
	const maxBacklogSize, valueSize = 100 << 10, 1000
	n := newTestNode(t, batchtest.NewJournal(), maxBacklogSize)
	n.putValues("a/kept", strings.Repeat("k", valueSize), "a/deleted", "d")
	paused, running := n.startMirror("a/"), n.startMirror("a/")
	n.putValues("a/deleted", "-")
	for count := range 500 {
		n.putValues("a/hot", fmt.Sprintf("%0*d", valueSize, count))
		running.receiveAll()
		require.LessOrEqual(t, n.hub.GetStats().BacklogSize, maxBacklogSize)
	}
	paused.valueSize = 0
	paused.receiveAll()
	require.Equal(t, running.listValues(), paused.listValues())
	require.Equal(t, []int{valueSize, 2, 1}, []int{paused.valueSize, paused.receivedSnapshots, running.receivedSnapshots})
}

func TestEditOfALargeValueTravelsAsADelta(t *testing.T) {
	n := startTestNode(t)
	value := fmt.Sprint(rand.New(rand.NewPCG(1, 0)).Perm(3000))
	n.putValues("key", value)
	start := newStart("")
	start.AcceptDeltas = true
	accepting, plain := n.openMirror(start), n.startMirror("")
	accepting.receiveAll()
	n.appendTransaction("key", "first "+value)
	n.putValues("key", "second "+value)
	accepting.receiveAll()
	plain.receiveAll()
	require.Less(t, accepting.valueSize, len(value)+100)
	require.Greater(t, plain.valueSize, 3*len(value))
}

func TestMirrorAheadOfTheNodeWaitsAndIsThenRefused(t *testing.T) {
	n := startTestNode(t)
	openAhead := func(distance uint64) *testMirror {
		start := newStart("")
		start.ClusterId, start.Position = batchtest.ClusterID.String(), &api.MirrorPosition{Index: n.store.GetHead().Index + distance, Cursor: 1}
		return n.openMirror(start)
	}
	near, far := openAhead(1), openAhead(2)
	near.denial = errTestDenial // The next batch has its grant.
	n.advanceTime(0)
	near.receiveAll()
	require.Nil(t, near.applied)
	near.denial = nil
	n.putValues("key", "value")
	near.receiveAll()
	require.NotNil(t, near.applied)
	n.advanceTime(startTimeout)
	far.receiveAll()
	require.ErrorIs(t, far.err, servingstate.ErrUnavailable)
}

func TestMirrorOfARestoredClusterGetsEveryValueAgain(t *testing.T) {
	n := startTestNode(t)
	n.putValues("key", "value")
	start := newStart("")
	start.ClusterId, start.LineageId, start.HasRecords = "earlier", batchtest.ClusterID.String(), true
	start.Position = &api.MirrorPosition{Index: 1000, Cursor: n.journal.GetCursor()}
	m := n.openMirror(start)
	start.Position = nil
	n.advanceTime(0)
	m.receiveAll()
	require.Equal(t, len("value"), m.valueSize)
}

func TestBadRequestsAreRefused(t *testing.T) {
	n := startTestNode(t)
	for expected, starts := range map[error][]*api.SubscribeStart{
		ErrInvalid: {
			nil, newStart(), newStart(make([]string, MaxPrefixCount+1)...), newStart(strings.Repeat("k", 4097)),
			newStart(slices.Repeat([]string{strings.Repeat("k", 4096)}, 257)...), {Prefixes: [][]byte{nil}, Position: new(api.MirrorPosition)},
		},
		ErrOtherLineage: {{Prefixes: [][]byte{nil}, ClusterId: "other", LineageId: "other"}},
	} {
		for _, start := range starts {
			require.ErrorIs(t, (&testMirror{node: n, start: start}).openStream(), expected)
		}
	}
	for _, request := range []*api.SubscribeRequest{{Start: newStart("")}, {Applied: &api.MirrorPosition{Index: 99}}} {
		m := n.startMirror("")
		m.Receive(request)
		m.receiveAll()
		require.ErrorIs(t, m.err, ErrInvalid)
	}
}

func TestEarlierFormatServesOnlyMirrorsThatAllowStaleReads(t *testing.T) {
	n := newTestNode(t, batchtest.NewVersion1Journal(), 0)
	m := &testMirror{node: n, start: newStart("")}
	require.ErrorIs(t, m.openStream(), ErrNoLeases)
	m.start.AllowStale = true
	require.NoError(t, m.openStream())
}

func TestStaleNodeStartsMirrorsAndReportsEachStalePeriod(t *testing.T) {
	n := startTestNode(t)
	running := n.startMirror("")
	n.serving = &servingstate.State{StaleReason: "cut off", Liveness: &servingstate.Liveness{StaleCount: 1}}
	n.advanceTime(8 * time.Second)
	running.receiveAll()
	require.Equal(t, "cut off", running.latest.StaleReason)
	started := n.startMirror("")
	require.Equal(t, "cut off", started.latest.StaleReason)
	require.Zero(t, started.latest.Renewal.LeaseMs+started.latest.Renewal.LiveMs)

	for staleCount := range uint64(2) {
		n.serving = &servingstate.State{Liveness: &servingstate.Liveness{Live: true, StaleCount: staleCount + 1, LastStaleReason: "failover"}}
		n.putValues()
		running.receiveResponse()
	}
	require.Equal(t, "failover", running.latest.StaleReason)
	running.receiveAll()
	require.Empty(t, running.latest.StaleReason)
}

func TestStreamEndsWithARefusalOrWithoutHeartbeats(t *testing.T) {
	n := startTestNode(t)
	silent, running := n.startMirror(""), n.startMirror("")
	n.clock.Advance(heartbeatTimeout)
	running.sendHeartbeat()
	n.putValues()
	silent.receiveAll()
	running.receiveAll()
	require.ErrorContains(t, silent.err, "no heartbeat")
	require.NoError(t, running.err)
	n.serving = &servingstate.State{Refusal: servingstate.ErrStalenessBound, Liveness: n.serving.Liveness}
	n.advanceTime(0)
	running.receiveAll()
	require.ErrorIs(t, running.err, servingstate.ErrStalenessBound)
}

func TestBoundsOfTheMirrorsKeysArriveWithACommitThatConfirmationsAwait(t *testing.T) {
	n := startTestNode(t)
	m := n.startMirror("a/b/", "c/")
	for _, prefix := range []string{"a/", "a/c/", "b/", "c/d/"} {
		update, err := roster.NewPrefixBoundUpdate(n.store.GetHead().State, &peerpb.PrefixBound{Prefix: []byte(prefix), MaxStalenessNanos: int64(time.Second)}, 1)
		require.NoError(t, err)
		n.changeState(peerpb.DecodeStateRows(update.Changes)...)
	}
	require.Equal(t, []string{"a/b/", "c/"}, n.listLagging())
	m.receiveAll()
	expected := &api.StalenessBounds{Bounds: []*api.StalenessBound{{Prefix: []byte("a/"), MaxStalenessMs: 1000}, {Prefix: []byte("c/d/"), MaxStalenessMs: 1000}}}
	require.Equal(t, expected.String(), m.latest.Bounds.String())
	require.EqualValues(t, 500, m.latest.Renewal.RenewAfterMs)
}

func TestAuditReplacesAMirrorThatMissedADelete(t *testing.T) {
	n := startTestNode(t)
	n.putValues("a", "1", "b", "2")
	m := n.startMirror("")
	for _, expectedSnapshots := range []int{1, 2} {
		for range 2 * minAuditInterval / time.Second {
			m.sendHeartbeat()
			n.advanceTime(time.Second)
		}
		m.receiveAll()
		if expectedSnapshots == 2 {
			m.records["deleted"] = &api.MirrorRecord{Key: []byte("deleted"), Version: 1}
		}
		m.sendApplied()
		m.receiveAll()
		require.Equal(t, expectedSnapshots, m.receivedSnapshots)
	}
	require.Equal(t, 4, m.valueSize)
	require.EqualValues(t, 1, n.hub.GetStats().DigestMismatchCount)
}

func TestSnapshotsTakeTurnsAndPausedOnesPassTheirSlotsOn(t *testing.T) {
	n := startTestNode(t)
	n.putValues("a", strings.Repeat("a", maxResponseSize), "b", "b")
	running, resuming := n.startMirror(""), n.startMirror("")
	var mirrors []*testMirror
	for range 3 * snapshotSlotCount {
		mirrors = append(mirrors, n.openMirror(newStart("")))
	}
	require.NoError(t, resuming.openStream())
	n.advanceTime(0)
	for _, m := range append(mirrors, resuming) {
		m.receiveResponse()
	}
	require.Equal(t, 2*snapshotSlotCount+1, n.hub.GetStats().WaitingCount)
	n.putValues("b", "new")
	running.receiveAll()
	require.Equal(t, "new", running.listValues()["b"])
	last := mirrors[len(mirrors)-1]
	last.sendHeartbeat()
	last.receiveAll()
	require.True(t, last.latest != nil && last.latest.Snapshot == nil, "a waiting mirror gets an answer to its heartbeat")

	n.advanceTime(snapshotSlotTimeout)
	resuming.receiveAll()
	require.NotNil(t, resuming.applied)
	for _, m := range mirrors {
		m.receiveAll()
		require.Equal(t, running.listValues(), m.listValues())
	}
}

func TestDrainAsksOneMirrorAfterAnother(t *testing.T) {
	n := startTestNode(t)
	first, second := n.startMirror(""), n.startMirror("")
	require.Equal(t, 2*moveInterval, n.hub.BeginDrain("stopping"))
	n.advanceTime(0)
	require.Equal(t, []bool{true, false}, []bool{first.isNotified, second.isNotified})
	require.ErrorIs(t, (&testMirror{node: n, start: newStart("")}).openStream(), servingstate.ErrUnavailable)
	n.advanceTime(moveInterval)
	for _, m := range []*testMirror{first, second} {
		require.True(t, n.isNeeded)
		m.receiveAll()
		require.Equal(t, "stopping", m.latest.MoveReason)
		m.Receive(&api.SubscribeRequest{Surrender: true})
		m.receiveAll()
		require.ErrorIs(t, m.err, io.EOF)
		m.Close()
		n.advanceTime(0)
	}
	require.False(t, n.isNeeded)
}
