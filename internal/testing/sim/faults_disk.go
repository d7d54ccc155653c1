package sim

import (
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/voter/consensus"
	"github.com/dosmark/tidemark/internal/voter/wal"
)

func (s *simulation) cutPower(m *machine) {
	s.killProcess(m)
	m.resumeRecord, m.ttlSample = consensus.ResumeRecord{}, nil
	s.requireNoError(m.disk.CutPower(faultfs.OutcomeRandom), "cut the power of "+m.name)
}

func (s *simulation) cutAllPower(*machine) {
	s.countPath(pathTotalPowerLoss)
	for _, m := range s.machines {
		s.cutPower(m)
	}
}

// cutAllPowerWithFullDisk requires a cold start while the target's disk is still full.
func (s *simulation) cutAllPowerWithFullDisk(target *machine) {
	s.cutAllPower(target)
	disk := target.disk
	disk.SetFull(true)
	s.scheduleEvent(2*maxFaultDuration, func() { disk.SetFull(false) })
}

func (s *simulation) killAll(*machine) {
	for _, m := range s.machines {
		s.killProcess(m)
	}
}

func (s *simulation) destroyRegion(target *machine) {
	for _, m := range s.machines {
		if m.region == target.region {
			s.cutPower(m)
			s.wipeDisk(m)
		}
	}
}

// crashInDiskCall ends the process just before one of its next disk calls, which may be part of its recovery.
func (s *simulation) crashInDiskCall(m *machine) {
	remainingCount, cause := s.random.IntN(20), crash{cutsPower: s.drawChance(0.5)}
	m.disk.SetHook(func(faultfs.Operation, string) error {
		if remainingCount--; remainingCount < 0 {
			panic(cause)
		}
		return nil
	})
}

func (s *simulation) failSync(m *machine) { m.disk.FailNextSync(faultfs.OutcomeRandom, nil) }

func (s *simulation) failSyncOfWrite(m *machine) {
	m.disk.FailNextSync(faultfs.OutcomeRandom, func(_ string, data []byte) bool { return wal.HasDataChange(data) })
}

func (s *simulation) failDirectorySync(m *machine) { m.disk.FailNextDirectorySync() }

func (s *simulation) fillDisk(m *machine) {
	disk := m.disk
	disk.SetFull(true)
	s.scheduleEvent(s.drawFaultDuration(), func() { disk.SetFull(false) })
}

func (s *simulation) slowDisk(m *machine) {
	m.diskDelay = s.drawDuration(0, 2*time.Second)
	s.scheduleEvent(s.drawFaultDuration(), func() { m.diskDelay = 0 })
}

func (m *machine) mayLackData() bool { return m.hasLostData || m.hasFlippedBit }

// canLoseData keeps a run within the fault model: at most a minority of the voters has lost data (I6).
func (s *simulation) canLoseData(target *machine) bool {
	losesHalf := func(voters []*machine) bool {
		slotCount := len(voters)
		if slices.Contains(voters, s.faults.replaced) && slices.Contains(voters, s.faults.replacement) {
			slotCount--
		}
		return 2*s.countLossyVoters(voters, target) >= slotCount
	}
	return !target.isVoter() || !target.isRetired && s.reverts.allowsDataLoss(target) && !slices.ContainsFunc(s.listConfigurations(), losesHalf) && s.now >= s.faults.forcedUntil
}

func (s *simulation) flipBit(m *machine) {
	paths := m.disk.ListFiles()
	if len(paths) == 0 || !s.canLoseData(m) {
		return
	}
	s.countPath(pathBitFlipped)
	m.hasFlippedBit = true
	for range 1 + s.random.IntN(8) {
		s.requireNoError(m.disk.FlipBit(drawElement(s.random, paths...), s.random.Uint64()), "flip a bit on "+m.name)
	}
	if s.drawChance(0.5) {
		s.killProcess(m)
	}
}

func (s *simulation) wipeDisk(m *machine) {
	s.swapDisk(m, faultfs.NewMemory(s.random.Uint64()), pathDiskWiped)
}

// restoreDisk restores the machine's backup, which it takes a little earlier if there is none.
func (s *simulation) restoreDisk(m *machine) {
	if m.backup == nil || s.drawChance(0.3) {
		s.backUpDisk(m)
	}
	s.scheduleEvent(s.drawDuration(0, drawElement(s.random, 100*time.Millisecond, 2*time.Second)), func() {
		if s.hasFaults {
			s.restoreBackup(m)
		}
	})
}

func (s *simulation) backUpDisk(m *machine) {
	m.backup, m.backupDiskID = m.disk.Clone(s.random.Uint64()), m.diskID
}

func (s *simulation) restoreBackup(m *machine) {
	m.mayHaveRetiredDisk = m.mayHaveRetiredDisk || m.backupDiskID != m.diskID && s.canLoseData(m)
	m.resumeRecord.Disk = 0 // As in a record of release 0.2.0, which cannot prove the restore.
	s.swapDisk(m, m.backup.Clone(s.random.Uint64()), pathDiskRestored)
}

func (s *simulation) swapDisk(m *machine, disk *faultfs.Memory, path Path) {
	if s.canLoseData(m) {
		s.replaceDisk(m, disk, path)
	}
}

func (s *simulation) replaceDisk(m *machine, disk *faultfs.Memory, path Path) {
	s.writeTrace("%s gets another disk", m.name)
	s.killProcess(m)
	if m.disk = disk; m.isVoter() {
		s.countPath(path)
		m.hasLostData = true
		s.changes.blankVoters = slices.DeleteFunc(s.changes.blankVoters, func(blank *machine) bool { return blank == m })
	}
}
