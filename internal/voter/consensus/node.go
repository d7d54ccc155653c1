// Package consensus is the replication protocol: a deterministic state machine
// without I/O, goroutines or a clock. docs/replication.md explains its rules.
//
// Voters exchange only two messages. A Report carries a voter's whole control
// state to all others, and an Append carries one batch from the writer. Every
// rule is a function of the local log and of each voter's latest report.
//
// The caller repeats this cycle:
//
//  1. Tick, then any inputs: Receive, CompleteDiskTask and so on.
//  2. Step.
//  3. Propose a batch, if CanPropose.
//  4. Flush, and carry out the Output in any order.
package consensus

import (
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// Node is one incarnation of a voter. It is not safe for concurrent use.
type Node struct {
	options          Options
	configuredVoters []batch.Voter

	// now is the sum of all ticks, each capped at maxTickDuration. All times in a Node are on this scale.
	now time.Duration
	// lastTick is the caller's time at now.
	lastTick time.Duration

	// state may be ahead of disk.state. It binds this voter at once, but a vote is reported only when durable.
	state     State
	log       memoryLog
	disk      diskTracker
	apply     applyTracker
	freshness freshness
	// recoveredLast is the end of the log when the incarnation began.
	recoveredLast batch.ID
	// peers holds self, every member, and any other voter that is present.
	peers []*peer
	self  *peer

	role Role
	// Each of these three is reset when the epoch changes.
	following following
	candidacy candidacy
	writing   writing
	// electionTime is when this voter gives up on its writer or on the running election.
	electionTime       time.Duration
	forceQuorumEndTime time.Duration

	// isCatchingUp is true while the store is fed from peers, and not by apply tasks.
	isCatchingUp bool
	isStopping   bool
	// failure is why this incarnation no longer uses its disk, votes or acknowledges.
	failure     error
	restartTime time.Duration

	sentReport Report
	reportTime time.Duration
	output     Output
}

// Output is the work that a Node asks of its caller.
type Output struct {
	Messages []Envelope
	// DiskTask, if not nil, must be answered with CompleteDiskTask.
	DiskTask *DiskTask
	// ApplyTask, if not empty, holds the next saved batches for the store. It must be answered with CompleteApplyTask.
	ApplyTask []batch.Batch
	// Aborted holds this writer's batches that can never be saved, because its storage failed first.
	Aborted []batch.Batch
	// StartCatchUp asks the caller to feed the store from peers, and then to call CompleteCatchUp.
	StartCatchUp bool
	// Restart asks the caller to reopen the disk and replace the Node with a new
	// incarnation. It is repeated each second, and the Node stays usable, until that
	// succeeds. The store must not change while the Node is being replaced.
	Restart bool
	// Halt, if not nil, says why this voter must stop serving.
	Halt error
}

// New returns a follower that is not admitted.
func New(options Options) *Node {
	recovered, head := options.Recovered, options.Head
	options.Recovered = Recovered{} // Only the log may keep the batches alive.
	n := &Node{
		options:      options,
		lastTick:     options.Now,
		state:        recovered.State,
		log:          newMemoryLog(recovered.Base, recovered.Batches),
		electionTime: ElectionTimeout,
	}
	for _, slot := range options.Slots {
		n.configuredVoters = append(n.configuredVoters, batch.Voter{Name: slot.Name, Region: slot.Region, Address: slot.Address})
	}
	address := n.configuredVoters[findSlot(n.configuredVoters, options.Name)].Address
	n.self = &peer{name: options.Name, address: address, report: Report{Name: options.Name, Address: address, Incarnation: options.Incarnation, Disk: recovered.Disk}}
	n.peers = []*peer{n.self}

	lastIndex := n.log.getLastIndex()
	n.disk = diskTracker{confirmed: lastIndex, synced: lastIndex, submitted: lastIndex, state: recovered.State}
	if head.Position.Index < recovered.Base.Index {
		n.state.LostData = true // The store has lost batches that the log was trimmed of.
	}
	n.adoptHead(head)
	n.recoveredLast = n.log.getLast().GetID()
	n.updatePeers()
	n.updateOwnReport()
	return n
}

// Tick advances the time to now, which is monotonic and has any origin.
func (n *Node) Tick(now time.Duration) {
	n.now += min(now-n.lastTick, maxTickDuration)
	n.lastTick = now
}

// GetDeadline returns the time by which the caller must begin the next cycle.
func (n *Node) GetDeadline() time.Duration {
	deadline := n.reportTime
	for _, timer := range [...]time.Duration{n.electionTime, n.candidacy.startTime} {
		if timer > n.now {
			deadline = min(deadline, timer)
		}
	}
	return n.lastTick + deadline - n.now
}

// Receive takes a message from another voter.
func (n *Node) Receive(message Message) {
	switch message := message.(type) {
	case *Report:
		n.receiveReport(message)
	case *Append:
		n.receiveAppend(message)
	}
}

// Step applies the protocol's rules to the inputs so far.
func (n *Node) Step() {
	// This comes first, because a batch can change the membership.
	if !n.isCatchingUp {
		n.acceptWaitingBatches(n.log.getLastIndex())
	}
	n.updateOwnReport()
	n.advanceWatermark()
	n.updateAdmission()
	n.updatePeers()
	n.updateOwnReport()
	n.updateFreshness()
	switch {
	case n.role == RoleWriter:
		n.stepWriter()
	case n.role.isCandidate():
		n.stepCandidate()
	default:
		n.stepFollower()
	}
}

// Flush returns the work that has accumulated since the last call.
func (n *Node) Flush() Output {
	n.updatePeers()
	if n.failure == nil {
		n.output.DiskTask = n.disk.startTask(&n.log, n.state, n.now)
	}
	n.output.ApplyTask, n.output.StartCatchUp = n.startStoreWork()
	n.releaseSavedBatches()
	n.broadcastReport()
	if n.role == RoleWriter {
		n.shipBatches()
	}
	if n.failure != nil && n.role != RoleWriter && n.IsDiskIdle() && n.now >= n.restartTime {
		n.output.Restart, n.restartTime = true, n.now+restartDelay
	}
	n.haltIfRetired()
	output := n.output
	n.output = Output{Halt: output.Halt}
	return output
}

// observeEpoch fences every epoch below epoch (I5).
func (n *Node) observeEpoch(epoch uint64) {
	if epoch <= n.state.Epoch {
		return
	}
	n.state.Epoch, n.state.Vote = epoch, batch.Incarnation{}
	n.role, n.candidacy, n.writing = RoleFollower, candidacy{}, writing{}
	n.following = following{writerName: n.following.writerName, handover: n.following.handover}
	n.electionTime = n.now + n.getElectionDuration()
}
