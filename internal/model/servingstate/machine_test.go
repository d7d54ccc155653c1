package servingstate

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/clock"
)

// testNode is a Machine with all of its sources.
type testNode struct {
	*Machine
	clock        clock.Manual
	liveness     testLiveness
	registration *Registration
	safeTime     time.Duration
	revocation   error
}

type testLiveness struct{ state *Liveness }

func (l *testLiveness) GetState() *Liveness { return l.state }

func (n *testNode) GetRegistration() *Registration { return n.registration }
func (n *testNode) GetSafeTime() time.Duration     { return n.safeTime }

// newTestNode returns a live, listed node that has passed no barrier.
func newTestNode(registration Registration) *testNode {
	registration.IsListed, registration.WasListed = true, true
	n := &testNode{liveness: testLiveness{&Liveness{Live: true}}, registration: &registration}
	n.Machine = NewMachine(Sources{Clock: &n.clock, Liveness: &n.liveness, Member: n, CheckCertificate: func() error { return n.revocation }})
	return n
}

func newServingNode(t *testing.T, registration Registration) *testNode {
	n := newTestNode(registration)
	n.ObserveBarrier(0)
	require.True(t, n.GetState().MayBeginRead())
	return n
}

func TestNodeRefusesUntilItHasPassedABarrier(t *testing.T) {
	state := newTestNode(Registration{}).GetState()
	require.ErrorIs(t, state.Refusal, ErrStarting)
	require.False(t, state.IsLive())
}

func TestBoundsApplyAtTheirDeadlinesUntilALaterSafeTime(t *testing.T) {
	prefix := PrefixBound{Prefix: []byte("deny/"), StalenessBound: time.Second}
	n := newServingNode(t, Registration{StalenessBound: time.Minute, PrefixBounds: []PrefixBound{prefix, prefix}})
	require.Equal(t, time.Second, n.GetState().ValidUntil)

	n.clock.Advance(time.Second + 1)
	state := n.GetState()
	require.Len(t, state.ExceededPrefixes, 1)
	require.ErrorIs(t, state.CheckRange(kv.NewPrefixRange(nil)), ErrStalenessBound)
	require.NoError(t, errors.Join(state.Refusal, state.CheckRange(kv.NewPrefixRange([]byte("allow/")))))

	n.clock.Advance(time.Minute)
	require.ErrorIs(t, n.GetState().Refusal, ErrStalenessBound)
	n.safeTime = n.clock.GetElapsed()
	require.True(t, n.GetState().MayBeginRead())
	require.Empty(t, n.GetState().ExceededPrefixes)
}

func TestLongestBoundDoesNotOverflow(t *testing.T) {
	n := newTestNode(Registration{StalenessBound: math.MaxInt64})
	n.clock.Advance(time.Hour)
	n.safeTime = time.Hour
	require.False(t, n.GetState().ExceedsStalenessBound)
	require.Equal(t, NoDeadline, n.GetState().ValidUntil)
	n.safeTime = NoSafeTime
	require.True(t, n.GetState().ExceedsStalenessBound)
}

func TestEvictedNodeHasAnOutageSinceItsSafeTime(t *testing.T) {
	n := newServingNode(t, Registration{IsMarkedForEviction: true})
	n.clock.Advance(EvictionTimeout)
	require.Zero(t, n.GetState().GetOutageDuration(&n.clock))
	n.clock.Advance(1)
	require.Equal(t, evictedReason, n.GetState().StaleReason)
	require.Equal(t, EvictionTimeout+1, n.GetState().GetOutageDuration(&n.clock))
}

func TestOnlyAStopIsPermanent(t *testing.T) {
	n := newServingNode(t, Registration{})
	n.SetReplaced("it was restored")
	require.ErrorContains(t, n.GetState().Refusal, "it was restored")
	require.Equal(t, "it was restored", n.GetState().StaleReason)
	n.SetReplaced("")
	require.NoError(t, n.GetState().Refusal)

	n.revocation = errors.New("revoked")
	require.ErrorIs(t, n.GetState().Refusal, n.revocation)
	n.revocation = nil
	require.NoError(t, n.GetState().Refusal)

	n.Stop("requested")
	n.ObserveBarrier(0)
	require.ErrorIs(t, n.GetState().Refusal, ErrUnavailable)
}

func TestInvalidationDiscardsEarlierBarriersAndSafeTimes(t *testing.T) {
	n := newServingNode(t, Registration{StalenessBound: time.Hour})
	n.clock.Advance(time.Second)
	n.InvalidateSafeTime()
	n.ObserveBarrier(time.Second - 1)
	require.ErrorIs(t, n.GetState().Refusal, ErrStarting)
	n.ObserveBarrier(time.Second)
	require.ErrorIs(t, n.GetState().Refusal, ErrStalenessBound)
	n.safeTime = time.Second
	require.NoError(t, n.GetState().Refusal)
}

func TestUnchangedStateAllocatesNothing(t *testing.T) {
	n := newServingNode(t, Registration{StalenessBound: time.Hour, PrefixBounds: []PrefixBound{{[]byte("deny/"), time.Minute}}})
	require.Zero(t, testing.AllocsPerRun(100, func() { n.GetState() }))
}

// The oracle is a machine with the same inputs that has published nothing.
func TestPublishedStateEqualsARecomputedOne(t *testing.T) {
	random, n := rand.New(rand.NewPCG(1, 0)), newTestNode(Registration{})
	drawChance := func(probability float64) bool { return random.Float64() < probability }
	drawSeconds := func() time.Duration { return time.Duration(random.IntN(5)) * time.Second }
	inputs := []func(){
		func() { n.clock.Advance(drawSeconds()) },
		func() { n.safeTime = n.clock.GetElapsed() },
		func() { n.liveness.state = &Liveness{Reason: "behind"} },
		func() { n.revocation = errors.New("revoked") },
		func() { n.SetReplaced("restored") },
		n.InvalidateSafeTime,
		func() {
			n.liveness.state, n.revocation, n.safeTime = &Liveness{Live: true}, nil, n.clock.GetElapsed()
			n.SetReplaced("")
			n.ObserveBarrier(n.safeTime)
		},
		func() {
			n.registration = &Registration{
				IsListed: drawChance(0.8), WasListed: true, IsMarkedForEviction: drawChance(0.3),
				StalenessBound: drawSeconds(), PrefixBounds: []PrefixBound{{[]byte("deny/"), time.Second + 2*drawSeconds()}},
			}
		},
	}
	for range 20_000 {
		inputs[random.IntN(len(inputs))]()
		oracle := NewMachine(n.sources)
		oracle.lifecycle.Store(n.lifecycle.Load())
		expected, actual := *oracle.GetState(), *n.GetState()
		require.LessOrEqual(t, actual.ValidUntil, expected.ValidUntil)
		actual.ValidUntil = expected.ValidUntil
		require.Equal(t, expected, actual)
	}
}
