package mirror

import (
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/mirror/recordset"
	"github.com/dosmark/tidemark/internal/model/delta"
)

var errUnavailable = status.Error(codes.Unavailable, "connection reset")

func TestStagedRecordsAppearOnlyWithTheirCommit(t *testing.T) {
	m, s := startTestMirror(t, Options{})
	s.sendResponse(&api.SubscribeResponse{Records: []*api.MirrorRecord{newDelete("deny/a", 11)}, StaleReason: "a State is published"})
	m.requireVersion("deny/a", 3)
	s.sendResponse(s.newCommit(11, newPut("deny/b", 11)))
	m.requireVersion("deny/a", 0)
	m.requireVersion("deny/b", 11)

	catchUp := s.newSnapshot(20, newUnchanged("allow/a", 2), newPut("deny/c", 15))
	s.sendResponse(&api.SubscribeResponse{Snapshot: catchUp.Snapshot, Records: catchUp.Records})
	m.requireVersion("deny/b", 11)
	m.requireVersion("deny/c", 0)
	catchUp.Snapshot, catchUp.Records = nil, nil
	s.sendResponse(catchUp)
	m.requireVersion("deny/b", 0)
	m.requireVersion("deny/c", 15)
	require.Equal(t, "value of allow/a", string(m.state.Records.GetRecord("allow/a").Value))
}

func TestAcknowledgementFollowsThePublication(t *testing.T) {
	m, s := startTestMirror(t, Options{})
	response := s.newCommit(11, newDelete("allow/a", 11))
	response.Acknowledge = true
	s.sendResponse(response)
	require.EqualValues(t, 11, s.requests[0].Applied.Index)
	require.EqualValues(t, 11, s.statesAtRequests[0].Index)

	s.sendResponse(&api.SubscribeResponse{Records: []*api.MirrorRecord{newPut("allow/b", 12)}})
	m.advanceTime(time.Second)
	require.EqualValues(t, 11, s.requests[1].Applied.Index)
	require.True(t, isSameDigest(s.requests[1].Digest, m.state.Records))
}

func TestLeaseCountsFromTheHeartbeat(t *testing.T) {
	m := newTestMirror(t, Options{})
	m.requireError("allow/a", ErrLeaseExpired)
	s := m.streams[0]
	delayed := s.newSnapshot(10, newPut("allow/a", 2))
	m.now += 2 * time.Second
	s.sendResponse(delayed)
	require.Equal(t, silenceReason, m.state.GetStaleReason(m.now))
	m.now += testLease - 2*time.Second - 1 // The process is suspended, so no timer runs.
	m.requireVersion("allow/a", 2)
	m.now++
	m.requireError("allow/a", ErrLeaseExpired)
}

func TestStaleReadsOutlastTheLeaseButNoBound(t *testing.T) {
	m, s := startTestMirror(t, Options{AllowStale: true})
	response := s.newCommit(11)
	response.Bounds = &api.StalenessBounds{Bounds: []*api.StalenessBound{{Prefix: []byte("deny/x/"), MaxStalenessMs: 20_000}}}
	response.Renewal.SafeTimeAgeMs = nil
	s.sendResponse(response)
	m.advanceTime(20*time.Second - 1)
	require.NotEmpty(t, m.state.GetStaleReason(m.now))
	m.requireVersion("deny/x/1", 0)
	stateBefore := m.state
	m.advanceTime(1)
	require.NotSame(t, stateBefore, m.state, "watches are woken")
	m.requireError("deny/x/1", ErrStalenessBound)
	m.requireVersion("deny/a", 3)
	visitAll := func(*recordset.Record, time.Duration) bool { return true }
	require.ErrorIs(t, m.state.ScanPrefix("deny/", m.now, visitAll), ErrStalenessBound)
	require.NoError(t, m.state.ScanPrefix("allow/", m.now, visitAll))
	require.ErrorIs(t, m.state.GetWholeRefusal(m.now), ErrStalenessBound)
}

func TestKeyOutsideThePrefixesIsAnError(t *testing.T) {
	m, _ := startTestMirror(t, Options{Prefixes: []string{"deny/", "allow/", "allow/b/", "z"}})
	for _, key := range []string{"", "a", "allow", "allow0", "deny", "y"} {
		m.requireError(key, ErrNotMirrored)
		require.ErrorIs(t, m.state.ScanPrefix(key, m.now, nil), ErrNotMirrored)
	}
	for _, key := range []string{"allow/", "allow/c", "deny/b", "z", "zz"} {
		m.requireVersion(key, 0)
	}
}

func TestKeyEndsWithItsTTL(t *testing.T) {
	m, s := startTestMirror(t, Options{AllowStale: true})
	sendClock := func(lower uint64, upper *uint64) {
		record := newPut("allow/t", 11)
		record.TtlDeadlineMs = new(uint64(13_000))
		response := s.newCommit(11, record)
		response.Renewal.MinTtlClockMs, response.Renewal.MaxTtlClockMs = lower, upper
		s.sendResponse(response)
	}
	sendClock(9_900, new(uint64(10_000)))
	m.now += 2990 * time.Millisecond
	m.requireVersion("allow/t", 11)
	m.now += 8 * time.Millisecond // The allowance for drift is 3 ms.
	m.requireVersion("allow/t", 0)

	sendClock(12_000, nil)
	m.requireError("allow/t", ErrTTLUnknown)
	m.requireVersion("allow/a", 2)
	m.now += 1002 * time.Millisecond
	m.requireVersion("allow/t", 0)
}

// The first hazard of I18: R1 counts the lease until it ends or is surrendered.
func TestMovingMirrorSurrendersOnlyWhatNoReadUses(t *testing.T) {
	m, first := startTestMirror(t, Options{})
	first.sendResponse(&api.SubscribeResponse{MoveReason: "the node is stopping"})
	second := m.getLastStream()
	require.Equal(t, "r2:1", second.address)
	require.True(t, second.start.HasRecords)
	second.sendResponse(&api.SubscribeResponse{})
	first.renewFor(time.Second, nil)
	require.Nil(t, first.getStateAtSurrender())

	snapshot := second.newSnapshot(11, newUnchanged("allow/a", 2))
	snapshot.Renewal.LeaseMs = 3500
	second.sendResponse(snapshot)
	require.EqualValues(t, 11, m.state.Index, "the second stream's commit must not wait for the first stream")
	require.Nil(t, first.getStateAtSurrender())
	first.sendResponse(first.newCommit(11, newDelete("deny/a", 11)))
	require.Equal(t, time.Duration(second.heartbeatTime)+3500*time.Millisecond, first.getStateAtSurrender().leaseEnd)
	require.EqualValues(t, 11, first.getStateAtSurrender().Index)
	require.True(t, first.isClosed)
	require.Zero(t, m.state.StaleCount)
}

func TestMirrorNeverGoesBack(t *testing.T) {
	m, first := startTestMirror(t, Options{})
	first.sendResponse(&api.SubscribeResponse{MoveReason: "the node is stopping"})
	second := m.getLastStream()
	first.sendResponse(first.newCommit(13, newDelete("allow/a", 12)))
	second.sendResponse(second.newSnapshot(11, newUnchanged("allow/a", 2), newPut("deny/b", 11)))
	require.True(t, first.isClosed)
	require.EqualValues(t, 13, m.state.Cursor)
	m.requireVersion("allow/a", 0)
	second.sendResponse(second.newCommit(14, newDelete("allow/a", 12), newPut("deny/c", 14)))
	m.requireVersion("allow/a", 0)
	m.requireVersion("deny/c", 14)
}

func TestLostStreamKeepsItsLeaseAndMarksReadsStale(t *testing.T) {
	m, first := startTestMirror(t, Options{})
	first.sendResponse(&api.SubscribeResponse{Records: []*api.MirrorRecord{newDelete("deny/a", 11)}})
	first.endStream(errUnavailable)
	require.Contains(t, m.state.GetStaleReason(m.now), "connection reset")
	require.Nil(t, first.getStateAtSurrender())

	second := m.waitForStream()
	m.requireVersion("deny/a", 3)
	require.EqualValues(t, 10, second.start.Position.Index)
	second.sendResponse(second.newSnapshot(10, newUnchanged("allow/a", 2), newUnchanged("deny/a", 3)))
	require.Empty(t, m.state.GetStaleReason(m.now))
	require.EqualValues(t, 1, m.state.StaleCount)
}

// The third hazard of I18.
func TestLostGrantFailsEveryRead(t *testing.T) {
	for _, allowsStale := range []bool{false, true} {
		m, first := startTestMirror(t, Options{AllowStale: allowsStale})
		first.sendResponse(&api.SubscribeResponse{Denial: "no grant for deny/", DenialIndex: 12})
		require.ErrorIs(t, first.getStateAtSurrender().GetRefusal(m.now), ErrPermissionDenied)
		m.waitForStream().endStream(status.Error(codes.PermissionDenied, "no grant for deny/"))
		granted := m.waitForStream()
		require.EqualValues(t, 12, granted.start.Position.Index)
		m.requireError("allow/a", ErrPermissionDenied)
		m.requireError("deny/absent", ErrPermissionDenied)
		granted.sendResponse(granted.newSnapshot(12, newUnchanged("allow/a", 2)))
		m.requireVersion("allow/a", 2)
	}
}

func TestGrantThatWasLostWithoutAStreamFailsEveryRead(t *testing.T) {
	m, first := startTestMirror(t, Options{AllowStale: true})
	first.endStream(errUnavailable)
	m.waitForStream().endStream(status.Error(codes.PermissionDenied, "no grant for deny/"))
	m.requireError("allow/a", ErrPermissionDenied)
}

func TestDifferingRecordsAreNotCommittedAndAreCopiedAgain(t *testing.T) {
	for name, corrupt := range map[string]func(*api.SubscribeResponse){
		"a record is missing":          func(response *api.SubscribeResponse) { response.Records = nil },
		"a version differs":            func(response *api.SubscribeResponse) { response.Records[0] = newPut("allow/a", 4) },
		"an unchanged record is wrong": func(response *api.SubscribeResponse) { response.Records[0] = newUnchanged("allow/a", 5) },
	} {
		m, s := startTestMirror(t, Options{})
		response := s.newSnapshot(20, newUnchanged("allow/a", 2))
		corrupt(response)
		s.sendResponse(response)
		require.EqualValues(t, 10, m.state.Cursor, name)
		require.False(t, m.waitForStream().start.HasRecords, name)
	}
}

func TestDeltaIsCheckedAgainstItsChecksum(t *testing.T) {
	newDelta := func(version uint64, base, value string) *api.MirrorRecord {
		encoded, isEncoded := delta.AppendEncoded(nil, []byte(base), []byte(value), 1000)
		require.True(t, isEncoded)
		return &api.MirrorRecord{Key: []byte("allow/b"), Version: version, Delta: encoded, ValueSize: uint32(len(value)), ValueChecksum: crc32.ChecksumIEEE([]byte(value))}
	}
	base := strings.Repeat("0123456789", 20)
	m, s := startTestMirror(t, Options{})
	s.sendResponse(s.newCommit(13, &api.MirrorRecord{Key: []byte("allow/b"), Value: []byte(base), Version: 11}, newDelta(12, base, base+"a"), newDelta(13, base+"a", base+"ab")))
	require.Equal(t, base+"ab", string(m.state.Records.GetRecord("allow/b").Value))

	otherBase := strings.Repeat("abcdefghij", 20)
	s.sendResponse(s.newCommit(14, newDelta(14, otherBase, otherBase+"c")))
	m.requireVersion("allow/b", 13)
	require.False(t, m.waitForStream().start.HasRecords)
}

func TestMalformedResponseEndsTheStream(t *testing.T) {
	for name, corrupt := range map[string]func(*api.SubscribeResponse){
		"older commit":      func(response *api.SubscribeResponse) { response.Commit.Cursor = 9 },
		"future heartbeat":  func(response *api.SubscribeResponse) { response.Renewal.HeartbeatTime++ },
		"renewal by itself": func(response *api.SubscribeResponse) { response.Commit = nil },
		"foreign key":       func(response *api.SubscribeResponse) { response.Records[0].Key = []byte("other") },
	} {
		m, s := startTestMirror(t, Options{})
		response := s.newCommit(11, newPut("allow/a", 11))
		corrupt(response)
		s.sendResponse(response)
		require.True(t, s.isClosed, name)
		m.requireVersion("allow/a", 2)
	}
}

func TestMemoryLimitFailsReadsUntilTheRecordsFit(t *testing.T) {
	m, first := startTestMirror(t, Options{MaxMemory: 1000})
	large := newPut("deny/b", 11)
	large.Value = make([]byte, 1000)
	first.sendResponse(first.newCommit(11, large))
	m.requireError("allow/a", ErrMemoryLimit)
	require.ErrorIs(t, first.getStateAtSurrender().GetRefusal(m.now), ErrMemoryLimit)
	require.Zero(t, m.state.Records.Size)

	second := m.waitForStream()
	require.False(t, second.start.HasRecords)
	second.sendResponse(second.newSnapshot(12, newPut("deny/a", 3)))
	m.requireVersion("deny/a", 3)
}

func TestRestoredClusterReplacesTheStateAndItsLeases(t *testing.T) {
	newRestoredSnapshot := func(s *testStream, cursor uint64) *api.SubscribeResponse {
		response := s.newSnapshot(cursor, newPut("allow/a", 1))
		response.Snapshot.ClusterId, response.Commit.Index = "restored", 2
		return response
	}
	m, first := startTestMirror(t, Options{})
	first.endStream(errUnavailable)
	behind := m.waitForStream()
	behind.sendResponse(newRestoredSnapshot(behind, 9))
	require.Equal(t, testCluster, m.state.ClusterID)

	restored := m.waitForStream()
	response := newRestoredSnapshot(restored, 1000)
	response.Renewal.LeaseMs = 0
	restored.sendResponse(response)
	require.Equal(t, "restored", m.state.ClusterID)
	m.requireError("allow/a", ErrLeaseExpired)
	restored.sendResponse(restored.newCommit(1000))
	m.requireVersion("allow/a", 1)
	m.requireVersion("deny/a", 0)

	pinned, first := startTestMirror(t, Options{ClusterID: testCluster, Endpoints: []string{"r1:1"}})
	first.endStream(errUnavailable)
	restored = pinned.waitForStream()
	restored.sendResponse(newRestoredSnapshot(restored, 1000))
	require.Contains(t, pinned.state.GetStaleReason(pinned.now), ErrClusterChanged.Error())
	pinned.now += testLease
	pinned.requireError("allow/a", ErrClusterChanged)
}

func TestLastingErrorCountsOnlyAfterEveryEndpoint(t *testing.T) {
	m, unimplemented := newTestMirror(t, Options{}), status.Error(codes.Unimplemented, "unknown method")
	m.streams[0].endStream(unimplemented)
	require.True(t, IsTemporary(m.state.GetRefusal(m.now)))
	m.waitForStream().endStream(unimplemented)
	m.requireError("allow/a", errors.ErrUnsupported)
}

func TestStalePeriodIsCountedEvenIfNoTickSawIt(t *testing.T) {
	m, s := startTestMirror(t, Options{})
	m.now += 2 * time.Second
	m.machine.ReceiveResponse(s.id, &api.SubscribeResponse{}, m.now)
	s.sendResponse(s.newCommit(10))
	require.Empty(t, m.state.GetStaleReason(m.now))
	require.EqualValues(t, 1, m.state.StaleCount)
}

func TestFailoverOpensNoStream(t *testing.T) {
	m, s := startTestMirror(t, Options{})
	s.renewFor(10*time.Second, nil)
	s.renewFor(1500*time.Millisecond, markStale)
	require.Equal(t, "no writer", m.state.GetStaleReason(m.now))
	m.requireVersion("allow/a", 2)
	s.renewFor(10*time.Second, nil)
	require.Len(t, m.streams, 1)
}

func TestMirrorLeavesAStaleOrSilentNodeBeforeItsLeaseEnds(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		m, first := startTestMirror(t, Options{})
		for len(m.streams) == 1 {
			if m.advanceTime(10 * time.Millisecond); !isSilent {
				first.renewFor(100*time.Millisecond, markStale)
			}
		}
		require.NoError(t, m.state.GetRefusal(m.now+time.Second))
		second := m.streams[1]
		second.sendResponse(second.newSnapshot(12))
		require.True(t, first.isClosed)
		require.Empty(t, m.state.GetStaleReason(m.now))
	}
}

func TestSearchSlowsDownWhileEveryNodeIsStale(t *testing.T) {
	m, first := startTestMirror(t, Options{AllowStale: true})
	for range 1200 {
		first.renewFor(100*time.Millisecond, markStale)
		if candidate := m.getLastStream(); candidate != first && !candidate.isClosed {
			candidate.sendResponse(&api.SubscribeResponse{StaleReason: "no writer"})
			require.True(t, candidate.isClosed, "a stale candidate sends no snapshot")
		}
	}
	require.False(t, first.isClosed)
	require.InDelta(t, 22, len(m.streams), 10)
}

func TestMirrorWaitsLongerForOverloadedNodes(t *testing.T) {
	const responseDelay = 5 * time.Second
	m := newTestMirror(t, Options{})
	for isAnswered := false; !isAnswered; {
		m.advanceTime(10 * time.Millisecond)
		require.Less(t, len(m.streams), 10)
		for _, s := range m.streams {
			if !s.isClosed && m.now-time.Duration(s.heartbeatTime) >= responseDelay {
				s.sendResponse(s.newSnapshot(10))
				isAnswered = true
			}
		}
	}
	require.EqualValues(t, 10, m.state.Cursor)
}

func TestMirrorsSpreadFromOneAddress(t *testing.T) {
	const mirrorCount = 900
	replicas, counts := []string{"r1:1", "r2:1", "r3:1"}, map[string]int{}
	for range mirrorCount {
		m := newTestMirror(t, Options{Endpoints: replicas[:1]})
		for index := 0; index < len(m.streams); index++ {
			m.streams[index].sendResponse(&api.SubscribeResponse{ClusterId: testCluster, NodeAddresses: replicas})
		}
		last := m.getLastStream()
		require.Equal(t, last != m.streams[0], m.streams[0].isClosed, "the endpoint need not send its snapshot")
		last.sendResponse(last.newSnapshot(10))
		last.renewFor(time.Second, nil)
		counts[m.getLastStream().address]++
	}
	for _, replica := range replicas {
		require.InDelta(t, mirrorCount/3, counts[replica], mirrorCount/9)
	}
}

func TestUnreachableNodesBehindALoadBalancerDelayNothing(t *testing.T) {
	m := newTestMirror(t, Options{Endpoints: []string{"balancer:1"}})
	first := m.streams[0]
	first.sendResponse(&api.SubscribeResponse{ClusterId: testCluster, NodeAddresses: []string{"r1:1", "r2:1"}})
	first.sendResponse(first.newSnapshot(10))
	m.requireVersion("allow/a", 0)
	first.renewFor(20*time.Second, nil)
	require.Len(t, m.streams, 2)
	require.True(t, m.streams[1].isClosed)
	first.endStream(errUnavailable)
	require.Equal(t, "balancer:1", m.waitForStream().address)
}

func TestMirrorsOfAFailedNodeReturnWithJitter(t *testing.T) {
	const bucketCount, mirrorCount = 4, 400
	counts := map[time.Duration]int{}
	for range mirrorCount {
		m, first := startTestMirror(t, Options{})
		first.endStream(errUnavailable)
		counts[(m.machine.GetDeadline()-m.now)*bucketCount/maxReconnectDelay]++
	}
	require.Len(t, counts, bucketCount, fmt.Sprint(counts))
}

func TestCloseSurrendersAfterTheLastRead(t *testing.T) {
	m, s := startTestMirror(t, Options{AllowStale: true})
	m.machine.Close(m.now)
	require.ErrorIs(t, s.getStateAtSurrender().GetRefusal(m.now), ErrClosed)
	m.advanceTime(time.Minute)
	require.Len(t, m.streams, 1)
}
