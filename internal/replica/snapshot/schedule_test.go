package snapshot

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const testRegion = "edge"

type versionList []uint64

func (l versionList) GetLength() int              { return len(l) }
func (l versionList) GetVersion(index int) uint64 { return l[index] }

// newTestSchedule returns a schedule of partitionCount partitions, one for each version from 1.
func newTestSchedule(address string, partitionCount int, random *rand.Rand) *Schedule {
	versions := make(versionList, partitionCount)
	for index := range versions {
		versions[index] = uint64(index + 1)
	}
	return NewSchedule(&peerpb.Peer{Address: address, Region: testRegion}, versions, int64(partitionCount)*minPartitionSize, random)
}

func newCompleteStatus(name, region string, isVoter bool) *peerpb.NodeStatus {
	return &peerpb.NodeStatus{
		Peer: &peerpb.Peer{Name: name, Address: name, Region: region}, IsVoter: isVoter, WriterName: "writer",
		Head: &peerpb.JournalPosition{Index: 1, Cursor: 1 << 20},
	}
}

func runProbeRound(schedule *Schedule, statuses []*peerpb.NodeStatus) {
	var hints []*peerpb.Peer
	for _, status := range statuses {
		hints = append(hints, status.Peer)
	}
	for _, peer := range schedule.StartProbeRound(hints) {
		schedule.ObserveStatus(peer.Address, statuses[slices.IndexFunc(hints, func(hint *peerpb.Peer) bool { return hint.Address == peer.Address })])
	}
}

func TestPartitionsDivideTheListAtVersionBoundaries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		versions := versionList(slices.Sorted(slices.Values(rapid.SliceOf(rapid.Uint64Min(1)).Draw(t, "versions"))))
		partitions := splitIntoPartitions(versions, rapid.Int64Range(0, 100*minPartitionSize).Draw(t, "bytes"))
		end, lastVersion := 0, uint64(0)
		for _, partition := range partitions {
			require.Equal(t, end, partition.Start)
			require.Greater(t, partition.FirstVersion, lastVersion)
			end, lastVersion = partition.End, partition.LastVersion
			if rapid.Bool().Draw(t, "done") {
				partition.state = partitionDone
			}
		}
		require.Len(t, versions, end)
		ranges := listMissingRanges(partitions)
		for _, partition := range partitions {
			require.Equal(t, partition.state != partitionDone, peerpb.OverlapsRanges(ranges, partition.FirstVersion, partition.LastVersion))
		}
	})
}

// A source that is ahead may have trimmed a value that this node still needs.
func TestCostlierSourceSuppliesOnlyWhatCheaperOnesLack(t *testing.T) {
	statuses := []*peerpb.NodeStatus{
		newCompleteStatus("replica", testRegion, false), newCompleteStatus("regional", testRegion, true),
		newCompleteStatus("remote", "elsewhere", true), newCompleteStatus("writer", testRegion, true),
	}
	schedule := newTestSchedule("self", 1, rand.New(rand.NewPCG(1, 1)))
	for range discoveryRounds + 1 {
		runProbeRound(schedule, statuses)
	}
	assignment, _ := schedule.AssignPartition(0)
	schedule.FinishPartition(assignment, OutcomeSourceBusy, 0)
	_, isAssigned := schedule.AssignPartition(0)
	require.False(t, isAssigned, "a busy replica is no reason to load a voter")

	for _, expected := range statuses {
		assignment, isAssigned := schedule.AssignPartition(busyBackoff)
		require.True(t, isAssigned)
		require.Equal(t, expected.Peer, assignment.Peer)
		schedule.FinishPartition(assignment, OutcomeSourceLacks, busyBackoff)
	}
	_, isAssigned = schedule.AssignPartition(busyBackoff)
	require.False(t, isAssigned)
	assignment, _ = schedule.AssignPartition(busyBackoff + lackBackoff)
	require.Equal(t, statuses[0].Peer, assignment.Peer)
}

func TestPartitionsComeFromTheJoinerThatIsFurthestAhead(t *testing.T) {
	expected := []*peerpb.NodeStatus{
		newCompleteStatus("finished", testRegion, false), newCompleteStatus("ahead", testRegion, false),
		newCompleteStatus("behind", testRegion, false), newCompleteStatus("serving", testRegion, false),
	}
	expected[0].MissingValueCount, expected[1].MissingValueCount, expected[2].MissingValueCount = 3, 1, 2
	schedule := newTestSchedule("self", len(expected), rand.New(rand.NewPCG(1, 1)))
	runProbeRound(schedule, expected)
	expected[0].MissingValueCount = 0
	runProbeRound(schedule, expected)
	for _, status := range expected {
		assignment, isAssigned := schedule.AssignPartition(0)
		require.True(t, isAssigned)
		require.Equal(t, status.Peer.Name, assignment.Peer.Name)
	}
}

// In this model every node sends one partition in each round, so one joiner alone needs partitionCount rounds.
func TestFiftyJoinersShareOneSource(t *testing.T) {
	const joinerCount, partitionCount = 50, 200
	random := rand.New(rand.NewPCG(1, 1))
	schedules := make([]*Schedule, joinerCount)
	for index := range schedules {
		schedules[index] = newTestSchedule(fmt.Sprint(index), partitionCount, random)
	}
	for round := 0; slices.ContainsFunc(schedules, func(schedule *Schedule) bool { return !schedule.IsDone() }); round++ {
		require.Less(t, round, 2*partitionCount)
		now := time.Duration(round) * busyBackoff
		statuses := []*peerpb.NodeStatus{newCompleteStatus("source", testRegion, false)}
		for _, schedule := range schedules {
			status := newCompleteStatus(schedule.self.Address, testRegion, false)
			status.MissingRanges, status.MissingValueCount = schedule.GetMissingRanges(), uint64(partitionCount-schedule.doneCount)
			statuses = append(statuses, status)
		}
		hasSent := map[string]bool{}
		for _, index := range random.Perm(joinerCount) {
			schedule := schedules[index]
			runProbeRound(schedule, statuses)
			for assignment, isAssigned := schedule.AssignPartition(now); isAssigned; assignment, isAssigned = schedule.AssignPartition(now) {
				if !hasSent[assignment.Peer.Address] {
					hasSent[assignment.Peer.Address] = true
					schedule.FinishPartition(assignment, OutcomeCopied, now)
					break
				}
				schedule.FinishPartition(assignment, OutcomeSourceBusy, now)
			}
		}
	}
}

// In this model a partition takes five rounds from the voter, and one from the other relay.
func TestTwoRelaysTakeEachPartitionAcrossRegionsOnce(t *testing.T) {
	const partitionCount = 400
	type transfer struct {
		schedule   *Schedule
		assignment Assignment
	}
	random, voter := rand.New(rand.NewPCG(1, 1)), newCompleteStatus("voter", "remote", true)
	schedules := []*Schedule{newTestSchedule("a", partitionCount, random), newTestSchedule("b", partitionCount, random)}
	transfersByEnd, remoteCount := map[int][]transfer{}, 0
	for round := 0; !schedules[0].IsDone() || !schedules[1].IsDone(); round++ {
		require.Less(t, round, 2*partitionCount)
		for _, ended := range transfersByEnd[round] {
			ended.schedule.FinishPartition(ended.assignment, OutcomeCopied, 0)
		}
		for index, schedule := range schedules {
			other := newCompleteStatus(schedules[1-index].self.Address, testRegion, false)
			other.Head.Cursor, other.StagedCursor = 0, voter.Head.Cursor
			other.Path, other.MissingRanges = []*peerpb.Peer{voter.Peer}, schedules[1-index].GetMissingRanges()
			runProbeRound(schedule, []*peerpb.NodeStatus{voter, other})
			for assignment, isAssigned := schedule.AssignPartition(0); isAssigned; assignment, isAssigned = schedule.AssignPartition(0) {
				schedule.ObserveResponse(assignment, &peerpb.ReadValuesResponse{}, time.Millisecond)
				endRound := round + 1
				if assignment.Peer == voter.Peer {
					endRound, remoteCount = round+5, remoteCount+1
				}
				transfersByEnd[endRound] = append(transfersByEnd[endRound], transfer{schedule, assignment})
			}
		}
	}
	require.LessOrEqual(t, remoteCount, partitionCount+2*copyWorkerCount)
}
