package fanout

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// modelRelay feeds a ranking with one batch and one report of each voter in each round.
type modelRelay struct {
	ranking *VoterRanking
	// delays holds the time from a batch's append to its arrival from each voter.
	delays       map[string]time.Duration
	current      string
	applyTimes   map[uint64]time.Duration
	epoch, index uint64
	switchCount  int
	// backlog delays the batches, but not the reports.
	backlog time.Duration
}

func (m *modelRelay) GetApplyTime(index uint64) (time.Duration, bool) {
	appliedAt, isApplied := m.applyTimes[index]
	return appliedAt, isApplied
}

func (m *modelRelay) runRounds(roundCount int) {
	const roundDuration = 400 * time.Millisecond
	for range roundCount {
		m.index++
		appendedAt := time.Duration(m.index) * roundDuration
		now := appendedAt + roundDuration
		for _, address := range slices.Sorted(maps.Keys(m.delays)) {
			m.ranking.ObserveStatus(&peerpb.NodeStatus{
				Peer: &peerpb.Peer{Address: address}, Head: &peerpb.JournalPosition{Epoch: m.epoch, Index: m.index},
				HeadAgeNanos: int64(roundDuration - m.delays[address]),
			}, now)
		}
		if delay, isUp := m.delays[m.current]; isUp {
			m.applyTimes[m.index] = appendedAt + delay + m.backlog
		}
		if chosen := m.ranking.ChooseVoter(Seeker{AppliedIndex: m.index}, m.current, now).Peer.Address; chosen != m.current {
			m.current = chosen
			m.switchCount++
			m.ranking.ResetSamples()
		}
	}
}

func TestRankingFollowsDeliveryTime(t *testing.T) {
	const ms = time.Millisecond
	// These are the delays to sa-east, for which us-east is the nearest region.
	relay := &modelRelay{current: "us-east", applyTimes: map[uint64]time.Duration{}, delays: map[string]time.Duration{
		"us-east": 140 * ms, "us-west-1": 125 * ms, "us-west-2": 126 * ms, "eu-west": 130 * ms,
	}}
	relay.ranking = NewVoterRanking(relay)
	relay.runRounds(2)
	require.Equal(t, "us-west-1", relay.current)

	relay.delays["us-west-2"] -= switchMargin
	relay.runRounds(3 * sampleCount)
	require.Equal(t, 1, relay.switchCount, "a gain within the margin is not worth a switch")

	relay.epoch++
	relay.delays["us-east"], relay.backlog = 100*ms, time.Second
	relay.runRounds(2 * sampleCount)
	require.Equal(t, 1, relay.switchCount, "a switch would only add to a backlog")

	relay.epoch++
	relay.backlog = 0
	relay.runRounds(2)
	require.Equal(t, "us-east", relay.current, "samples of the previous writer must not delay the choice")

	relay.runRounds(sampleCount)
	delete(relay.delays, "us-east")
	relay.runRounds(2)
	require.Equal(t, "us-west-2", relay.current, "the second best must replace a silent voter")
}

func TestLateReportMovesRelaySoonerIfBatchesStopToo(t *testing.T) {
	relay := &modelRelay{applyTimes: map[uint64]time.Duration{}}
	ranking := NewVoterRanking(relay)
	chooseVoter := func(now, appliedAt time.Duration) string {
		relay.applyTimes[1] = appliedAt
		ranking.ObserveStatus(&peerpb.NodeStatus{Peer: &peerpb.Peer{Address: "other"}, Head: &peerpb.JournalPosition{Epoch: 1, Index: 2}}, now)
		return ranking.ChooseVoter(Seeker{AppliedIndex: 1}, "current", now).Peer.Address
	}
	ranking.ObserveStatus(&peerpb.NodeStatus{Peer: &peerpb.Peer{Address: "current"}, Head: &peerpb.JournalPosition{Epoch: 1, Index: 1}, HeadAgeNanos: -1}, 0)

	require.Equal(t, "current", chooseVoter(stallTimeout, 0))
	require.Equal(t, "other", chooseVoter(stallTimeout+1, 0))
	require.Equal(t, "current", chooseVoter(reportTimeout, reportTimeout), "a report that TCP retransmits is no reason to move")
	require.Equal(t, "other", chooseVoter(reportTimeout+1, reportTimeout))
}

func TestRelayLeavesStaleVoterForTheWriterOnlyIfBatchesStop(t *testing.T) {
	ranking := NewVoterRanking(&modelRelay{applyTimes: map[uint64]time.Duration{1: 0}})
	observeVoter := func(name, staleReason string) {
		ranking.ObserveStatus(&peerpb.NodeStatus{
			Peer: &peerpb.Peer{Name: name, Address: name}, WriterName: "writer", StaleReason: staleReason,
			Head: &peerpb.JournalPosition{Epoch: 1, Index: 2},
		}, 0)
	}
	chooseVoter := func(now time.Duration) string {
		return ranking.ChooseVoter(Seeker{AppliedIndex: 1}, "current", now).Peer.Name
	}
	observeVoter("current", "behind the writer")
	observeVoter("writer", "")
	require.Equal(t, "current", chooseVoter(0))
	require.Equal(t, "writer", chooseVoter(stallTimeout))
	observeVoter("follower", "")
	require.Equal(t, "follower", chooseVoter(0))
}
