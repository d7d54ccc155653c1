package mirror

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
)

const (
	testLease   = 5 * time.Second
	testCluster = "cluster"
)

// testMirror is a Machine with a Host that records its effects, and a manual clock.
type testMirror struct {
	t       *testing.T
	machine *Machine
	now     time.Duration
	state   *State
	streams []*testStream
}

// testStream is the node's end of one stream.
type testStream struct {
	mirror   *testMirror
	id       StreamID
	address  string
	start    *api.SubscribeStart
	requests []*api.SubscribeRequest
	// statesAtRequests holds the published State at each of requests.
	statesAtRequests []*State
	heartbeatTime    uint64
	isClosed         bool
	// position is that of the latest commit.
	position *api.MirrorPosition
}

func newTestMirror(t *testing.T, options Options) *testMirror {
	m := &testMirror{t: t, now: time.Hour}
	options.Host, options.Random = m, rand.New(rand.NewPCG(rand.Uint64(), 0))
	if options.Endpoints == nil {
		options.Endpoints = []string{"r1:1", "r2:1"}
	}
	if options.Prefixes == nil {
		options.Prefixes = []string{"allow/", "deny/"}
	}
	if options.MaxMemory == 0 {
		options.MaxMemory = 1 << 20
	}
	m.machine = NewMachine(options)
	m.machine.Tick(m.now)
	return m
}

// startTestMirror returns a mirror that has allow/a and deny/a at position 10.
func startTestMirror(t *testing.T, options Options) (*testMirror, *testStream) {
	m := newTestMirror(t, options)
	first := m.streams[0]
	first.sendResponse(first.newSnapshot(10, newPut("allow/a", 2), newPut("deny/a", 3)))
	m.requireVersion("deny/a", 3)
	return m, first
}

func (m *testMirror) PublishState(state *State) { m.state = state }

func (m *testMirror) OpenStream(id StreamID, address string, request *api.SubscribeRequest) {
	m.streams = append(m.streams, &testStream{mirror: m, id: id, address: address, start: request.Start, heartbeatTime: request.GetHeartbeatTime()})
}

func (m *testMirror) SendRequest(id StreamID, request *api.SubscribeRequest) {
	s := m.streams[id-1]
	require.False(m.t, s.isClosed)
	s.requests, s.statesAtRequests = append(s.requests, request), append(s.statesAtRequests, m.state)
	s.heartbeatTime = max(s.heartbeatTime, request.GetHeartbeatTime())
}

func (m *testMirror) CloseStream(id StreamID) { m.streams[id-1].isClosed = true }

// advanceTime runs every tick within duration.
func (m *testMirror) advanceTime(duration time.Duration) {
	end := m.now + duration
	for deadline := m.machine.GetDeadline(); deadline <= end; deadline = m.machine.GetDeadline() {
		m.now = max(m.now, deadline)
		m.machine.Tick(m.now)
		require.Greater(m.t, m.machine.GetDeadline(), m.now, "a tick must not be due again at once")
	}
	m.now = end
}

// waitForStream advances the time until the mirror opens a stream.
func (m *testMirror) waitForStream() *testStream {
	for count, end := len(m.streams), m.now+time.Minute; len(m.streams) == count; m.advanceTime(time.Millisecond) {
		require.Less(m.t, m.now, end, "no stream was opened")
	}
	return m.getLastStream()
}

func (m *testMirror) getLastStream() *testStream { return m.streams[len(m.streams)-1] }

func (m *testMirror) readVersion(key string) (uint64, error) {
	if err := m.state.GetRefusal(m.now); err != nil {
		return 0, err
	}
	record, _, err := m.state.GetRecord(key, m.now)
	if record == nil {
		return 0, err
	}
	return record.Version, nil
}

func (m *testMirror) requireVersion(key string, expected uint64) {
	m.t.Helper()
	version, err := m.readVersion(key)
	require.NoError(m.t, err)
	require.Equal(m.t, expected, version)
}

func (m *testMirror) requireError(key string, expected error) {
	m.t.Helper()
	_, err := m.readVersion(key)
	require.ErrorIs(m.t, err, expected)
}

func newPut(key string, version uint64) *api.MirrorRecord {
	return &api.MirrorRecord{Key: []byte(key), Value: []byte("value of " + key), Version: version}
}

func newDelete(key string, version uint64) *api.MirrorRecord {
	return &api.MirrorRecord{Key: []byte(key), Version: version, Deleted: true}
}

func newUnchanged(key string, version uint64) *api.MirrorRecord {
	return &api.MirrorRecord{Key: []byte(key), Version: version, Unchanged: true}
}

// newCommit uses position as both the index and the cursor, and answers the latest heartbeat as a live node.
func (s *testStream) newCommit(position uint64, records ...*api.MirrorRecord) *api.SubscribeResponse {
	s.position = &api.MirrorPosition{Index: position, Cursor: position}
	renewal := &api.Renewal{HeartbeatTime: s.heartbeatTime, LiveMs: 1800, SafeTimeAgeMs: new(uint64(0)), RenewAfterMs: 700}
	if !s.start.AllowStale {
		renewal.LeaseMs = uint32(testLease.Milliseconds())
	}
	return &api.SubscribeResponse{Records: records, Commit: s.position, Renewal: renewal}
}

func (s *testStream) newSnapshot(position uint64, records ...*api.MirrorRecord) *api.SubscribeResponse {
	response := s.newCommit(position, records...)
	response.Snapshot, response.Bounds = &api.SnapshotStart{ClusterId: testCluster, LineageId: "lineage"}, &api.StalenessBounds{}
	response.Digest = &api.MirrorDigest{RecordCount: uint64(len(records))}
	for _, record := range records {
		response.Digest.Checksum += computeChecksum(record)
	}
	return response
}

func (s *testStream) sendResponse(response *api.SubscribeResponse) {
	s.mirror.machine.ReceiveResponse(s.id, response, s.mirror.now)
}

func (s *testStream) endStream(err error) { s.mirror.machine.EndStream(s.id, err, s.mirror.now) }

// renewFor answers heartbeats for duration.
func (s *testStream) renewFor(duration time.Duration, edit func(*api.SubscribeResponse)) {
	const interval = 100 * time.Millisecond
	for range duration / interval {
		s.mirror.advanceTime(interval)
		response := s.newCommit(s.position.Index)
		if edit != nil {
			edit(response)
		}
		s.sendResponse(response)
	}
}

// markStale makes response that of a node without a writer.
func markStale(response *api.SubscribeResponse) {
	response.StaleReason, response.Renewal = "no writer", &api.Renewal{HeartbeatTime: response.Renewal.HeartbeatTime, RenewAfterMs: 700}
}

// getStateAtSurrender returns nil if the mirror has not surrendered.
func (s *testStream) getStateAtSurrender() *State {
	if index := slices.IndexFunc(s.requests, (*api.SubscribeRequest).GetSurrender); index >= 0 {
		return s.statesAtRequests[index]
	}
	return nil
}
