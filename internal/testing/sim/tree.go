package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/dosmark/tidemark/internal/dev/topology"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	treeBatchInterval = 100 * time.Millisecond
	// hopDelay is the network's delay within a region, plus the time to apply a batch.
	hopDelay = 300 * time.Microsecond
	// repairDuration is the time after one fault by which every second path must be in place again.
	repairDuration = 5 * time.Second
	churnDuration  = 20 * time.Second
	forever        = 1000 * time.Hour
)

// TreeResult describes a run of RunTree.
type TreeResult struct {
	SimulatedTime time.Duration
	// MaxSingleFaultDelay is the longest delay of a batch over the floor at a healthy replica, while faults came one at a time.
	MaxSingleFaultDelay time.Duration
	// MaxJoinTime and MaxStaleTime are the longest that a healthy replica was not live, at its start and later.
	MaxJoinTime, MaxStaleTime time.Duration
	// The depths are those at the end. A relay has depth 1.
	MaxDepth                                                 int
	MeanDepth                                                float64
	FaultCount, ProbeCount, ReportCount, RemoteSnapshotCount int
}

// treeSimulation runs the production tree selection and liveness for a whole fleet.
// It reduces consensus to the delays of the default topology, and a store to its head index.
type treeSimulation struct {
	random   *rand.Rand
	topology topology.Topology
	now      time.Duration
	events   eventQueue
	result   TreeResult

	// nodes maps addresses to nodes, dead ones too.
	nodes map[string]*treeNode
	// voters[0] is the writer.
	voters, replicas []*treeNode
	membership       []*peerpb.Peer
	seeds            []string
	// batches is addressed by batch index.
	batches       []treeBatch
	batchInterval time.Duration
	// isolatedRegion, unless it is empty, reaches no other region.
	isolatedRegion string
	// hasSingleFaults is true while I11 applies.
	hasSingleFaults bool
	// isCongested excuses a stale replica.
	isCongested bool
}

type treeBatch struct {
	batch.Batch
	writtenAt time.Duration
}

// newTreeSimulation returns a simulation with voters and no replicas.
func newTreeSimulation(seed uint64, batchInterval time.Duration) *treeSimulation {
	s := &treeSimulation{
		random: rand.New(rand.NewPCG(seed, 0)), topology: topology.GetDefault().KeepFirstVoters(5),
		nodes: map[string]*treeNode{}, batches: make([]treeBatch, 1), batchInterval: batchInterval,
	}
	for _, region := range s.topology.Voters {
		voter := s.addNode(region)
		voter.children.IsVoter = true
		s.voters, s.membership, s.seeds = append(s.voters, voter), append(s.membership, voter.peer), append(s.seeds, voter.peer.Address)
	}
	s.writeBatch(batch.Genesis)
	return s
}

// RunTree simulates a fleet of replicaCount replicas: its start, faults one at a time, and then many faults at once.
func RunTree(seed uint64, replicaCount int) (result TreeResult, err error) {
	s := newTreeSimulation(seed, treeBatchInterval)
	defer func() {
		if cause := recover(); cause != nil {
			err = describeFailure(seed, s.now, cause)
		}
		result, result.SimulatedTime = s.result, s.now
	}()
	for index := range replicaCount {
		s.scheduleWithin(10*time.Second, func() { s.addReplica(s.topology.Regions[index%len(s.topology.Regions)]) })
	}
	s.runFor(10*time.Second + maxJoinTime)
	s.checkRedundancy()
	s.injectSingleFaults()
	s.injectChurn(replicaCount)
	s.runFor(churnDuration + maxJoinTime)
	s.checkRedundancy()
	return result, nil
}

func (s *treeSimulation) runFor(duration time.Duration) {
	endTime := s.now + duration
	for s.events.heap[0].time <= endTime {
		next := s.events.popEvent()
		s.now = next.time
		next.run()
	}
	s.now = endTime
}

func (s *treeSimulation) scheduleWithin(maxDelay time.Duration, run func()) {
	s.events.pushEvent(s.now+time.Duration(s.random.Int64N(int64(maxDelay))), run)
}

func (s *treeSimulation) addNode(region string) *treeNode {
	name := fmt.Sprint(region, "-", len(s.nodes))
	n := &treeNode{sim: s, peer: &peerpb.Peer{Name: name, Region: region, Address: name}, startedAt: s.now, excusedAt: s.now}
	n.liveness, s.nodes[name] = liveness.NewTracker(n), n
	return n
}

func (s *treeSimulation) addReplica(region string) *treeNode {
	n := s.addNode(region)
	s.replicas = append(s.replicas, n)
	n.startReplica()
	return n
}

func (s *treeSimulation) getDelay(from, to *treeNode) time.Duration {
	return hopDelay + s.topology.GetDelay(from.peer.Region, to.peer.Region)
}

func (s *treeSimulation) isConnected(a, b *treeNode) bool {
	return (a.peer.Region == s.isolatedRegion) == (b.peer.Region == s.isolatedRegion)
}

// getFloor returns the floor of region without the voters that have been paused at any time since startTime.
func (s *treeSimulation) getFloor(region string, startTime time.Duration) time.Duration {
	remaining := s.topology
	remaining.Voters = nil
	for _, voter := range s.voters {
		if voter.pausedUntil <= startTime {
			remaining.Voters = append(remaining.Voters, voter.peer.Region)
		}
	}
	return remaining.GetFloor(remaining.PreferredWriterRegion, region)
}

func (s *treeSimulation) writeBatch(previous batch.Position) {
	written := batch.BuildControl(batch.ClusterID{1}, previous, 1, nil)
	s.batches = append(s.batches, treeBatch{written, s.now})
	for _, voter := range s.voters {
		voter.scheduleStep(s.getFloor(voter.peer.Region, s.now), func() { voter.applyBatches(written.GetIndex()) })
	}
	s.events.pushEvent(s.now+s.batchInterval, func() { s.writeBatch(written.GetPosition()) })
}

// drawReplica returns a healthy replica of region, or nil. Each level of the tree is equally likely.
func (s *treeSimulation) drawReplica(region string) *treeNode {
	healthy := slices.DeleteFunc(slices.Clone(s.replicas), func(n *treeNode) bool { return n.hasFault || n.peer.Region != region })
	if len(healthy) == 0 {
		return nil
	}
	leaf := drawElement(s.random, healthy...)
	if n := s.nodes[drawElement(s.random, append(leaf.view.GetPath(), leaf.peer)...).Address]; n.selector != nil && !n.hasFault {
		return n
	}
	return leaf
}

// failReplica injects a lasting fault into a replica of region, and starts another in its stead.
func (s *treeSimulation) failReplica(region string) (replacement *treeNode) {
	if n := s.drawReplica(region); n != nil {
		s.result.FaultCount++
		n.hasFault = true
		drawElement(s.random,
			n.stopProcess,
			func() { n.pausedUntil = s.now + drawElement(s.random, 300*time.Millisecond, 2*time.Second, forever) },
			func() { n.diskError = syscall.ENOSPC },
			func() { n.applyDelay = drawElement(s.random, 400*time.Millisecond, 3*time.Second) },
			func() {
				n.isLeaving = true
				n.selector.Leave()
				n.sendReports()
				n.scheduleStep(time.Second, n.stopProcess)
			},
		)()
	}
	return s.addReplica(region)
}

// injectSingleFaults pauses one voter, and then fails one replica of each region at a time.
func (s *treeSimulation) injectSingleFaults() {
	s.hasSingleFaults = true
	drawElement(s.random, s.voters[1:]...).pausedUntil = s.now + 2*time.Second
	s.runFor(2*time.Second + repairDuration)
	for range 3 {
		for _, region := range s.topology.Regions {
			s.scheduleWithin(treeBatchInterval, func() { s.failReplica(region) })
		}
		s.runFor(repairDuration)
	}
	s.hasSingleFaults = false
}

// injectChurn replaces a twentieth of the fleet and more, moves up to 300 replicas between two regions, and cuts off one region.
func (s *treeSimulation) injectChurn(replicaCount int) {
	regions := s.topology.Regions
	for range 20 + replicaCount/20 {
		s.scheduleWithin(churnDuration, func() { s.failReplica(drawElement(s.random, regions...)).isUnreachable = s.random.IntN(10) == 0 })
	}
	evacuated, destination := drawElement(s.random, regions...), drawElement(s.random, regions...)
	for range min(300, replicaCount/len(regions)) {
		s.scheduleWithin(churnDuration, func() {
			if n := s.drawReplica(evacuated); n != nil {
				n.hasFault = true
				n.stopProcess()
			}
			s.addReplica(destination)
		})
	}
	s.scheduleWithin(churnDuration/2, func() {
		s.isolatedRegion = drawElement(s.random, slices.DeleteFunc(slices.Clone(regions), func(region string) bool {
			return slices.Contains(s.topology.Voters, region)
		})...)
		s.scheduleWithin(churnDuration/2, func() { s.isolatedRegion = "" })
	})
}
