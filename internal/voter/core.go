package voter

import (
	"cmp"
	"fmt"
	"time"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/lineage"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/ttlclock"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/consensus"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

const (
	// batchInterval is the least time between two batches that are not full.
	// Every replica pays a fixed cost for each batch; a write waits half of it on average. See journal/event-loop.md.
	batchInterval = 2 * time.Millisecond
	// heartbeatInterval is the most time between two batches. Applying them is how nodes know that they are live (I9).
	heartbeatInterval = 100 * time.Millisecond
	// maxUptimeStep exceeds the time between two cycles of a working writer. A longer gap is a pause,
	// in which no lease could be renewed, or a jump of the clock. The rest of it is downtime.
	maxUptimeStep = 2 * heartbeatInterval
	// maxSaveInterval exceeds the time between two saved batches of a writer that has a quorum.
	maxSaveInterval = 2 * heartbeatInterval
	// maxCycleSize bounds the requests that one cycle orders, so that reports pass between them (I12).
	maxCycleSize = 1 << 20
)

// CoreOptions configures a Core.
type CoreOptions struct {
	Config   *config.Voter
	Store    *store.Store
	TTLClock *ttlclock.Estimator
	// Recovered is what OpenDisk returned.
	Recovered consensus.Recovered
	// ResumeRecord, Incarnation and NewClusterID are as in consensus.Options.
	ResumeRecord consensus.ResumeRecord
	Incarnation  batch.Incarnation
	NewClusterID batch.ClusterID
	// Limits defaults to consensus.DefaultLimits.
	Limits consensus.Limits
	// Now is the monotonic time, as for Tick.
	Now time.Duration
	// GetWallTime dates the batches. No decision depends on it.
	GetWallTime func() time.Time
	// GetRefusalSecret is called when this voter becomes the writer. If it is nil, as in the simulator, the secret is zero.
	GetRefusalSecret func() sequencer.RefusalSecret
	// GetArchiveBacklog, if set, returns the store.Reader.GetBacklog that throttles writes. It must not block.
	GetArchiveBacklog func() float64
}

// Protocol is the part of consensus.StateMachine that involves neither the sequencer nor the store.
type Protocol interface {
	Receive(message consensus.Message)
	ObservePart(index uint64)
	Disconnect(name string)
	CompleteDiskTask(err error)
	AllowTrim(index uint64)
	Fail(err error)
	ListCatchUpSources() []string
	GetStatus() consensus.Status
	GetStaleReason() string

	HandOver(name string) (successorName string, epoch uint64, err error)
	ReplaceVoter(oldName string, replacement config.Slot) error
	ForceQuorum() (absentNames []string, epoch uint64, err error)
	Stop()
	IsHandoverPending() bool
}

// Core joins the protocol to the sequencer and the store, until the disk is
// reopened. It is deterministic, and not safe for concurrent use.
//
// The caller repeats a cycle of Tick, any inputs, and Flush. The inputs are
// Forward, CompleteApplyTask, CompleteCatchUp and those of Protocol.
type Core struct {
	Protocol
	machine          *consensus.StateMachine
	store            *store.Store
	ttlClock         *ttlclock.Estimator
	now              time.Duration
	getRefusalSecret func() sequencer.RefusalSecret
	getWallTime      func() time.Time
	// getArchiveBacklog may be nil.
	getArchiveBacklog func() float64

	// sequencer is nil unless this voter orders the writes of sequencerEpoch.
	sequencer      *sequencer.Sequencer
	sequencerEpoch uint64
	sealTime       time.Duration
	// Only the time from leaseClockStart until leaseClockEnd counts for granted leases. Each saved batch moves the end.
	leaseClockStart, leaseClockEnd time.Duration
	expiryLimit                    expiryLimit
	// hasLostQuorum is true if the current gap between saves is an outage, and not the latency of a disk.
	hasLostQuorum bool
	// wasVoterChangePending is the previous result of Sequencer.HasUnappliedVoterChange.
	wasVoterChangePending bool
	// flow holds requests only while this voter is the writer.
	flow *flowController

	applied   []batch.Batch
	completed []*Submission
	// mismatch is set if the store has rejected a saved batch (I8).
	mismatch error
}

// Output is the work that a Core asks of its caller.
type Output struct {
	consensus.Output
	// Applied is what CompleteApplyTask reported in this cycle.
	Applied []batch.Batch
	// Completed holds the submissions that have been ordered or rejected.
	Completed []*Submission
	// Refusals answer the writes of Aborted and of the open batch.
	Refusals []*peerpb.ForwardRefusal
	// Receipts are for the forwarders that lag behind the others.
	Receipts []Receipt
	// ScanTasks run outside the cycle. The completion of each is an input.
	ScanTasks []*sequencer.ScanTask
}

// NewCore returns a Core that is not the writer.
func NewCore(options CoreOptions) *Core {
	machine := consensus.New(consensus.Options{
		Name:            options.Config.Name,
		Slots:           options.Config.Voters,
		PreferredRegion: options.Config.PreferredWriterRegion,
		ResumeRecord:    options.ResumeRecord,
		Incarnation:     options.Incarnation,
		NewClusterID:    options.NewClusterID,
		Limits:          cmp.Or(options.Limits, consensus.DefaultLimits),
		Recovered:       options.Recovered,
		Head:            getHead(options.Store),
		Now:             options.Now,
	})
	return &Core{
		Protocol:         machine,
		machine:          machine,
		store:            options.Store,
		ttlClock:         options.TTLClock,
		now:              options.Now,
		getRefusalSecret: options.GetRefusalSecret,
		getWallTime:      options.GetWallTime,
		flow:             newFlowController(),

		getArchiveBacklog: options.GetArchiveBacklog,
	}
}

func getHead(s *store.Store) consensus.Head {
	head := s.GetHead()
	return consensus.Head{
		ClusterID: head.ClusterID, Position: head.Position, Membership: head.Membership,
		Complete: head.IsComplete(), LacksRequests: head.LacksRequests,
		SourceID: lineage.GetSourceID(head.State), RestoreID: lineage.GetRestoreID(head.State),
	}
}

// Tick advances the time to now, which is monotonic and has any origin.
func (c *Core) Tick(now time.Duration) {
	if c.sequencer != nil {
		uptime := min(now-c.now, maxUptimeStep)
		leaseTime := max(0, min(c.now+uptime, c.leaseClockEnd)-max(c.now, c.leaseClockStart))
		c.sequencer.AdvanceTime(uptime, c.getWallTime())
		c.sequencer.RecordStall(uptime - leaseTime)
		c.sequencer.SkipTime(now - c.now - maxUptimeStep)
	}
	c.now = now
	c.machine.Tick(now)
	c.flow.advanceTime(now)
	if c.getArchiveBacklog != nil {
		c.flow.throttle.observeBacklog(c.getArchiveBacklog(), now)
	}
	c.hasLostQuorum = c.sequencer != nil && now > c.leaseClockEnd && (c.hasLostQuorum || !c.machine.GetWriter().HasRecentQuorum(maxSaveInterval))
}

// GetDeadline returns the time by which the caller must begin the next cycle.
func (c *Core) GetDeadline() time.Duration {
	deadline := c.machine.GetDeadline()
	if !c.CanPropose() {
		return deadline
	}
	if c.sequencer.HasCompletedScanTask() {
		return c.now
	}
	if delay, hasWork := c.sequencer.GetExpiryDelay(); hasWork {
		deadline = min(deadline, c.now+delay)
	}
	if readyTime, isKnown := c.flow.getReadyTime(); isKnown {
		deadline = min(deadline, max(readyTime, c.now))
	}
	if c.canSeal() {
		deadline = min(deadline, c.getNextSealTime())
	}
	return deadline
}

// Forward queues submission until flow control lets the writer order it. It then appears in
// Output.Completed, with consensus.ErrNotWriter if this voter will never order it. To pass the
// backpressure on, and to bound the queue, the caller submits one request of each stream at a time.
func (c *Core) Forward(submission *Submission) {
	if !c.IsWriterOf(submission.Epoch) {
		c.completeSubmission(submission, consensus.ErrNotWriter)
		return
	}
	if submission.ProgressRegion != "" {
		c.flow.regions.observeReport(submission, &c.flow.history, c.now)
		c.completeSubmission(submission, nil)
		return
	}
	if c.sequencer != nil { // A resend is no load (K865).
		submission.Size = max(submission.Size-c.sequencer.GetDuplicateSize(submission.ForwardRequest), 0)
	}
	c.flow.enqueueSubmission(submission, c.now)
}

func (c *Core) orderSubmissions() {
	for size := 0; size < maxCycleSize && c.CanPropose(); {
		submission := c.flow.takeSubmission(c.now)
		if submission == nil {
			return
		}
		size += submission.Size
		c.completeSubmission(submission, c.sequencer.Add(submission.Request, c.proposeBatch))
		if submission.needsReceipt && submission.Err == nil {
			c.flow.queueReceipt(submission, c.sequencer.HasEntries(), c.sequencer.NeedsRevalidation)
		}
	}
}

func (c *Core) rejectSubmissions() {
	for submission := c.flow.popSubmission(); submission != nil; submission = c.flow.popSubmission() {
		c.completeSubmission(submission, consensus.ErrNotWriter)
	}
}

func (c *Core) completeSubmission(submission *Submission, err error) {
	submission.Err = err
	c.completed = append(c.completed, submission)
}

// CompleteCatchUp resumes replication once the store has been fed from peers.
func (c *Core) CompleteCatchUp() { c.machine.CompleteCatchUp(getHead(c.store)) }

// CompleteApplyTask reports the result of ApplyBatches.
func (c *Core) CompleteApplyTask(applied []batch.Batch, err error) {
	if store.IsMismatch(err) {
		c.mismatch = err
	}
	c.applied = applied
	if c.sequencer != nil && len(applied) > 0 {
		c.flow.recordApplied(applied[len(applied)-1].GetIndex(), c.now)
		if c.hasLostQuorum {
			c.leaseClockStart, c.hasLostQuorum = c.now+maxSaveInterval, false // That much of the outage was counted.
		}
		clockLead := max(0, c.leaseClockStart-c.now)
		c.expiryLimit.recordSave(lease.ReadLeaseClock(c.store.GetHead().Cluster)-clockLead, c.now, c.now > c.leaseClockEnd)
		c.leaseClockEnd = c.now + maxSaveInterval
	}
	c.machine.CompleteApplyTask(len(applied), err)
}

// Flush seals a batch if one is due, and returns the work to do.
func (c *Core) Flush() Output {
	c.machine.Step()
	c.takeFirstTTLSample()
	writer := c.machine.GetWriter()
	if writer.IsWriting() && writer.GetEpoch() != c.sequencerEpoch {
		head, epoch := c.store.GetHead(), writer.GetEpoch()
		c.sequencer, c.sequencerEpoch = sequencer.New(c.store.Reader, head.ClusterID, epoch, head.Position), epoch
		if c.getRefusalSecret != nil {
			c.sequencer.SetRefusalSecret(c.getRefusalSecret())
		}
		c.sequencer.AdvanceTime(0, c.getWallTime())
		c.resumeTTLClock(head)
		c.flow.recordSealed(head.Index, c.now)
		c.leaseClockStart = c.now + maxSaveInterval             // The previous writer may have counted that much without a quorum.
		c.leaseClockEnd, c.expiryLimit = c.now-1, expiryLimit{} // The first save of an epoch ends an outage.
	}
	if c.sequencer != nil {
		c.sequencer.LimitExpiry(c.expiryLimit.getLeaseClock(c.now))
	}
	c.orderSubmissions()
	var scanTasks []*sequencer.ScanTask
	if c.CanPropose() {
		c.sequencer.OrderDeferred(c.proposeBatch)
		c.sequencer.ExpireLeases(c.proposeBatch)
		scanTasks = c.sequencer.TakeScanTasks()
	}
	if writer.IsWriting() {
		// A revoked voter's acknowledgements count until the store has applied the revocation.
		isPending := c.sequencer.HasUnappliedVoterChange()
		if isPending || c.wasVoterChangePending {
			writer.DeferMembershipChange()
		}
		c.wasVoterChangePending = isPending
	}
	if c.canSeal() {
		if change := writer.GetMembershipChange(); change != nil || c.now >= c.getNextSealTime() {
			c.proposeBatch(c.sequencer.Seal(change))
		}
	}
	output := Output{Output: c.machine.Flush(), ScanTasks: scanTasks, Receipts: c.flow.takeReceipts()}
	hasEpochEnded := c.sequencer != nil && !c.IsWriterOf(c.sequencerEpoch)
	if hasEpochEnded || !c.IsWriter() {
		c.rejectSubmissions()
	}
	output.Applied, output.Completed = c.applied, c.completed
	c.applied, c.completed = nil, nil
	if hasEpochEnded {
		if status := c.GetStatus(); status.Failed {
			output.Refusals = sequencer.BuildRefusals(append(output.Aborted, c.sequencer.Seal(nil)), status.StaleReason)
		}
		c.sequencer, c.flow = nil, newFlowController()
	}
	output.Halt = cmp.Or(output.Halt, c.mismatch)
	return output
}

// takeFirstTTLSample does not wait for the node's next sample, since a writer that has none suspends every key with a TTL.
func (c *Core) takeFirstTTLSample() {
	head := c.store.GetHead()
	if !c.ttlClock.HasSample(head) {
		c.ttlClock.ObserveProof(c.GetStatus().SafeTime, head)
	}
}

// IsWriter reports whether this voter can order writes in its current epoch, now or later.
func (c *Core) IsWriter() bool { return c.machine.GetWriter() != nil }

// IsWriterOf is IsWriter for a given epoch.
func (c *Core) IsWriterOf(epoch uint64) bool {
	return c.IsWriter() && c.machine.GetWriter().GetEpoch() == epoch
}

// CanPropose reports whether this voter is the writer and takes another batch now.
func (c *Core) CanPropose() bool { return c.machine.GetWriter().CanPropose() }

// canSeal waits for an idle disk, so that a batch collects writes until its sync can begin.
func (c *Core) canSeal() bool { return c.CanPropose() && c.machine.IsDiskIdle() }

func (c *Core) getNextSealTime() time.Duration {
	if c.sequencer.HasEntries() {
		return c.sealTime + batchInterval
	}
	if delay, exists := c.sequencer.GetNextDeadlineDelay(); exists && delay < lease.RoundUp(heartbeatInterval) {
		// The expiry waits until this batch is saved.
		dueTime := c.now + time.Duration(delay)*time.Millisecond
		return min(max(dueTime, c.sealTime+batchInterval), c.sealTime+heartbeatInterval)
	}
	return c.sealTime + heartbeatInterval
}

func (c *Core) proposeBatch(b batch.Batch) {
	c.sealTime = c.now
	c.flow.recordSealed(b.GetIndex(), c.now)
	c.machine.GetWriter().Propose(b)
}

// ApplyBatches carries out an apply task, and returns the batches that the
// store has taken. It may run concurrently with the Core.
func ApplyBatches(s *store.Store, saved []batch.Batch) (applied []batch.Batch, err error) {
	for i, b := range saved {
		if err := s.Apply(b); err != nil {
			return saved[:i], fmt.Errorf("apply batch %d: %w", b.GetIndex(), err)
		}
	}
	return saved, nil
}
