package consensus

import (
	"cmp"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// runStep advances the cluster by stepDuration. A disk or apply task takes one step.
func (c *testCluster) runStep() {
	c.now += stepDuration
	var arrived []packet
	c.inFlight = slices.DeleteFunc(c.inFlight, func(p packet) bool {
		hasArrived := p.arrivalTime <= c.now && !p.to.isPaused
		if hasArrived {
			arrived = append(arrived, p)
		}
		return hasArrived
	})
	for _, v := range c.voters {
		if v.machine == nil || v.isPaused {
			continue
		}
		v.machine.Tick(c.now - v.clockOrigin)
		for _, p := range arrived {
			if p.to == v {
				v.machine.Receive(p.message)
			}
		}
		c.completeDiskTask(v)
		c.completeApplyTask(v)
		c.completeCatchUp(v)
		c.runCycle(v)
	}
}

func (c *testCluster) completeDiskTask(v *testVoter) {
	if v.task == nil || v.isDiskStalled {
		return
	}
	if v.isDiskFull {
		v.task = nil
		v.machine.CompleteDiskTask(errInjected)
		return
	}
	var err error
	if v.nextSyncError != nil && v.failsConfirm == (len(v.task.Batches) == 0) {
		// The bytes of a failed sync reach the device, which is the hardest case.
		err, v.nextSyncError = v.nextSyncError, nil
	}
	v.disk.executeTask(v.task)
	v.task = nil
	v.machine.CompleteDiskTask(err)
}

func (c *testCluster) completeApplyTask(v *testVoter) {
	if len(v.applyTask) == 0 || v.isStoreStalled {
		return
	}
	for _, b := range v.applyTask {
		c.publishBatch(v, b)
	}
	v.machine.CompleteApplyTask(len(v.applyTask), nil)
	v.applyTask = nil
}

// completeCatchUp copies the store of the first source that is reachable.
func (c *testCluster) completeCatchUp(v *testVoter) {
	if !v.isCatchingUp {
		return
	}
	for _, address := range v.machine.ListCatchUpSources() {
		source := c.getVoter(address)
		if source.machine != nil && (c.route == nil || c.route(packet{from: source, to: v, message: &Append{}}) == deliver) {
			if len(v.disk.store) == 0 {
				v.disk.restored = cmp.Or(source.disk.restored, v.disk.restored)
			}
			if len(source.disk.store) > len(v.disk.store) {
				v.disk.store = slices.Clone(source.disk.store)
			}
			break
		}
	}
	v.isCatchingUp, v.disk.lacksRequests = false, false
	v.catchUpCount++
	v.machine.CompleteCatchUp(v.disk.getHead())
}

func (c *testCluster) runCycle(v *testVoter) {
	v.stopIfOutgoing()
	v.machine.Step()
	c.checkWriter(v)
	if v.machine.GetWriter().CanPropose() && !c.isQuiet && (c.now >= v.proposalTime+heartbeatInterval || v.machine.GetWriter().GetMembershipChange() != nil) {
		c.proposeBatch(v.Name)
	}
	output := v.machine.Flush()
	if output.ResumeRecord != nil {
		v.resumeRecord = *output.ResumeRecord
	}
	for _, envelope := range output.Messages {
		c.sendPacket(packet{from: v, to: c.getVoter(envelope.Address), message: envelope.Message})
	}
	for _, b := range output.Aborted {
		require.False(c.t, c.isPublished(b), "%s aborted the published batch %v", v.Name, b.GetPosition())
		c.aborted = append(c.aborted, b.GetPosition())
	}
	if output.DiskTask != nil {
		require.Nil(c.t, v.task, "%s has two disk tasks", v.Name)
		v.task = output.DiskTask
	}
	if len(output.ApplyTask) > 0 || output.StartCatchUp {
		require.True(c.t, v.applyTask == nil && !v.isCatchingUp, "the store of %s has two writers", v.Name)
		v.applyTask, v.isCatchingUp = output.ApplyTask, output.StartCatchUp
	}
	if v.halt = output.Halt; v.halt != nil {
		v.machine = nil
	} else if output.Restart && !v.isDiskFull {
		c.restartProcesses(v.Name)
	}
}

func (c *testCluster) sendPacket(p packet) {
	p.arrivalTime = c.now + c.getDelay(p)
	result := deliver
	if c.route != nil {
		result = c.route(p)
	}
	switch result {
	case deliver:
		c.inFlight = append(c.inFlight, p)
	case hold:
		c.held = append(c.held, p)
	}
}

// publishBatch applies b to the store of v. The first voter to publish a batch extends the journal.
func (c *testCluster) publishBatch(v *testVoter, b batch.Batch) {
	require.EqualValues(c.t, len(v.disk.store)+1, b.GetIndex(), "%s skipped a batch", v.Name)
	if v.disk.store = append(v.disk.store, b); c.mayDiverge {
		return
	}
	if b.GetIndex() > uint64(len(c.journal)) {
		c.journal = append(c.journal, b)
		c.checkDurability(v, b)
	}
	if !c.isPublished(b) {
		c.t.Fatalf("P3: %s published %v, but the journal has %v", v.Name, b.GetPosition(), c.journal[b.GetIndex()-1].GetPosition())
	}
	if slices.Contains(c.aborted, b.GetPosition()) {
		c.t.Fatalf("I3: %s published the aborted batch %v", v.Name, b.GetPosition())
	}
}

// checkDurability requires a majority of confirmed copies, counting those on disks that were lost or reverted since.
func (c *testCluster) checkDurability(publisher *testVoter, b batch.Batch) {
	copyCount := 0
	for _, v := range c.voters {
		if v.disk.hasDurably(b) || v.hasLostDisk || slices.Contains(v.forgottenBatches, b.GetPosition()) {
			copyCount++
		}
	}
	if 2*copyCount <= len(listDecidingSlots(c.getSavedMembership().Voters)) {
		c.t.Fatalf("I1: %s published %v, which has %d confirmed copies", publisher.Name, b.GetPosition(), copyCount)
	}
}

// checkWriter requires that an epoch has one writer, which holds every batch published in earlier epochs.
func (c *testCluster) checkWriter(v *testVoter) {
	if v.machine.getRole() != RoleWriter || c.mayDiverge {
		return
	}
	epoch, incarnation := v.machine.state.Epoch, v.machine.state.Incarnation
	if writer, found := c.writers[epoch]; found {
		if writer != incarnation {
			c.t.Fatalf("I5: %s is the second writer of epoch %d", v.Name, epoch)
		}
		return
	}
	c.writers[epoch] = incarnation
	if len(c.journal) == 0 {
		return
	}
	// A slow candidate may win an epoch that is already fenced. It cannot save anything.
	isFenced := slices.ContainsFunc(c.voters, func(other *testVoter) bool { return other.disk.State.Epoch > epoch })
	if last := c.journal[len(c.journal)-1].GetPosition(); !isFenced && !v.machine.log.containsPosition(last) {
		c.t.Fatalf("P1: %s won epoch %d without the published batch %v", v.Name, epoch, last)
	}
}
