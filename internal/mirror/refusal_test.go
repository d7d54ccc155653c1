package mirror

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/mirror/recordset"
)

// K560: the View of a MirrorUpdate calls GetRecord and ScanPrefix without GetRefusal.
func TestRefusingStateShowsNoRecordAndNoAbsence(t *testing.T) {
	const maxMemory = 1000
	for expected, refuseReads := range map[error]func(*testStream){
		ErrLeaseExpired:     func(s *testStream) { s.mirror.advanceTime(testLease) },
		ErrPermissionDenied: func(s *testStream) { s.sendResponse(&api.SubscribeResponse{Denial: "no grant for deny/"}) },
		ErrMemoryLimit: func(s *testStream) {
			s.sendResponse(s.newCommit(11, &api.MirrorRecord{Key: []byte("allow/b"), Value: make([]byte, maxMemory), Version: 11}))
		},
	} {
		m, first := startTestMirror(t, Options{MaxMemory: maxMemory})
		refuseReads(first)
		_, _, err := m.state.GetRecord("deny/a", m.now)
		require.ErrorIs(t, err, expected)
		err = m.state.ScanPrefix("deny/", m.now, func(*recordset.Record, time.Duration) bool { return true })
		require.ErrorIs(t, err, expected)
	}
}

// K561: a status has no denial_index, so a node that lacks the withdrawal accepts the next stream.
func TestDenialEndsOnlyWithALaterSafeTime(t *testing.T) {
	m, first := startTestMirror(t, Options{AllowStale: true})
	first.endStream(errUnavailable)
	m.waitForStream().endStream(status.Error(codes.PermissionDenied, "no grant for deny/"))
	denialTime := m.now

	lagging := m.waitForStream()
	snapshot := lagging.newSnapshot(10, newUnchanged("allow/a", 2), newUnchanged("deny/a", 3))
	snapshot.Renewal.SafeTimeAgeMs = new(uint64((m.now - denialTime).Milliseconds() + 1))
	lagging.sendResponse(snapshot)
	m.requireError("allow/a", ErrPermissionDenied)
	lagging.renewFor(time.Second, markStale)
	m.requireError("allow/a", ErrPermissionDenied)

	lagging.sendResponse(lagging.newCommit(12))
	m.requireVersion("allow/a", 2)
}

// K562: a restored cluster denies every mirror until its review is approved.
func TestRefusalNamesTheLatestLastingCause(t *testing.T) {
	m, first := startTestMirror(t, Options{Endpoints: []string{"r1:1"}, ClusterID: testCluster})
	first.endStream(errUnavailable)
	m.waitForStream().endStream(status.Error(codes.PermissionDenied, "the cluster admits only its reviewer"))
	m.waitForStream().endStream(errUnavailable)
	m.requireError("allow/a", ErrPermissionDenied)

	restored := m.waitForStream()
	snapshot := restored.newSnapshot(1000)
	snapshot.Snapshot.ClusterId = "restored"
	restored.sendResponse(snapshot)
	m.requireError("allow/a", ErrClusterChanged)
}

func TestPinnedStaleMirrorRefusesOnceARestoreHasReplacedItsCluster(t *testing.T) {
	m, first := startTestMirror(t, Options{AllowStale: true, ClusterID: testCluster})
	first.endStream(errUnavailable)
	m.waitForStream().sendForeignSnapshot()
	m.requireVersion("allow/a", 2)

	restored := m.waitForStream()
	restored.sendResponse(&api.SubscribeResponse{ClusterId: "restored"})
	snapshot := restored.newSnapshot(1000)
	snapshot.Snapshot.ClusterId = "restored"
	restored.sendResponse(snapshot)
	m.requireError("allow/a", ErrClusterChanged)

	oldReplica := m.waitForStream()
	snapshot = oldReplica.newSnapshot(10, newUnchanged("allow/a", 2), newUnchanged("deny/a", 3))
	markStale(snapshot)
	oldReplica.sendResponse(snapshot)
	m.requireError("allow/a", ErrClusterChanged)
}

func TestDenialOfAStaleNodeLeadsToTheNextEndpoint(t *testing.T) {
	denyAsStaleNode := func(s *testStream) {
		s.sendResponse(&api.SubscribeResponse{ClusterId: testCluster, StaleReason: "no writer"})
		s.endStream(status.Error(codes.PermissionDenied, "no grant for deny/"))
	}
	m := newTestMirror(t, Options{})
	denyAsStaleNode(m.streams[0])
	require.True(t, IsTemporary(m.state.GetRefusal(m.now)), "OpenMirror would fail")
	second := m.waitForStream()
	require.Equal(t, "r2:1", second.address)
	denyAsStaleNode(second)
	m.requireError("allow/a", ErrPermissionDenied)

	denyAsStaleNode(m.waitForStream())
	live := m.waitForStream()
	require.Equal(t, "r2:1", live.address)
	live.sendResponse(live.newSnapshot(10, newPut("allow/a", 2)))
	m.requireVersion("allow/a", 2)
}
