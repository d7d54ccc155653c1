package consensus

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// stateKey identifies the states that the search takes to be the same.
type stateKey uint64

// keyBuilder summarizes a state. It replaces each epoch and index by its rank, and each incarnation and disk by the
// machine that has it, so that a cluster which has recovered equals the one before the fault. It omits the timers.
type keyBuilder struct {
	*searchState
	records         recordCache
	data            []byte
	epochs, indexes []uint64
}

func (s *searchState) getKey(records recordCache) stateKey {
	k := keyBuilder{searchState: s, records: records, data: make([]byte, 0, 1024), epochs: make([]uint64, 0, 128), indexes: make([]uint64, 0, 128)}
	k.addNumbers(int(s.sideMask), int(s.blockedLinks&0xff), int(s.blockedLinks>>8), len(s.voters))
	last := getLastID(s.journal)
	k.addID(last)
	k.addFlags(s.isSettled, slices.Contains(s.failedEpochs, last.Epoch))
	for index, v := range s.voters {
		k.addFlags(v.machine != nil, v.isPaused, v.isDiskFull, v.hasLostDisk, s.isOmitted(index))
		k.data = append(k.data, v.Name...)
		k.addDisk(v)
		if v.machine != nil {
			k.addProcess(v)
		}
	}
	for _, p := range s.inFlight {
		if p.isAppend() {
			k.addNumbers(slices.Index(s.voters, p.from), slices.Index(s.voters, p.to))
		}
	}
	k.addSnapshotAndBranches()
	k.addRanks(k.epochs)
	k.addRanks(k.indexes)
	return stateKey(xxh3.Hash(k.data))
}

func (k *keyBuilder) addDisk(v *testVoter) {
	disk := &v.disk
	k.addDiskID(disk.Disk)
	k.addFlags(disk.State.LostData, disk.State.Retired, disk.State.Vote.IsZero(), v.resumeRecord.Incarnation.IsZero(),
		disk.State.AdmissionProof.Index > uint64(len(disk.store)))
	k.epochs = append(k.epochs, disk.State.Epoch)
	k.addID(getLastID(disk.store))
	k.addRecord(k.records.findLastRecord(disk.store))
	unapplied := disk.Batches[:disk.confirmedCount]
	for len(unapplied) > 0 && unapplied[0].GetIndex() <= uint64(len(disk.store)) {
		unapplied = unapplied[1:]
	}
	k.addID(getLastID(unapplied))
	for _, b := range unapplied {
		if record := k.records.getRecord(b); record != nil {
			k.addID(b.GetPosition().GetID())
			k.addRecord(record)
		}
	}
}

func (k *keyBuilder) addProcess(v *testVoter) {
	m := v.machine
	previous := &m.follower.writerReport
	k.addFlags(v.task != nil, v.applyTask != nil, m.state.Vote.IsZero(), m.self.report.ForcesQuorum,
		m.writer != nil && v.proposalTime < k.actionTime, previous.Handover.Planned && previous.Epoch >= m.log.getLast().Epoch)
	k.addFlags(m.writer != nil && !m.writer.CanPropose(), m.log.base.Index < m.log.watermark.Index)
	if m.writer != nil {
		for _, slot := range m.writer.requestedSlots {
			k.data = append(k.data, slot.Name...)
		}
	}
	k.addNumbers(len(m.log.records))
	for _, record := range m.log.records {
		k.addRecord(record.Membership)
	}
	if m.getRole() == RoleColdCandidate {
		k.addRecord(&batch.Membership{Voters: m.candidate.coldStart.voters})
	}
	for _, p := range m.peers.all {
		isPresent := m.peers.isPresent(p)
		k.addFlags(isPresent, p.duplicate != nil, p.hasSavedAfter(m.log.getLast()))
		if isPresent {
			k.addView(newVoterView(&p.report))
		}
	}
}

func (k *keyBuilder) addView(view voterView) {
	k.addIncarnation(view.incarnation)
	k.addNumbers(int(view.role))
	if view.watermark.Epoch < view.epoch {
		k.addIncarnation(view.vote)
	}
	health := view.health
	k.addFlags(health.Admitted, health.Intact, health.Failed, health.CatchingUp, view.seeksWriter, view.hasSuccessor)
	k.epochs, k.indexes = append(k.epochs, view.epoch), append(k.indexes, view.ack)
	k.addID(view.watermark)
	k.addID(view.last)
}

func (k *keyBuilder) addRecord(record *batch.Membership) {
	k.addFlags(record == nil)
	if record == nil {
		return
	}
	for _, voter := range record.Voters {
		k.addIncarnation(voter.Incarnation)
		k.addDiskID(voter.Disk)
		k.data = append(append(k.data, voter.Name...), voter.Transition...)
	}
	for _, v := range k.voters {
		isOlderCopy := slices.ContainsFunc(record.Voters, func(voter batch.Voter) bool {
			return voter.Disk == v.disk.Disk && v.disk.getLastID().IsBefore(voter.Durable)
		})
		k.addFlags(record.IsRetired(v.disk.Disk), isOlderCopy)
	}
}

func (k *keyBuilder) addIncarnation(incarnation batch.Incarnation) {
	k.addFlags(incarnation.IsZero())
	k.addNumbers(slices.IndexFunc(k.voters, func(v *testVoter) bool { return v.machine != nil && v.machine.state.Incarnation == incarnation }))
}

func (k *keyBuilder) addDiskID(disk batch.DiskID) {
	k.addNumbers(slices.IndexFunc(k.voters, func(v *testVoter) bool { return v.disk.Disk == disk }))
}

func (k *keyBuilder) addID(id batch.ID) {
	k.epochs, k.indexes = append(k.epochs, id.Epoch), append(k.indexes, id.Index)
}

func (k *keyBuilder) addNumbers(numbers ...int) {
	for _, number := range numbers {
		k.data = append(k.data, byte(number))
	}
}

// addFlags takes up to 8 flags.
func (k *keyBuilder) addFlags(flags ...bool) {
	bits := 0
	for index, isSet := range flags {
		if isSet {
			bits |= 1 << index
		}
	}
	k.addNumbers(bits)
}

// addRanks gives rank 0 only to the value 0.
func (k *keyBuilder) addRanks(values []uint64) {
	distinct := append(slices.Clone(values), 0)
	slices.Sort(distinct)
	distinct = slices.Compact(distinct)
	for _, value := range values {
		k.addNumbers(slices.Index(distinct, value))
	}
}

// getLastID returns the zero ID if there are no batches.
func getLastID(batches []batch.Batch) batch.ID {
	if len(batches) == 0 {
		return batch.ID{}
	}
	return batches[len(batches)-1].GetPosition().GetID()
}

// getLastID returns the end of the log that a restart would find.
func (d *testDisk) getLastID() batch.ID {
	logged, applied := getLastID(d.Batches[:d.confirmedCount]), getLastID(d.store)
	if logged.IsBefore(applied) {
		return applied
	}
	return logged
}
