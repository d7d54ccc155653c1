package mirroring

import (
	"errors"
	"hash/crc32"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/delta"
	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/ttlclock"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// testNode is a hub with a real store, and a model of the state at each cursor.
type testNode struct {
	t       testing.TB
	clock   clock.Manual
	journal *batchtest.Journal
	store   *store.Store
	hub     *Hub
	serving *servingstate.State
	// safeTime follows the clock at each batch.
	safeTime time.Duration
	mayGrant bool
	isNeeded bool
	policy   access.Policy
	states   map[uint64]map[string]string
}

func newTestNode(t testing.TB, journal *batchtest.Journal, maxBacklogSize int) *testNode {
	n := &testNode{t: t, journal: journal, mayGrant: true, states: map[uint64]map[string]string{}}
	n.serving = &servingstate.State{Liveness: &servingstate.Liveness{Live: true}}
	n.clock.Advance(time.Minute)
	var err error
	n.store, err = store.Open(store.Options{FS: faultfs.NewMemory(1), Directory: "store", Clock: &n.clock})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, n.store.Close()) })
	n.hub = NewHub(Options{
		Store: n.store.Reader, Clock: &n.clock, TTLClock: new(ttlclock.Estimator), Lessor: n, Notify: func() {}, MaxBacklogSize: maxBacklogSize,
		GetServingState: func() *servingstate.State { return n.serving },
		GetSafeTime:     func() time.Duration { return n.safeTime },
		GetPolicy:       func() access.Policy { return n.policy },
	})
	n.sealBatch()
	return n
}

func startTestNode(t testing.TB) *testNode { return newTestNode(t, batchtest.NewJournal(), 0) }

// ObserveHead saves every round in advance while mayGrant.
func (n *testNode) ObserveHead(_ *store.Head, isNeeded bool, _ uint64, _ time.Duration) roster.LessorState {
	state := roster.LessorState{MustReport: true}
	if n.isNeeded = isNeeded; n.mayGrant && isNeeded {
		state.Round = math.MaxUint64
	}
	return state
}

func (n *testNode) sealBatch() {
	n.journal.AdvanceTime(0, time.Unix(1, 0))
	require.NoError(n.t, n.store.Apply(n.journal.Seal(nil)))
	n.safeTime = n.clock.GetElapsed()
	state := map[string]string{}
	for key, record := range n.journal.Records {
		state[key] = string(record.Value)
	}
	n.states[n.journal.GetCursor()] = state
}

// putValues saves one transaction from pairs of a key and a value, and advances the hub. The value "-" deletes.
func (n *testNode) putValues(pairs ...string) {
	n.appendTransaction(pairs...)
	n.sealBatch()
	n.hub.Advance()
}

func (n *testNode) appendTransaction(pairs ...string) {
	var writes []batchtest.Write
	for pair := range slices.Chunk(pairs, 2) {
		writes = append(writes, batchtest.Write{Key: pair[0], Value: []byte(pair[1])})
		if pair[1] == "-" {
			writes[len(writes)-1].Value = nil
		}
	}
	n.journal.AppendTransaction(batch.Entry{}, writes...)
}

func (n *testNode) changeState(changes ...clusterstate.Change) *peerpb.LessorPosition {
	n.journal.ChangeState(changes...)
	n.sealBatch()
	return n.advanceTime(0)
}

func (n *testNode) requestReport() *peerpb.LessorPosition {
	return n.changeState(clusterstate.Change{Table: clusterstate.ReportRequests, Key: "waiter"})
}

func (n *testNode) advanceTime(duration time.Duration) *peerpb.LessorPosition {
	n.clock.Advance(duration)
	position, _ := n.hub.Advance()
	return position
}

// listLagging requests a report, which must reach the head.
func (n *testNode) listLagging() (prefixes []string) {
	position := n.requestReport()
	require.Equal(n.t, n.store.GetHead().Index, position.Index)
	for _, lagging := range position.Lagging {
		prefixes = append(prefixes, string(lagging.Prefix))
	}
	return prefixes
}

// changePolicy makes the hub check the grants at its next step.
func (n *testNode) changePolicy() {
	n.policy = access.Policy{Revocations: new(clusterstate.State).ApplyChanges(clusterstate.Change{Key: "k", Value: "v"}).GetRows(clusterstate.Settings)}
}

// testMirror follows the rules of api.SubscribeResponse, and compares each commit with the model.
type testMirror struct {
	*Subscription
	node                   *testNode
	start                  *api.SubscribeStart
	client                 admission.Client
	denial, err            error
	isNotified             bool
	hasBeenReleased        bool
	records, staged        map[string]*api.MirrorRecord
	isInSnapshot           bool
	stagedCursor           uint64
	applied                *api.MirrorPosition
	leaseDeadline          time.Duration
	latest                 *api.SubscribeResponse
	valueSize, recordCount int
	receivedSnapshots      int
}

func newStart(prefixes ...string) *api.SubscribeStart {
	start := new(api.SubscribeStart)
	for _, prefix := range prefixes {
		start.Prefixes = append(start.Prefixes, []byte(prefix))
	}
	return start
}

// openMirror returns a mirror that has received nothing.
func (n *testNode) openMirror(start *api.SubscribeStart) *testMirror {
	m := &testMirror{node: n, start: start}
	require.NoError(n.t, m.openStream())
	return m
}

// startMirror returns a mirror that has its snapshot.
func (n *testNode) startMirror(prefixes ...string) *testMirror {
	m := n.openMirror(newStart(prefixes...))
	n.hub.Advance()
	m.receiveAll()
	require.NotNil(n.t, m.applied)
	return m
}

func (m *testMirror) openStream() (err error) {
	m.err, m.staged, m.applied = nil, nil, nil
	m.Subscription, err = m.node.hub.Open(&api.SubscribeRequest{Start: m.start, HeartbeatTime: m.readClock()}, Caller{
		Client: m.client, CheckGrants: func() error { return m.denial }, Notify: func() { m.isNotified = true }, Release: func() { m.hasBeenReleased = true },
	})
	return err
}

func (m *testMirror) readClock() *uint64 { return new(uint64(m.node.clock.GetElapsed())) }

func (m *testMirror) sendHeartbeat() { m.Receive(&api.SubscribeRequest{HeartbeatTime: m.readClock()}) }

func (m *testMirror) sendApplied() {
	m.Receive(&api.SubscribeRequest{Applied: m.applied, Digest: computeDigest(m.records)})
}

func (m *testMirror) isLeased() bool { return m.node.clock.GetElapsed() < m.leaseDeadline }

func (m *testMirror) holdsKey(key string) bool {
	return slices.ContainsFunc(m.start.Prefixes, func(prefix []byte) bool { return strings.HasPrefix(key, string(prefix)) })
}

func computeDigest(records map[string]*api.MirrorRecord) *api.MirrorDigest {
	var sum digest
	for _, record := range records {
		sum.addRecord(record.Key, record.Version)
	}
	return sum.encode()
}

func (m *testMirror) receiveAll() {
	for m.isNotified {
		m.receiveResponse()
	}
}

// receiveResponse takes a response only after a notification, as the service does.
func (m *testMirror) receiveResponse() {
	if !m.isNotified {
		return
	}
	m.isNotified = false
	response, err := m.TakeResponse()
	if m.err = err; response == nil {
		return
	}
	m.isNotified = m.isNotified || !response.IsLast
	if !response.IsEmpty {
		m.latest, err = response.DecodeMessage()
		require.NoError(m.node.t, err)
		m.applyResponse(m.latest)
	}
}

func (m *testMirror) applyResponse(response *api.SubscribeResponse) {
	t := m.node.t
	require.True(t, len(response.Records) == 1 || response.SizeVT() < maxResponseSize+1024)
	if response.Snapshot != nil {
		m.staged, m.isInSnapshot = map[string]*api.MirrorRecord{}, true
		if response.Snapshot.IsIncremental {
			m.staged = maps.Clone(m.records)
		}
		m.start.ClusterId = response.Snapshot.ClusterId
		m.receivedSnapshots++
	} else if m.staged == nil && (response.Commit != nil || len(response.Records) > 0) {
		require.NotNil(t, m.applied, "a stream begins with a snapshot")
		m.staged, m.stagedCursor = maps.Clone(m.records), m.applied.Cursor+1
	}
	for _, record := range response.Records {
		m.stageRecord(record)
	}
	if response.Denial != "" {
		m.leaseDeadline = 0
	}
	if response.Commit == nil {
		require.Nil(t, response.Renewal)
		return
	}
	if m.isInSnapshot {
		require.True(t, response.Bounds != nil && response.Renewal != nil)
		require.Equal(t, computeDigest(m.staged).String(), response.Digest.String())
	}
	require.GreaterOrEqual(t, response.Commit.Index, m.start.Position.GetIndex())
	m.records, m.staged, m.isInSnapshot, m.applied = m.staged, nil, false, response.Commit
	m.start.Position, m.start.HasRecords = m.applied, true
	expected := maps.Clone(m.node.states[m.applied.Cursor])
	maps.DeleteFunc(expected, func(key, _ string) bool { return !m.holdsKey(key) })
	require.True(t, maps.Equal(expected, m.listValues()), "the state at cursor %d", m.applied.Cursor)
	if renewal := response.Renewal; renewal.GetLeaseMs() > 0 {
		m.leaseDeadline = max(m.leaseDeadline, time.Duration(renewal.HeartbeatTime)+time.Duration(renewal.LeaseMs)*time.Millisecond)
	}
}

func (m *testMirror) stageRecord(record *api.MirrorRecord) {
	t, key := m.node.t, string(record.Key)
	m.recordCount++
	m.valueSize += len(record.Value) + len(record.Delta)
	if !m.isInSnapshot {
		require.GreaterOrEqual(t, record.Version, m.stagedCursor)
		m.stagedCursor = record.Version
	}
	switch {
	case record.Deleted:
		delete(m.staged, key)
		return
	case record.Unchanged:
		require.Equal(t, record.Version, m.records[key].GetVersion())
		record = m.records[key]
	case record.Delta != nil:
		var err error
		record.Value, err = delta.AppendDecoded(nil, m.staged[key].Value, record.Delta, int(record.ValueSize))
		require.NoError(t, err)
		require.Equal(t, record.ValueChecksum, crc32.ChecksumIEEE(record.Value))
	}
	m.staged[key] = record
}

func (m *testMirror) listValues() map[string]string {
	values := map[string]string{}
	for key, record := range m.records {
		values[key] = string(record.Value)
	}
	return values
}

var errTestDenial = errors.New("the caller may not read deny/")
