package sim

import (
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/replica/tree"
)

const (
	congestedRegion = "ap-south"
	// congestionDuration is the time for which the bandwidth is limited.
	congestionDuration = 70 * time.Second
	// settlingDuration is the part of congestionDuration that the settled figures omit.
	settlingDuration = 30 * time.Second
	// ampleCapacity is the capacity of each machine before and after that.
	ampleCapacity = 100
)

// CongestionOptions describes one region whose machines have little spare bandwidth.
type CongestionOptions struct {
	ReplicaCount, ReplicasPerMachine int
	// Capacity is each machine's bandwidth in each direction, as a multiple of the journal's rate.
	Capacity float64
	// SlowdownInterval, unless it is 0, is the time between slowdowns. In each, one machine has a third of its capacity for up to a second.
	SlowdownInterval time.Duration
}

// CongestionResult describes a run of RunCongestedTree.
type CongestionResult struct {
	ParentChangeCount, MaxDepth int
	// The lags are the age of the oldest batch that a replica lacks, over the floor, in samples of all replicas.
	MaxLag, SettledMedianLag, SettledP99Lag time.Duration
	// MaxSentCopies is the most that one replica has sent, as a multiple of the journal.
	MaxSentCopies float64
}

// RunCongestedTree forms a tree with ample bandwidth, and then limits it. Afterwards every second path must return.
func RunCongestedTree(seed uint64, options CongestionOptions) (result CongestionResult, err error) {
	s := newTreeSimulation(seed, transferInterval)
	defer func() {
		if cause := recover(); cause != nil {
			err = describeFailure(seed, s.now, cause)
		}
	}()
	machines := s.addMachines(options)
	s.transferBatches()
	s.runFor(maxJoinTime)
	s.checkRedundancy()

	s.isCongested = true
	for _, machine := range machines {
		machine.capacity = options.Capacity
	}
	for delay := time.Duration(0); options.SlowdownInterval > 0 && delay < congestionDuration-time.Second; delay += options.SlowdownInterval {
		machine := drawElement(s.random, machines...)
		s.events.pushEvent(s.now+delay, func() {
			machine.capacity = options.Capacity / 3
			s.scheduleWithin(time.Second, func() { machine.capacity = options.Capacity })
		})
	}
	result = s.measureCongestion()

	for _, machine := range machines {
		machine.capacity = ampleCapacity
	}
	s.runFor(maxJoinTime)
	s.isCongested = false
	s.checkRedundancy()
	return result, nil
}

// addMachines starts the replicas within a second. The first two, which become the relays, have a machine each.
func (s *treeSimulation) addMachines(options CongestionOptions) (machines []*treeMachine) {
	for index := range options.ReplicaCount {
		if index < tree.RelayCount || (index-tree.RelayCount)%options.ReplicasPerMachine == 0 {
			machines = append(machines, &treeMachine{capacity: ampleCapacity})
		}
		machine := machines[len(machines)-1]
		startReplica := func() { s.addReplica(congestedRegion).machine = machine }
		if index < tree.RelayCount {
			startReplica()
			s.runFor(3 * time.Second)
		} else {
			s.scheduleWithin(time.Second, startReplica)
		}
	}
	return machines
}

// measureCongestion runs for congestionDuration, and samples every replica at each tick.
func (s *treeSimulation) measureCongestion() (result CongestionResult) {
	var settledLags []time.Duration
	startedAt, floor := s.now, s.getFloor(congestedRegion, s.now)
	for _, n := range s.replicas {
		n.sentBatchCount, n.parentChangeCount = 0, 0
	}
	for s.now < startedAt+congestionDuration {
		s.runFor(tree.TickInterval)
		for _, n := range s.replicas {
			lag := max(0, s.now-s.batches[n.headIndex+1].writtenAt-floor)
			result.MaxLag, result.MaxDepth = max(result.MaxLag, lag), max(result.MaxDepth, len(n.view.GetPath()))
			if s.now > startedAt+settlingDuration {
				settledLags = append(settledLags, lag)
			}
		}
	}
	for _, n := range s.replicas {
		result.ParentChangeCount += n.parentChangeCount
		result.MaxSentCopies = max(result.MaxSentCopies, n.sentBatchCount/float64(congestionDuration/transferInterval))
	}
	slices.Sort(settledLags)
	result.SettledMedianLag, result.SettledP99Lag = settledLags[len(settledLags)/2], settledLags[len(settledLags)*99/100]
	return result
}
