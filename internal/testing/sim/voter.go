package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/replica/tree"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter"
	"github.com/dosmark/tidemark/internal/voter/consensus"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

// retryDelay separates two attempts to catch up.
const retryDelay = time.Second

// voterState is one core, and the part of voter.Voter that carries out its output.
type voterState struct {
	// deltaSenders is nil, or has one element for each address that the voter has shipped to.
	deltaSenders map[string]*voter.DeltaSender

	core *voter.Core
	disk *voter.Disk
	// wakeTime is that of the earliest scheduled cycle.
	wakeTime time.Duration
	// isRecovering is true during a catch-up or a restart, which exclude each other.
	isRecovering bool
	needsCatchUp bool
	// scanTasks are those that have not completed. A snapshot of the machine would miss a task that only a closure holds.
	scanTasks []*sequencer.ScanTask

	// The remaining fields serve the checks.
	report         *consensus.Report
	unconfirmed    []batch.Batch
	recoveredCount int
	saves          saveHistory
	contacts       contactHistory
	// admissionIndex is the journal's last index when the incarnation first reported that it is admitted.
	admissionIndex uint64
}

func (s *simulation) getDiskOptions(m *machine) voter.DiskOptions {
	return voter.DiskOptions{FS: m.disk, Config: m.config, Salt: s.random.Uint64(), SegmentSize: s.scenario.walSegmentSize}
}

// startVoter follows the journal in memory if the disk fails already, as voter.New does.
func (p *process) startVoter() {
	if err := p.openDisk(); err != nil {
		p.requireDiskFault(err)
		p.sim.countPath(pathStartWithFailedDisk)
		options := p.sim.getDiskOptions(p.machine)
		options.Store = p.store
		p.replaceCore(nil, voter.InspectDisk(options))
		p.voter.core.Fail(err)
	}
	p.scheduleStoreSync()
}

func (p *process) openDisk() error {
	s := p.sim
	options := s.getDiskOptions(p.machine)
	options.Store = p.store
	disk, recovered, err := voter.OpenDisk(options)
	if err != nil {
		return err
	}
	s.writeTrace("%s recovers %+v, base %v, %d batches; store at %v",
		p.name, recovered.State, recovered.Base, len(recovered.Batches), p.store.GetHead().Position)
	s.checkRecovered(p, recovered)
	p.diskID = recovered.Disk
	p.replaceCore(disk, recovered)
	return nil
}

func (p *process) replaceCore(disk *voter.Disk, recovered consensus.Recovered) {
	core := voter.NewCore(voter.CoreOptions{
		GetWallTime: p.GetWallTime,
		Config:      p.config, Store: p.store, TTLClock: &p.ttlClock, Recovered: recovered, Limits: p.sim.scenario.limits,
		ResumeRecord: p.resumeRecord, Incarnation: p.sim.drawID(), NewClusterID: p.sim.drawID(), Now: p.GetElapsed(),
	})
	p.sim.checkResumption(p, core.GetStatus())
	p.voter = &voterState{core: core, disk: disk, recoveredCount: len(recovered.Batches), report: &consensus.Report{}}
}

func (p *process) scheduleStoreSync() {
	p.scheduleStep(p.sim.drawDuration(0, 2*time.Second), func() {
		p.scheduleStoreSync()
		p.syncStore()
	})
}

func (p *process) syncStore() (hasSucceeded bool) {
	durable, err := p.store.Sync()
	p.requireDiskFault(err)
	if err != nil {
		p.voter.core.Fail(err)
		return false
	}
	p.voter.core.AllowTrim(durable.Index)
	return true
}

func (p *process) receiveForwardRequest(sender *process, request *peerpb.ForwardRequest) {
	if p.sim.hasDeltas() {
		p.receiveEncodedRequest(sender, request)
	} else {
		p.submitToCore(p.prepareRequest(request))
	}
}

func (p *process) submitToCore(request sequencer.Request) {
	// Any request may be bulk. The choice draws no random number, and is the same for a duplicate.
	isBulk := request.GetLastSequence()%4 == 0
	p.voter.core.Forward(&voter.Submission{Request: request, Size: request.SizeVT(), IsBulk: isBulk})
}

func (p *process) flushCore() {
	s, v := p.sim, p.voter
	output := v.core.Flush()
	p.recordSaves(output.Applied)
	p.recordSeals()
	for _, submission := range output.Completed {
		if !errors.Is(submission.Err, consensus.ErrNotWriter) {
			s.requireNoError(submission.Err, "forward to "+p.name)
		}
	}
	if output.ResumeRecord != nil {
		p.resumeRecord = *output.ResumeRecord
	}
	// A voter whose replacement is not yet saved still has its slot, and a cold start needs it.
	if !p.isRetired && p.mayHaveRetiredDisk && p.hasLostData && errors.Is(output.Halt, consensus.ErrRetired) {
		s.wipeRetiredDisk(p.machine)
		return
	}
	if (p.isRetired || p.machine == s.faults.replaced || s.changes.mayRemove(p.machine)) && errors.Is(output.Halt, consensus.ErrRetired) {
		s.countPath(pathRetiredDiskHalted)
		s.powerOff(p.machine)
		return
	}
	if p.machine == s.reverts.victim && errors.Is(output.Halt, consensus.ErrReverted) {
		s.countPath(pathRevertDetected)
		s.killProcess(p.machine)
		return
	}
	s.requireNoError(output.Halt, p.name+" halts")
	p.reportStaleReason(v.core.GetStaleReason())
	for _, b := range output.Applied {
		p.observeApplied(b)
		p.stopIfOutgoing(b.GetMembership())
	}
	if len(output.ApplyTask) > 0 {
		p.scheduleApplyTask(output.ApplyTask)
	}
	v.scanTasks = append(v.scanTasks, output.ScanTasks...)
	for _, task := range output.ScanTasks {
		p.scheduleStep(s.drawDuration(0, s.scenario.syncDuration), func() {
			task.Run()
			p.scheduleStep(s.drawDuration(0, s.scenario.syncDuration), func() {
				v.scanTasks = slices.DeleteFunc(v.scanTasks, func(other *sequencer.ScanTask) bool { return other == task })
				task.Complete()
			})
		})
	}
	for _, envelope := range output.Messages {
		s.checkMessage(p, envelope.Message)
		batchSize, receive := 0, func(recipient *process) { recipient.receiveConsensusMessage(envelope.Message) }
		if shipped, isAppend := envelope.Message.(*consensus.Append); isAppend {
			batchSize = shipped.Batch.GetSize()
			v.contacts.recordShipment(shipped)
			if s.hasDeltas() {
				receive = p.packAppend(envelope.Address, shipped)
			}
		}
		s.sendOverLink(link{p.machine, s.findMachine(envelope.Address)}, batchSize, receive)
	}
	for _, refusal := range output.Refusals {
		p.sendRefusal(refusal)
	}
	if output.DiskTask != nil {
		s.observeDiskTask(p, output.DiskTask)
		v.contacts.recordLoggedVoters(output.DiskTask)
		s.aimAtVoterChange(p, output.DiskTask)
		p.scheduleDiskTask(output.DiskTask)
	}
	v.needsCatchUp = v.needsCatchUp || output.StartCatchUp
	switch {
	case v.isRecovering:
	case v.needsCatchUp:
		p.startCatchUp()
	case output.Restart:
		p.reopenDisk()
	}
	if wakeTime := max(v.core.GetDeadline()-p.clockOffset, s.now+time.Microsecond); wakeTime < v.wakeTime || v.wakeTime <= s.now {
		v.wakeTime = wakeTime
		p.scheduleStep(wakeTime-s.now, func() {})
	}
}

func (p *process) reportStaleReason(staleReason string) {
	const source = "voter"
	if staleReason == p.staleReason {
		return
	}
	if p.staleReason = staleReason; staleReason == "" {
		p.liveness.ClearFault(source)
	} else {
		p.liveness.SetFault(source, staleReason)
	}
}

func (p *process) sendRefusal(refusal *peerpb.ForwardRefusal) {
	for _, m := range p.sim.machines {
		if m.process != nil && peerpb.GetSessionKey(m.process.sessionID) == peerpb.GetSessionKey(refusal.Session) {
			p.sim.sendMessage(p.machine, m, func(recipient *process) { recipient.session.ObserveRefusal(refusal) })
		}
	}
}

// scheduleDiskTask lets other inputs and faults come before the task runs, and again before the core learns its result.
func (p *process) scheduleDiskTask(task *consensus.DiskTask) {
	s, v := p.sim, p.voter
	p.scheduleDiskStep(s.drawDuration(0, s.scenario.syncDuration/2)+p.diskDelay, func() {
		if p.voter != v {
			s.reportViolation("%s restarted while a disk task was outstanding", p.name)
		}
		err := v.disk.Execute(task)
		p.requireDiskFault(err)
		s.recordDiskTask(p, task, err)
		delay := s.drawDuration(0, s.scenario.syncDuration/2)
		if err != nil {
			delay += s.scenario.diskErrorDelay
		}
		p.scheduleStep(delay, func() { v.core.CompleteDiskTask(err) })
	})
}

// scheduleDiskStep is scheduleStep for a step that also waits while the disk hangs.
func (p *process) scheduleDiskStep(delay time.Duration, step func()) {
	p.scheduleStep(delay, func() {
		if p.isDiskHung {
			p.scheduleDiskStep(tickInterval, step)
		} else {
			step()
		}
	})
}

func (p *process) scheduleApplyTask(saved []batch.Batch) {
	v := p.voter
	p.scheduleDiskStep(p.sim.drawDuration(0, p.sim.scenario.syncDuration/2), func() {
		if p.voter == v {
			applied, err := voter.ApplyBatches(p.store, saved)
			p.scheduleStep(p.sim.drawDuration(0, p.sim.scenario.syncDuration/2), func() {
				if p.voter == v { // A snapshot does not include a discarded core.
					v.core.CompleteApplyTask(applied, err)
				}
			})
		}
	})
}

// reopenDisk keeps the old core running until the disk works again.
func (p *process) reopenDisk() {
	v := p.voter
	v.isRecovering = true
	p.scheduleDiskStep(p.sim.drawDuration(0, p.sim.scenario.syncDuration), func() {
		if v.disk != nil {
			p.sim.requireNoError(v.disk.Close(), "close the log of "+p.name)
		}
		v.disk, v.isRecovering = nil, false
		err := p.openDisk()
		if p.requireDiskFault(err); err == nil {
			p.sim.countPath(pathRestartAfterFailure)
		}
	})
}

// drawCatchUpSource usually returns the machine at addresses[0]. Production takes a later one only if that fails,
// so once no message is lost at random, an unreachable source must not delay a reachable addresses[0].
func (p *process) drawCatchUpSource(addresses []string) *machine {
	s := p.sim
	best := s.findMachine(addresses[0])
	source := drawElement(s.random, best, best, s.findMachine(drawElement(s.random, addresses...)))
	if !s.hasFaults && p.canReachPeer(best) && !p.canReachPeer(source) {
		return best
	}
	return source
}

func (p *process) startCatchUp() {
	s, v := p.sim, p.voter
	v.isRecovering, v.needsCatchUp = true, false
	finish := func() {
		v.isRecovering = false
		v.core.CompleteCatchUp()
	}
	addresses := v.core.ListCatchUpSources()
	if len(addresses) == 0 {
		p.scheduleStep(retryDelay, finish)
		return
	}
	source := p.drawCatchUpSource(addresses)
	p.catchUpSource = source
	s.writeTrace("%s catches up from %s", p.name, source)
	sourceProcess, hasPulled := source.process, false
	var pullUntilComplete func()
	pullUntilComplete = func() {
		// A pull between two stores at index 0 would install the snapshot again, and discard the copied values.
		if head := p.store.GetHead(); head.Index == 0 && hasPulled && source.process != nil && source.process.store.GetHead().Index == 0 {
			if head.IsComplete() {
				finish()
			} else {
				p.scheduleStep(tickInterval, pullUntilComplete)
			}
			return
		}
		hasPulled = true
		startIndex := p.store.GetHead().Index
		p.pullJournal(source, func(hasSucceeded bool) {
			switch {
			case !hasSucceeded || source.process == nil || source.process != sourceProcess: // A restart ends the source's stream.
				p.scheduleStep(s.drawDuration(0, retryDelay), finish)
			case p.store.GetHead().IsComplete():
				s.countPath(pathCatchUp)
				finish()
			case !tree.CanCompleteStore(startIndex, sourceProcess.buildNodeStatus()):
				p.scheduleStep(tickInterval, finish)
			default:
				p.scheduleStep(tickInterval, pullUntilComplete)
			}
		})
	}
	pullUntilComplete()
}

// observeReport follows the voter's state in the reports that it sends.
func (p *process) observeReport(report *consensus.Report) {
	s, v := p.sim, p.voter
	previous := v.report
	v.report = report
	if report.Admitted && !previous.Admitted {
		v.admissionIndex = max(s.journal.getLast().Index, report.Last.Index)
	}
	p.lastIndex = max(p.lastIndex, report.Last.Index)
	if p.hasLostData && !p.hasTwin && !p.durableState.LostData && report.Intact && min(report.Ack, report.Watermark.Index) > max(v.admissionIndex, p.twinIndex) {
		s.countPath(pathLostDataRecovered)
		p.hasLostData = false
	}
	if report.Role != previous.Role || report.Epoch != previous.Epoch || report.Health != previous.Health || report.Vote != previous.Vote {
		s.writeTrace("%s %x: epoch %d, role %d, vote %x, %+v, base %d, watermark %d, last %v", p.name, report.Incarnation[:2],
			report.Epoch, report.Role, report.Vote[:2], report.Health, report.Base.Index, report.Watermark.Index, report.Last)
		s.triggerFault(p.machine)
		s.triggerReverts(p.machine)
	}
}
