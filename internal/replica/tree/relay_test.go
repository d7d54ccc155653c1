package tree

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// scriptedHost is the Host of a region's only replica. Its voters report at each round.
type scriptedHost struct {
	selector *Selector
	local    LocalState
	view     View
	voters   map[string]*scriptedVoter
	peers    []*peerpb.Peer
}

type scriptedVoter struct {
	// delay is how long after its write a batch would arrive from this voter.
	delay       time.Duration
	staleReason string
	onReport    func(Report)
	// subscription is the latest one.
	subscription *scriptedSubscription
}

type scriptedSubscription struct {
	host *scriptedHost
	mode Mode
}

func (s *scriptedSubscription) GetReceivedIndex() uint64 { return s.host.local.AppliedIndex }

func (s *scriptedSubscription) Cancel() { s.mode = modeNone }

// newScriptedHost takes the delays, in milliseconds, of east-1, which is the writer, east-2, west-1, west-2 and europe-1.
func newScriptedHost(region string, delays ...time.Duration) *scriptedHost {
	h := &scriptedHost{local: LocalState{AppliedIndex: 1, IsLive: true, IsComplete: true}, voters: map[string]*scriptedVoter{}}
	for index, name := range []string{"east-1", "east-2", "west-1", "west-2", "europe-1"} {
		h.peers = append(h.peers, &peerpb.Peer{Name: name, Address: name, Region: name[:len(name)-2]})
		h.voters[name] = &scriptedVoter{delay: delays[index] * time.Millisecond}
	}
	h.selector = NewSelector(Options{
		Self: &peerpb.Peer{Address: "self", Region: region}, Referral: h.buildStatus(h.peers[0]),
		Host: h, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
	})
	return h
}

func (h *scriptedHost) buildStatus(peer *peerpb.Peer) *peerpb.NodeStatus {
	voter, index := h.voters[peer.Name], h.local.AppliedIndex
	return &peerpb.NodeStatus{
		Peer: peer, IsVoter: true, Voters: h.peers, WriterName: "east-1", StaleReason: voter.staleReason, BackupChildCount: new(uint32),
		Head: &peerpb.JournalPosition{Index: index}, BatchAges: []*peerpb.BatchAge{{Index: index, AgeNanos: int64(time.Second - voter.delay)}},
	}
}

func (h *scriptedHost) runRounds(count int) {
	for range count {
		h.local.Now += ReportInterval
		h.local.AppliedIndex++
		h.selector.Tick()
		for _, peer := range h.peers {
			if onReport := h.voters[peer.Name].onReport; onReport != nil {
				onReport(Report{NodeStatus: h.buildStatus(peer), CreatedAt: h.local.Now})
			}
		}
	}
}

func (h *scriptedHost) getFeeds() map[string]Mode {
	feeds := map[string]Mode{}
	for name, voter := range h.voters {
		if voter.subscription != nil && voter.subscription.mode != modeNone {
			feeds[name] = voter.subscription.mode
		}
	}
	return feeds
}

func (h *scriptedHost) GetLocalState() LocalState { return h.local }

func (h *scriptedHost) PublishView(view View, _ bool) { h.view = view }

func (h *scriptedHost) ProbePeer(*peerpb.Peer, func(*peerpb.NodeStatus, error)) {}

func (h *scriptedHost) InstallSnapshot(*peerpb.NodeStatus, func(error)) {}

func (h *scriptedHost) AttachToPeer(peer *peerpb.Peer, _ *peerpb.AttachRequest, onReport func(Report), _ func(error)) func() {
	h.voters[peer.Name].onReport = onReport
	return func() { h.voters[peer.Name].onReport = nil }
}

func (h *scriptedHost) SubscribeToPeer(peer *peerpb.Peer, mode Mode, _ func(error)) Subscription {
	h.voters[peer.Name].subscription = &scriptedSubscription{host: h, mode: mode}
	return h.voters[peer.Name].subscription
}

func TestNewRelaySelectsItsFeeds(t *testing.T) {
	for name, testCase := range map[string]struct {
		host    *scriptedHost
		primary string
		feeds   map[string]Mode
	}{
		"beside the writer":   {newScriptedHost("east", 80, 80, 80, 80, 80), "east-2", map[string]Mode{"east-2": ModePush, "east-1": ModeAnnounce}},
		"two equal voters":    {newScriptedHost("tokyo", 160, 160, 90, 90, 140), "west-1", map[string]Mode{"west-1": ModePush, "west-2": ModePush, "europe-1": ModePush}},
		"one voter far ahead": {newScriptedHost("mumbai", 175, 175, 140, 141, 100), "europe-1", map[string]Mode{"europe-1": ModePush, "west-1": ModePush}},
	} {
		h := testCase.host
		h.runRounds(1)
		require.Equal(t, testCase.primary, h.view.Upstream.Peer.Name, "%s: after the first reports", name)
		h.runRounds(20)
		require.Equal(t, testCase.feeds, h.getFeeds(), name)
	}
}

func TestRedundantFeedsOnlyAnnounceAtAHighRate(t *testing.T) {
	h := newScriptedHost("mumbai", 175, 175, 140, 141, 100)
	for range 10 {
		h.local.AppliedBytes += uint64(2 * highRate * ReportInterval.Seconds())
		h.runRounds(1)
	}
	require.Equal(t, map[string]Mode{"europe-1": ModePush, "west-1": ModeAnnounce}, h.getFeeds())
	h.runRounds(10)
	require.Equal(t, map[string]Mode{"europe-1": ModePush, "west-1": ModePush}, h.getFeeds())
}

func TestRelayChangesItsVoterForALastingGainOnly(t *testing.T) {
	h := newScriptedHost("tokyo", 160, 160, 90, 90, 140)
	h.runRounds(10)
	for _, step := range []struct {
		delay      time.Duration
		roundCount int
		expected   string
	}{{92, 20, "west-1"}, {400, 1, "west-1"}, {90, 5, "west-1"}, {120, 2, "west-2"}} {
		h.voters["west-1"].delay = step.delay * time.Millisecond
		h.runRounds(step.roundCount)
		require.Equal(t, step.expected, h.view.Upstream.Peer.Name, "%+v", step)
	}
}

func TestRelayLeavesStaleVotersForTheWriterOnlyIfBatchesStop(t *testing.T) {
	h := newScriptedHost("mumbai", 175, 175, 140, 141, 100)
	h.runRounds(10)
	for _, peer := range h.peers[1:] {
		h.voters[peer.Name].staleReason = "behind"
	}
	h.runRounds(10)
	require.NotContains(t, h.getFeeds(), "east-1")
	for range 2 {
		h.local.AppliedIndex--
		h.runRounds(1)
	}
	require.Equal(t, "east-1", h.view.Upstream.Peer.Name)
}

func TestVoterBoundsTheRelaysOfEachRegion(t *testing.T) {
	registry := &Registry{IsVoter: true}
	var addresses []string
	addRelay := func(region string, unusable []string) error {
		address := string(rune('a' + len(addresses)))
		addresses = append(addresses, address)
		return registry.AddChild(&peerpb.AttachRequest{Peer: &peerpb.Peer{Region: region, Address: address}, RelayLimit: RelayCount, UnusableRelays: unusable})
	}
	for range RelayCount {
		require.NoError(t, addRelay("east", nil))
	}
	require.ErrorIs(t, addRelay("east", nil), ErrNoCapacity)
	require.NoError(t, addRelay("west", nil))
	for range maxRelayCount - RelayCount {
		require.NoError(t, addRelay("east", addresses))
	}
	require.ErrorIs(t, addRelay("east", addresses), ErrNoCapacity)
}

func TestRelayKeepsItsVoterAtAHighRateUnlessTheGainIsLarge(t *testing.T) {
	h := newScriptedHost("tokyo", 160, 160, 90, 90, 140)
	for _, step := range []struct {
		delay    time.Duration
		expected string
	}{{90, "west-1"}, {150, "west-1"}, {400, "west-2"}} {
		h.voters["west-1"].delay = step.delay * time.Millisecond
		for range 20 {
			h.local.AppliedBytes += uint64(2 * highRate * ReportInterval.Seconds())
			h.runRounds(1)
		}
		require.Equal(t, step.expected, h.view.Upstream.Peer.Name, "%+v", step)
	}
}
