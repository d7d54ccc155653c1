package mirroring

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func TestOnlyTheChangedPrefixesOfLeasedMirrorsLag(t *testing.T) {
	n := startTestNode(t)
	start := newStart("stale/")
	start.AllowStale = true
	stale, m := n.openMirror(start), n.startMirror("a/", "b/")
	stale.receiveAll()
	require.False(t, stale.isLeased())
	n.advanceTime(promptAcknowledgeDuration)
	n.putValues("a/key", "1", "stale/key", "1")
	m.receiveAll()
	require.False(t, m.latest.Acknowledge, "no confirmation waits")
	require.Equal(t, []string{"a/"}, n.listLagging())
	m.receiveAll()
	require.True(t, m.latest.Acknowledge)
	m.sendApplied()
	require.Empty(t, n.advanceTime(0).Lagging)
}

func TestLeaseCountsFromTheHeartbeatLessTheAgeOfTheSafeTime(t *testing.T) {
	n := startTestNode(t)
	m := n.startMirror("")
	safeTime := n.safeTime
	n.advanceTime(1500 * time.Millisecond)
	m.sendHeartbeat()
	n.advanceTime(time.Second)
	m.receiveAll()
	require.Equal(t, safeTime+roster.MaxLeaseDuration, m.leaseDeadline)
	require.EqualValues(t, []uint64{1500, 450}, []uint64{m.latest.Renewal.GetSafeTimeAgeMs(), uint64(m.latest.Renewal.LiveMs)})
	require.EqualValues(t, 500, m.latest.Renewal.RenewAfterMs, "a lagging node must not multiply its own load")
}

// K1171: a paused node sends no notice, so the mirror's own timer must leave time for its subscribers.
func TestRenewalOfACurrentNodeLeavesAMarginOnBothSides(t *testing.T) {
	const noticeBound, longestRoundTrip, margin = 2 * time.Second, 200 * time.Millisecond, 400 * time.Millisecond
	renewal := startTestNode(t).startMirror("").latest.Renewal
	require.Zero(t, renewal.GetSafeTimeAgeMs())
	liveDuration, renewalInterval := time.Duration(renewal.LiveMs)*time.Millisecond, time.Duration(renewal.RenewAfterMs)*time.Millisecond
	require.LessOrEqual(t, liveDuration, noticeBound-margin)
	require.GreaterOrEqual(t, liveDuration, renewalInterval+longestRoundTrip+margin)
}

func TestNoLeaseWithoutARowAmongTheLessors(t *testing.T) {
	n := startTestNode(t)
	n.mayGrant = false
	m := n.startMirror("")
	require.False(t, m.isLeased())
	n.mayGrant = true
	n.advanceTime(0)
	m.receiveAll()
	require.True(t, m.isLeased(), "it needs no further heartbeat")
}

// I18: a mirror at N-1 moves to a node that has reported N, and reads under its old lease meanwhile.
func TestMirrorThatMovesIsCountedUntilItsLeaseEndsOrIsSurrendered(t *testing.T) {
	n := startTestNode(t)
	disconnected, surrendering := n.startMirror("a/"), n.startMirror("b/")
	disconnected.Close()
	n.advanceTime(time.Second)
	n.putValues("a/key", "1", "b/key", "1")
	require.Equal(t, []string{"a/", "b/"}, n.listLagging())
	surrendering.Receive(&api.SubscribeRequest{Surrender: true})
	require.Equal(t, []string{"a/"}, n.listLagging())
	n.advanceTime(roster.MaxLeaseDuration*102/100 - time.Second) // Its clock is slow, and the node's is fast.
	require.Equal(t, []string{"a/"}, n.listLagging())
	require.False(t, disconnected.hasBeenReleased)
	n.advanceTime(sweepInterval)
	require.Empty(t, n.listLagging())
	require.True(t, disconnected.hasBeenReleased)
}

// I18: the mirror must not show allow/ without deny/, and the withdrawal is confirmed only once it has stopped.
func TestWithdrawnGrantFailsEveryReadAndDelaysConfirmations(t *testing.T) {
	n := startTestNode(t)
	n.putValues("allow/a", "1", "deny/a", "1")
	m := n.startMirror("allow/", "deny/")
	m.denial = errTestDenial
	n.changePolicy()
	require.Equal(t, []string{"allow/", "deny/"}, n.listLagging())
	withdrawalIndex := n.store.GetHead().Index
	n.putValues("allow/b", "1", "deny/b", "1")
	m.sendHeartbeat()
	m.receiveAll()
	require.Equal(t, (&api.SubscribeResponse{Denial: errTestDenial.Error(), DenialIndex: withdrawalIndex}).String(), m.latest.String())
	m.sendApplied()
	require.Len(t, n.listLagging(), 2)
	m.Receive(&api.SubscribeRequest{Surrender: true})
	require.Empty(t, n.listLagging())
	m.receiveAll()
	require.ErrorIs(t, m.err, errTestDenial)
}

func TestSnapshotFromBeforeAReportCarriesNoLease(t *testing.T) {
	n := startTestNode(t)
	n.putValues("a", strings.Repeat("a", maxResponseSize), "b", "allow")
	m := n.openMirror(newStart(""))
	n.advanceTime(0)
	m.receiveResponse()
	n.putValues("b", "deny")
	require.Empty(t, n.listLagging())
	m.receiveResponse()
	require.Equal(t, "allow", m.listValues()["b"])
	require.False(t, m.isLeased())
	m.receiveAll()
	require.True(t, m.isLeased())
	require.Empty(t, n.listLagging())
}

func TestSkippedBatchesCountAsChangesOfEveryPrefix(t *testing.T) {
	n := startTestNode(t)
	m := n.startMirror("a/", "b/")
	source := newTestNode(t, batchtest.NewJournal(), 0)
	source.putValues("a/key", "-")
	source.putValues("a/key", "value")
	export, err := source.store.ExportSnapshot(false)
	require.NoError(t, err)
	defer export.Close()
	install := n.store.BeginInstall()
	for chunk, err := export.ReadChunk(); err == nil; chunk, err = export.ReadChunk() {
		require.NoError(t, install.AddChunk(chunk))
	}
	require.NoError(t, install.Commit())
	require.Len(t, n.advanceTime(0).Lagging, 2)
	n.states = source.states
	m.receiveAll()
	require.Equal(t, &MissingValuesError{[]store.ValueRef{{Key: []byte("a/key"), Version: 2}}}, m.err)
	require.NoError(t, n.store.FillValues(slices.Collect(maps.Values(source.journal.Records))))
	m.isNotified = true
	m.receiveAll()
	require.Equal(t, map[string]string{"a/key": "value"}, m.listValues())
}

func TestRestoredProcessReportsNothingUntilUnknownLeasesHaveEnded(t *testing.T) {
	n := startTestNode(t)
	n.hub.ForgetLeases()
	require.Nil(t, n.advanceTime(roster.MaxLeaseDuration))
	require.NotNil(t, n.advanceTime(time.Second))
}

func TestOverflowMergesTheLatestLaggingPrefixes(t *testing.T) {
	n := startTestNode(t)
	var prefixes, pairs []string
	for index := range MaxPrefixCount {
		prefixes = append(prefixes, fmt.Sprintf("busy/%04d/", index))
		pairs = append(pairs, prefixes[index]+"key", "1")
	}
	long := strings.Repeat("l", 1000)
	n.startMirror(prefixes...)
	n.startMirror("dead/service/", long)
	n.putValues("dead/service/key", "1", long, "1")
	n.putValues(pairs...)
	lagging := n.listLagging()
	require.LessOrEqual(t, len(lagging), roster.MaxLaggingPrefixCount)
	require.Subset(t, lagging, []string{"dead/service/", long[:roster.MaxLaggingPrefixSize], "busy/4"})
	for _, prefix := range prefixes {
		require.True(t, slices.ContainsFunc(lagging, func(merged string) bool { return strings.HasPrefix(prefix, merged) }))
	}
}

func TestTTLClockOfARenewalBoundsTheClustersAndFollowsAnOutage(t *testing.T) {
	n := startTestNode(t)
	n.changeState(lease.Downtime{Epoch: 1}.EncodeRow())
	m := n.startMirror("")
	n.advanceTime(time.Second)
	m.sendHeartbeat()
	n.clock.Advance(time.Second)
	m.receiveAll()
	start := uint64(lease.ReadTTLClock(n.store.GetHead().Cluster).Time)
	require.InDelta(t, start+2000-3, m.latest.Renewal.MinTtlClockMs, 3, "at the response")
	require.InDelta(t, start+1000+3, m.latest.Renewal.GetMaxTtlClockMs(), 3, "at the heartbeat")

	n.changeState(lease.Downtime{Epoch: 1, Total: 60_000}.EncodeRow())
	m.receiveAll()
	require.GreaterOrEqual(t, m.latest.Renewal.GetMaxTtlClockMs(), start+59_000)
}

// checkReport fails if a leased mirror lacks a change that report covers. changeIndexes holds the batches that have changed each key.
func checkReport(t *testing.T, report *peerpb.LessorPosition, m *testMirror, changeIndexes map[string][]uint64) {
	if !m.isLeased() {
		return
	}
	for key, indexes := range changeIndexes {
		confirmedIndex := report.Index
		for _, lagging := range report.Lagging {
			if strings.HasPrefix(key, string(lagging.Prefix)) {
				confirmedIndex = min(confirmedIndex, lagging.Index)
			}
		}
		if m.holdsKey(key) && slices.ContainsFunc(indexes, func(index uint64) bool { return m.start.Position.Index < index && index <= confirmedIndex }) {
			require.Fail(t, "wrong confirmation", "key %q is confirmed through %d, and a leased mirror is at %v", key, confirmedIndex, m.start.Position)
		}
	}
}

func TestRandomMirrorsShowSavedStatesAndKeepEveryReport(t *testing.T) {
	t.Parallel()
	prefixes := []string{"", "a", "a/", "a/1", "b/", "b/2", "c/", "d/"}
	var catchUpCount int64
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		n := newTestNode(t, batchtest.NewJournal(), 400<<10)
		var mirrors []*testMirror
		for range 12 {
			start := newStart(prefixes[random.IntN(len(prefixes))], prefixes[1+random.IntN(len(prefixes)-1)])
			start.AcceptDeltas = random.IntN(2) == 0
			mirrors = append(mirrors, n.openMirror(start))
		}
		changeIndexes := map[string][]uint64{}
		var reports []*peerpb.LessorPosition
		for step := range 1500 {
			m := mirrors[random.IntN(len(mirrors))]
			switch action := random.IntN(100); {
			case action < 12:
				var pairs []string
				for _, number := range random.Perm(12)[:1+random.IntN(4)] {
					key := fmt.Sprintf("%c/%d", 'a'+number/3, number%3)
					pairs = append(pairs, key, fmt.Sprint(step, strings.Repeat("v", random.IntN(3)*15_000)))
					if _, exists := n.journal.Records[key]; exists && random.IntN(4) == 0 {
						pairs[len(pairs)-1] = "-"
					}
					changeIndexes[key] = append(changeIndexes[key], n.store.GetHead().Index+1)
				}
				n.appendTransaction(pairs...)
				n.sealBatch()
			case action < 15:
				reports = append(reports, n.requestReport())
			case action < 25:
				reports = append(reports, n.advanceTime(time.Duration(random.IntN(400))*time.Millisecond))
			case action < 35:
				m.sendHeartbeat()
			case action < 45 && m.applied != nil:
				m.sendApplied()
			case action < 46 || m.err != nil:
				m.Close()
				require.NoError(t, m.openStream())
			default:
				m.receiveResponse()
			}
			reports = slices.Compact(reports[max(len(reports)-4, 0):])
			for _, report := range reports {
				checkReport(t, report, m, changeIndexes)
			}
		}
		n.advanceTime(0)
		for _, m := range mirrors {
			m.Close()
		}
		n.advanceTime(roster.LeaseTimeout)
		require.Zero(t, n.hub.GetStats().BacklogSize+len(n.hub.topics.topics)+n.hub.topics.lengthCounts.Len()+len(n.hub.subscriptions)+n.hub.leaseSeekerCount)
		catchUpCount += n.hub.GetStats().CatchUpCount
	}
	require.NotZero(t, catchUpCount)
}

// The mirror reads under its earlier lease until it has received the later one.
func TestRenewalIsNoAcknowledgement(t *testing.T) {
	n := startTestNode(t)
	m := n.startMirror("a/")
	n.putValues("a/key", "1")
	m.sendHeartbeat()
	response, _ := m.TakeResponse()
	require.NotZero(t, response.Message.Renewal.LeaseMs)
	require.Equal(t, []string{"a/"}, n.listLagging())
}

func TestManyMirrorsRenewAtCommonTimes(t *testing.T) {
	n := startTestNode(t)
	mirrors := make([]*testMirror, minAlignedStreamCount)
	for index := range mirrors {
		mirrors[index] = n.startMirror("a")
	}
	for _, m := range mirrors[:30] {
		n.advanceTime(time.Millisecond)
		m.sendHeartbeat()
		m.receiveAll()
		interval := time.Duration(m.latest.Renewal.RenewAfterMs) * time.Millisecond
		require.Zero(t, (n.clock.GetElapsed()+interval)%heartbeatAlignment)
		require.InDelta(t, maxRenewalInterval-heartbeatAlignment/2, interval, float64(heartbeatAlignment/2))
	}
}
