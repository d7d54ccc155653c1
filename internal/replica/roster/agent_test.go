package roster

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const testTimeout = time.Minute

var testAdministrator = identity.Client{Role: identity.RoleAdministrator, Name: "ops", Certificate: "key"}

// testVoter is the only voter of a cluster. Its store and its clock are those of every agent.
type testVoter struct {
	peerpb.UnimplementedInspectionServer
	t       *testing.T
	clock   clock.Manual
	store   *store.Store
	admin   adminServer
	address string
	// probedID is the MemberId in the answer to a probe.
	probedID atomic.Uint64

	mutex   sync.Mutex
	journal *batchtest.Journal
	// clients holds Request.Client of each state update.
	clients []identity.Client
}

func startTestVoter(t *testing.T, journal *batchtest.Journal) *testVoter {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	v := &testVoter{t: t, journal: journal, address: listener.Addr().String()}
	v.store, err = store.Open(store.Options{FS: faultfs.NewMemory(0), Directory: "store", Clock: &v.clock})
	require.NoError(t, err)
	membership := &batch.Membership{Voters: []batch.Voter{{Name: "voter", Region: testRegion, Address: v.address}}}
	require.NoError(t, v.store.Apply(journal.Seal(membership)))
	v.admin.agent = v.newAgent(&peerpb.RosterEntry{MemberId: 1, Name: "voter", Address: v.address, IsVoter: true}, v.saveRequest)
	server := transport.NewServer(nil)
	v.admin.agent.Register(server)
	peerpb.RegisterInspectionServer(server, v)
	go func() { _ = server.Serve(listener) }() // It ends with Stop.
	t.Cleanup(server.Stop)
	return v
}

func (v *testVoter) Probe(context.Context, *peerpb.ProbeRequest) (*peerpb.NodeStatus, error) {
	return &peerpb.NodeStatus{MemberId: v.probedID.Load()}, nil
}

func (v *testVoter) newAgent(entry *peerpb.RosterEntry, saveRequest func(context.Context, Request) (uint64, error)) *Agent {
	return NewAgent(Options{
		MemberOptions: MemberOptions{
			Entry:       Entry{Location(entry.Name), entry},
			GetSafeTime: func() time.Duration { return 0 }, GetOwner: func() string { return "" },
		},
		Store: v.store, Clock: &v.clock, SaveRequest: saveRequest, Network: transport.Network{Dialer: &net.Dialer{}}, Logger: slog.New(slog.DiscardHandler),
		SaveCommand: func(ctx context.Context, _ *peerpb.CommandHeader, update *peerpb.StateUpdate) (bool, error) {
			_, err := v.admin.agent.options.SaveRequest(ctx, Request{StateUpdate: update, Client: testAdministrator})
			return false, err
		},
		Authenticate:            func(context.Context) (identity.Client, error) { return testAdministrator, nil },
		AuthenticateWithoutSlot: func(context.Context) (identity.Client, error) { return testAdministrator, nil },
		GetServer:               func(context.Context) identity.Client { return identity.Client{} },
		GetParents:              func() ([]*peerpb.Peer, bool) { return nil, false },
	})
}

// orderRequest returns the batch that saves request.
func (v *testVoter) orderRequest(request Request) (batch.Batch, error) {
	for _, expected := range peerpb.DecodeStateRows(request.StateUpdate.GetExpected()) {
		if v.journal.GetCluster().State.GetRow(expected.Table, expected.Key) != expected {
			return v.journal.Seal(nil), ErrRefused
		}
	}
	if request.StateUpdate != nil {
		v.clients = append(v.clients, request.Client)
		v.journal.ChangeState(peerpb.DecodeStateRows(request.StateUpdate.Changes)...)
	}
	return v.journal.Seal(nil), nil
}

func (v *testVoter) saveRequest(_ context.Context, request Request) (uint64, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	saved, err := v.orderRequest(request)
	assert.NoError(v.t, v.store.Apply(saved))
	return saved.GetIndex(), err
}

// addReplica adds a member with ID 3. Its address is the voter's, so that probedID decides whether it answers.
func (v *testVoter) addReplica(table clusterstate.Table) {
	entry := &peerpb.RosterEntry{MemberId: 3, Name: "replica", Address: v.address}
	_, err := v.saveRequest(v.t.Context(), Request{StateUpdate: peerpb.NewStateUpdate(clusterstate.Change{Table: table, Key: entry.Name, Value: entry.Encode()})})
	require.NoError(v.t, err)
}

// removeReplica advances the clock and calls onHeartbeat until the removal has ended.
func (v *testVoter) removeReplica(onHeartbeat func(), otherNames ...string) error {
	return v.runWithHeartbeats(onHeartbeat, func(ctx context.Context) error {
		_, err := v.admin.RemoveMembers(ctx, &peerpb.RemoveMembersRequest{Names: append(otherNames, "replica")})
		return err
	})
}

// runWithHeartbeats advances the clock and calls onHeartbeat until call has returned.
func (v *testVoter) runWithHeartbeats(onHeartbeat func(), call func(context.Context) error) error {
	var heartbeats sync.WaitGroup
	defer heartbeats.Wait()
	ctx, cancel := context.WithTimeout(v.t.Context(), testTimeout)
	defer cancel()
	heartbeats.Go(func() {
		for clock.Sleep(ctx, heartbeatInterval/10) {
			v.clock.Advance(heartbeatInterval)
			onHeartbeat()
		}
	})
	return call(ctx)
}

func TestMemberThatLagsButReportsIsNotRemoved(t *testing.T) {
	v := startTestVoter(t, batchtest.NewJournal())
	v.addReplica(clusterstate.Roster)
	for range 1000 {
		require.NoError(t, v.store.Apply(v.journal.Seal(nil)))
	}
	agent, position := v.admin.agent, &peerpb.ConfirmedPosition{MemberIds: []byte{3, 0, 0, 0, 0, 0, 0, 0}}
	require.ErrorContains(t, v.removeReplica(func() {
		position.Index++
		agent.usePositions(func(now time.Duration) { agent.positions.recordPosition("", position, now) })
	}), "is running")
	require.NoError(t, v.removeReplica(func() {}))
	require.Empty(t, agent.ListMembers().Members)
}

func TestSilentMemberThatAnswersAProbeIsNotRemoved(t *testing.T) {
	for name, table := range map[string]clusterstate.Table{"silent": clusterstate.Roster, "expired": clusterstate.ExpiredMembers} {
		t.Run(name, func(t *testing.T) {
			v := startTestVoter(t, batchtest.NewJournal())
			v.addReplica(table)
			v.probedID.Store(3)
			require.ErrorContains(t, v.removeReplica(func() {}), "is running")
			v.probedID.Store(5)
			require.NoError(t, v.removeReplica(func() {}), "another process has its address")
			require.Zero(t, v.store.GetHead().State.GetRows(table).GetCount())
		})
	}
}

func TestEachCommandNamesItsCallerToTheWriter(t *testing.T) {
	v, ctx := startTestVoter(t, batchtest.NewJournal()), t.Context()
	v.addReplica(clusterstate.ExpiredMembers)
	v.clients = nil
	requireCaller := func(_ any, err error) {
		t.Helper()
		require.NoError(t, err)
		require.Equal(t, []identity.Client{testAdministrator}, v.clients)
		v.clients = nil
	}
	requireCaller(nil, v.removeReplica(func() {}))
	requireCaller(v.admin.SetMaxStaleness(ctx, &peerpb.SetMaxStalenessRequest{MaxStalenessNanos: int64(time.Minute)}))
	requireCaller(v.admin.SetPrefixStaleness(ctx, &peerpb.SetPrefixStalenessRequest{Prefix: []byte("a"), MaxStalenessNanos: int64(time.Minute)}))
	requireCaller(v.admin.SetMemberTimeout(ctx, &peerpb.SetMemberTimeoutRequest{}))
	requireCaller(v.admin.AllowRejoin(ctx, &peerpb.AllowRejoinRequest{ClusterId: batch.ClusterID{0xff}.String()}))
}

func TestDelayedAttemptUndoesNoLaterSetting(t *testing.T) {
	v := startTestVoter(t, batchtest.NewJournal())
	var attempts []Request
	v.admin.agent.options.SaveRequest = func(ctx context.Context, request Request) (uint64, error) {
		if request.StateUpdate != nil {
			attempts = append(attempts, request)
		}
		return v.saveRequest(ctx, request)
	}
	for _, duration := range []time.Duration{time.Minute, time.Hour, time.Minute} {
		_, err := v.admin.SetMaxStaleness(t.Context(), &peerpb.SetMaxStalenessRequest{MaxStalenessNanos: int64(duration)})
		require.NoError(t, err)
		_, err = v.admin.SetMemberTimeout(t.Context(), &peerpb.SetMemberTimeoutRequest{MemberTimeoutNanos: int64(duration)})
		require.NoError(t, err)
	}
	require.Len(t, attempts, 6)
	for _, attempt := range attempts {
		_, err := v.saveRequest(t.Context(), attempt)
		require.ErrorIs(t, err, ErrRefused)
	}
	require.Equal(t, Settings{MaxStaleness: time.Minute, MemberTimeout: time.Minute}, GetSettings(v.store.GetHead().State))
}

func TestStopRemovesAnEntryThatTheStoreHasNotReceived(t *testing.T) {
	v := startTestVoter(t, batchtest.NewJournal())
	running, stop := context.WithCancel(t.Context())
	replica := v.newAgent(&peerpb.RosterEntry{MemberId: 3, Name: "replica"}, func(_ context.Context, request Request) (uint64, error) {
		_, err := v.orderRequest(request)
		assert.NoError(t, err)
		stop()
		return 0, context.DeadlineExceeded
	})
	v.clock.Advance(time.Minute) // The voter shares the lagging store, so it is stale and removes nothing.
	replica.KeepRegistered(running)
	require.Equal(t, 1, v.journal.GetCluster().State.GetRows(clusterstate.Roster).GetCount())
	replica.Deregister(t.Context())
	require.Zero(t, v.journal.GetCluster().State.GetRows(clusterstate.Roster).GetCount())
}

func TestSecondRejoinKeepsTheFirst(t *testing.T) {
	v, ids := startTestVoter(t, batchtest.NewJournal()), []string{batch.ClusterID{0xfe}.String(), batch.ClusterID{0xff}.String()}
	for _, id := range ids {
		_, err := v.admin.AllowRejoin(t.Context(), &peerpb.AllowRejoinRequest{ClusterId: id})
		require.NoError(t, err)
	}
	require.Equal(t, ids, ListRejoiningClusterIDs(v.store.GetHead().State))
}

func TestMemberIsProbedAfterOtherProbesHaveTimedOut(t *testing.T) {
	v := startTestVoter(t, batchtest.NewJournal())
	unresponsive, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer unresponsive.Close()
	var rows []clusterstate.Change
	var names []string
	for index := range uint64(probeConcurrency) {
		entry := &peerpb.RosterEntry{MemberId: 5 + 2*index, Name: fmt.Sprint("gone-", index), Address: unresponsive.Addr().String()}
		names = append(names, entry.Name)
		rows = append(rows, clusterstate.Change{Table: clusterstate.Roster, Key: entry.Name, Value: entry.Encode()})
	}
	_, err = v.saveRequest(t.Context(), Request{StateUpdate: peerpb.NewStateUpdate(rows...)})
	require.NoError(t, err)
	v.addReplica(clusterstate.ExpiredMembers)
	v.probedID.Store(3)
	require.ErrorContains(t, v.removeReplica(func() {}, names...), "is running")
}
