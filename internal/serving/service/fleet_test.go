package service_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/store/ttlclock"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const stalenessBound = 5 * time.Second

// fleetMember is a service with a roster agent that does not run. Only the test changes its entry and its proof.
type fleetMember struct {
	*service.Service
	t     *testing.T
	node  *testnode.Instance
	agent *roster.Agent
	clock clock.Manual
	// client and administrator are contexts with those roles.
	client, administrator context.Context
}

// startFleetMember returns a member that has passed its start barrier, but is not registered.
func startFleetMember(t *testing.T) *fleetMember {
	authority := testtls.NewAuthority(t.TempDir(), `grants = [{client = "reader", read = [""]}]`)
	m := &fleetMember{
		t: t, node: testnode.Start(t, testnode.Options{Authority: authority}),
		client:        auth.WithIdentity(testnode.NewContext(t), auth.Identity{Role: auth.RoleClient, Name: "reader"}),
		administrator: auth.WithIdentity(testnode.NewContext(t), auth.Identity{Role: auth.RoleAdministrator}),
	}
	m.agent = roster.NewAgent(roster.Options{Clock: &m.clock, Store: m.node.Store, MemberOptions: roster.MemberOptions{
		Entry:       roster.Entry{Location: "own", RosterEntry: &peerpb.RosterEntry{MemberId: 1, Name: "own", Region: "test"}},
		GetSafeTime: func() time.Duration { return 0 }, GetOwner: func() string { return "" },
	}})
	m.Service = service.New(service.Options{
		Store: m.node.Store.Reader, Forwarder: m.node.Forwarder, Liveness: m.node.Liveness, Clock: &m.clock,
		Admission: m.node.Admission, TTLClock: new(ttlclock.Estimator), Permissions: m.node.Permissions, Roster: m.agent,
	})
	var running sync.WaitGroup
	running.Go(func() { m.Run(t.Context()) })
	t.Cleanup(running.Wait)
	testnode.WaitUntil(t, "the service has passed its barrier", func() bool { return m.GetHeader().StaleReason == "" })
	return m
}

func (m *fleetMember) saveUpdates(updates ...*peerpb.StateUpdate) {
	for _, update := range updates {
		require.NoError(m.t, m.node.Forwarder.Write(m.administrator, forward.Request{StateUpdate: update}).Err)
	}
}

func (m *fleetMember) registerMember() {
	m.saveUpdates(m.agent.NewRegistration(m.node.Store.GetHead()))
}

func (m *fleetMember) readKey(ctx context.Context, key string, options service.ReadOptions) (service.Header, error) {
	options.NoWait = true
	return m.Read(ctx, options, func(view service.View) error {
		_, err := view.Get([]byte(key), nil)
		return err
	})
}

// requireRead requires that a client's read of key returns expected, which may be nil.
func (m *fleetMember) requireRead(key string, expected error) service.Header {
	m.t.Helper()
	header, err := m.readKey(m.client, key, service.ReadOptions{})
	require.ErrorIs(m.t, err, expected)
	return header
}

func (m *fleetMember) openWatch(prefix string) (*service.Watch, error) {
	watch, err := m.OpenWatch(m.client, service.WatchOptions{Keys: kv.NewPrefixRange([]byte(prefix))}, func() {})
	if err == nil {
		m.t.Cleanup(watch.Close)
	}
	return watch, err
}

func TestNodeAnswersOnlyWhileTheRosterListsIt(t *testing.T) {
	m := startFleetMember(t)
	m.requireRead("a", service.ErrUnavailable)
	require.ErrorIs(t, m.CheckServing(), service.ErrUnavailable)

	m.registerMember()
	m.requireRead("a", nil)

	m.saveUpdates(m.agent.NewDeregistration(m.node.Store.GetHead()))
	m.requireRead("a", service.ErrUnavailable)
}

func TestFencedNodeAnswersOnlyAnAdministratorWhoIgnoresTheBound(t *testing.T) {
	m := startFleetMember(t)
	m.saveUpdates(roster.NewMaxStalenessUpdate(stalenessBound, 1))
	m.registerMember()
	watch, err := m.openWatch("a")
	require.NoError(t, err)
	m.requireRead("a", nil)

	m.clock.Advance(stalenessBound + 1)
	m.requireRead("a", servingstate.ErrStalenessBound)
	_, err = watch.Poll()
	require.ErrorIs(t, err, servingstate.ErrStalenessBound)
	_, err = m.readKey(m.client, "a", service.ReadOptions{IgnoresStalenessBound: true})
	require.ErrorIs(t, err, servingstate.ErrStalenessBound)
	_, err = m.readKey(m.administrator, "a", service.ReadOptions{IgnoresStalenessBound: true})
	require.NoError(t, err)

	m.agent.AdvanceSafeTime(m.clock.GetElapsed())
	m.requireRead("a", nil)
}

func TestNodeRefusesOnlyThePrefixWhoseBoundHasPassed(t *testing.T) {
	m := startFleetMember(t)
	bound := &peerpb.PrefixBound{Prefix: []byte("access/"), MaxStalenessNanos: int64(stalenessBound)}
	update, err := roster.NewPrefixBoundUpdate(m.node.Store.GetHead().State, bound, 1)
	require.NoError(t, err)
	m.saveUpdates(update)
	m.registerMember()
	watch, err := m.openWatch("acc")
	require.NoError(t, err)

	m.clock.Advance(stalenessBound + 1)
	m.requireRead("routing/a", nil)
	m.requireRead("access/a", servingstate.ErrStalenessBound)
	_, err = m.readKey(m.client, "access/a", service.ReadOptions{IgnoresStalenessBound: true})
	require.ErrorIs(t, err, servingstate.ErrStalenessBound)
	_, err = watch.Poll()
	require.ErrorIs(t, err, servingstate.ErrStalenessBound)
}

func TestLiveNodeMarksReadsStaleOnceItsEvictionHasBegun(t *testing.T) {
	m := startFleetMember(t)
	m.registerMember()
	require.Empty(t, m.requireRead("a", nil).StaleReason)

	var positions roster.PositionTable
	positions.ObserveHead(m.node.Store.GetHead(), 0)
	for now := time.Duration(0); now <= roster.DefaultMemberTimeout; now += time.Second {
		positions.ObserveHeartbeat(now)
	}
	m.saveUpdates(positions.PlanEvictions(roster.DefaultMemberTimeout, rand.New(rand.NewPCG(1, 1)))...)
	require.NotEmpty(t, m.requireRead("a", nil).StaleReason)

	m.registerMember()
	require.Empty(t, m.requireRead("a", nil).StaleReason)
}
