package tree

import (
	"log/slog"
	"math/rand/v2"
	"slices"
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
	// otherRelay, once it is set, is in voters too. Its head is otherRelayLead batches past this replica's.
	otherRelay     *peerpb.Peer
	otherRelayLead uint64
	// backlogLength is the number of batches that the voters have, and the region lacks.
	backlogLength uint64
	// feedLags has, for the name of a voter, the number of applied batches that its subscription has yet to deliver.
	feedLags map[string]uint64
}

type scriptedVoter struct {
	// delay is how long after its write a batch would arrive from this voter.
	delay                   time.Duration
	staleReason, impairment string
	onReport                func(Report)
	// subscription is the latest one.
	subscription      *scriptedSubscription
	subscriptionCount int
}

type scriptedSubscription struct {
	host     *scriptedHost
	peerName string
	mode     Mode
}

func (s *scriptedSubscription) GetReceivedIndex() uint64 {
	return s.host.local.AppliedIndex - s.host.feedLags[s.peerName]
}

func (s *scriptedSubscription) Cancel() { s.mode = modeNone }

// newScriptedHost takes the delays, in milliseconds, of east-1, which is the writer, east-2, west-1, west-2 and europe-1.
func newScriptedHost(region string, delays ...time.Duration) *scriptedHost {
	h := &scriptedHost{local: LocalState{AppliedIndex: 1, IsLive: true, IsComplete: true}, voters: map[string]*scriptedVoter{}, feedLags: map[string]uint64{}}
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
	voter, index := h.voters[peer.Name], h.local.AppliedIndex+h.backlogLength
	status := &peerpb.NodeStatus{
		Peer: peer, IsVoter: true, Voters: h.peers, WriterName: "east-1", StaleReason: voter.staleReason, Impairment: voter.impairment,
		Head: &peerpb.JournalPosition{Index: index}, BatchAges: []*peerpb.BatchAge{{Index: index, AgeNanos: int64(time.Second - voter.delay)}},
	}
	if h.otherRelay != nil {
		status.Children = []*peerpb.Peer{h.otherRelay}
	}
	return status
}

// addOtherRelay adds a relay of the same region that follows west-2.
func (h *scriptedHost) addOtherRelay() {
	h.otherRelay = &peerpb.Peer{Name: "relay", Address: "relay", Region: h.selector.self.Region}
	h.voters["relay"] = &scriptedVoter{}
}

func (h *scriptedHost) sendReport(peer *peerpb.Peer) {
	status := h.buildStatus(peer)
	if peer == h.otherRelay {
		status.IsVoter, status.Children, status.Path = false, nil, h.peers[3:4]
		status.Head.Index = h.local.AppliedIndex + h.otherRelayLead
	}
	if onReport := h.voters[peer.Name].onReport; onReport != nil {
		onReport(Report{NodeStatus: status, CreatedAt: h.local.Now})
	}
}

func (h *scriptedHost) runRounds(count int) {
	for range count {
		h.local.Now += ReportInterval
		h.local.AppliedIndex++
		h.selector.Tick()
		for _, peer := range h.peers {
			h.sendReport(peer)
		}
		if h.otherRelay != nil {
			h.sendReport(h.otherRelay)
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
	h.voters[peer.Name].subscriptionCount++
	h.voters[peer.Name].subscription = &scriptedSubscription{host: h, peerName: peer.Name, mode: mode}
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

func TestFailoverOpensNoFeed(t *testing.T) {
	h := newScriptedHost("mumbai", 175, 175, 140, 141, 100)
	h.runRounds(20)
	for _, voter := range h.voters {
		voter.subscriptionCount = 0
	}
	// The voter that is the last to turn stale is the first to turn live.
	order := slices.Clone(h.peers)
	for _, staleReason := range []string{"no writer", ""} {
		slices.Reverse(order)
		for _, peer := range order {
			h.voters[peer.Name].staleReason = staleReason
			h.sendReport(peer)
		}
		h.runRounds(2)
	}
	for name, voter := range h.voters {
		require.Zero(t, voter.subscriptionCount, name)
	}
}

func TestRelayTakesItsBacklogFromTheOtherRelayAlone(t *testing.T) {
	h := newScriptedHost("tokyo", 160, 160, 90, 90, 140)
	h.addOtherRelay()
	h.runRounds(20)
	for _, step := range []struct {
		lead  uint64
		feeds map[string]Mode
	}{
		{minBacklogLength - 1, map[string]Mode{"relay": ModePush, "west-1": ModePush}},
		{minBacklogLength, map[string]Mode{"relay": ModePush}},
		{0, map[string]Mode{"relay": ModePush, "west-1": ModePush}},
	} {
		h.otherRelayLead = step.lead
		h.runRounds(1)
		require.Equal(t, step.feeds, h.getFeeds(), "a lead of %d batches", step.lead)
	}
}

func TestRelayReturnsToItsVoterIfTheOtherRelayDeliversNoBacklog(t *testing.T) {
	h := newScriptedHost("tokyo", 160, 160, 90, 90, 140)
	h.addOtherRelay()
	h.runRounds(20)
	h.otherRelayLead = minBacklogLength
	for range maxReportAge/ReportInterval + 1 {
		h.local.AppliedIndex--
		h.runRounds(1)
	}
	require.Equal(t, map[string]Mode{"relay": ModePush, "west-1": ModePush}, h.getFeeds())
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

func TestLongFaultAtAHighRateDoesNotLeaveARelayWithALaterVoter(t *testing.T) {
	for _, test := range []struct {
		host       *scriptedHost
		returnTime time.Duration
	}{
		{newScriptedHost("mumbai", 175, 175, 140, 141, 100), 2 * highRateHoldTime},
		{newScriptedHost("europe", 120, 120, 110, 110, 40), time.Second},
	} {
		h := test.host
		runAtHighRate := func(staleReason string, duration time.Duration) (upstreamName string) {
			h.voters["europe-1"].staleReason = staleReason
			for range duration / ReportInterval {
				h.local.AppliedBytes += uint64(2 * highRate * ReportInterval.Seconds())
				h.runRounds(1)
			}
			return h.view.Upstream.Peer.Name
		}
		require.Equal(t, "europe-1", runAtHighRate("", 2*time.Second))
		require.NotEqual(t, "europe-1", runAtHighRate("behind", maxUsualCredit))
		require.Equal(t, "europe-1", runAtHighRate("", test.returnTime))
	}
}

func TestRelayReturnsToItsUsualVoterAtAHighRate(t *testing.T) {
	h := newScriptedHost("mumbai", 175, 175, 140, 141, 100)
	for _, step := range []struct {
		staleReason string
		duration    time.Duration
		expected    string
	}{
		{"", 5 * time.Second, "europe-1"},
		{"paused", 2 * time.Second, "west-1"},
		{"", time.Second, "europe-1"},
		{"paused", maxUsualCredit, "west-1"},
		{"", time.Second, "west-1"},
	} {
		h.voters["europe-1"].staleReason = step.staleReason
		for range step.duration / ReportInterval {
			h.local.AppliedBytes += uint64(2 * highRate * ReportInterval.Seconds())
			h.runRounds(1)
		}
		require.Equal(t, step.expected, h.view.Upstream.Peer.Name, "%+v", step)
	}
}
