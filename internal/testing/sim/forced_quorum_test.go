package sim

import (
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/platform/vfs"
)

var forcedSeedCount = flag.Uint64("forced-seeds", 100, "number of seeds of each schedule that gives force-quorum old or damaged disks")

// runForcedQuorumSchedule gives schedule three healthy voters in a random order, and then requires a recovery.
func runForcedQuorumSchedule(t *testing.T, schedule func(s *simulation, a, b, c *machine)) *summary {
	return runAll(t, *forcedSeedCount, func(index uint64) (Result, error) {
		s := newSimulation(*firstSeed+index, getTrace())
		return s.run(func() {
			s.scenario.reduceToVoters()
			s.scenario.voterCount, s.scenario.startsFromBackup = 3, s.drawChance(0.5)
			s.startCluster()
			s.scheduleRequests()
			s.checkRecovery()
			voters := s.listVoters()
			s.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
			schedule(s, voters[0], voters[1], voters[2])
			s.checkRecovery()
		})
	})
}

// bootMachines starts the machines, and gives them the time to elect a writer.
func (s *simulation) bootMachines(machines ...*machine) {
	for _, m := range machines {
		m.isPoweredOff = false
		s.scheduleStart(m, localDelay)
	}
	s.runUntil(s.now + 3*time.Second)
}

func (s *simulation) bootAndForceQuorum(machines ...*machine) {
	s.bootMachines(machines...)
	s.requestForcedQuorum(machines[0], pathForcedQuorum)
	s.runUntil(s.now + 4*time.Second)
}

// damageFile removes or truncates a segment of the log or a checkpoint, or flips a bit in one of its blocks.
func (s *simulation) damageFile(m *machine) {
	m.hasFlippedBit = true
	path := drawElement(s.random, slices.DeleteFunc(m.disk.ListFiles(), func(path string) bool {
		return !strings.HasSuffix(path, ".wal") && !strings.HasSuffix(path, ".checkpoint")
	})...)
	content, err := vfs.ReadFile(m.disk, path)
	s.requireNoError(err, "read "+path)
	const firstPayloadOffset = 1024
	blockOffset := s.random.IntN(len(content)+1) / vfs.BlockSize * vfs.BlockSize
	s.requireNoError(drawElement(s.random,
		func() error { return m.disk.Remove(path) },
		func() error { return vfs.ReplaceFile(m.disk, path, content[:blockOffset]) },
		func() error { return m.disk.FlipBit(path, 8*uint64(blockOffset+firstPayloadOffset)) },
	)(), "damage "+path)
}

func TestForcedQuorumTrustsNoDamagedDisk(t *testing.T) {
	total := runForcedQuorumSchedule(t, func(s *simulation, a, b, c *machine) {
		s.powerOff(c)
		s.runUntil(s.now + s.drawDuration(0, 2*time.Second))
		s.powerOff(a)
		drawElement(s.random, s.cutPower, s.killProcess)(b)
		s.damageFile(b)
		s.bootAndForceQuorum(c, b)
		s.bootMachines(a)
	})
	if *forcedSeedCount > 1 {
		require.Positive(t, total.seedsByPath[pathForcedQuorum], "no damage was harmless")
		require.Less(t, total.seedsByPath[pathForcedQuorum], total.seedCount, "no command was refused")
	}
}

func TestDiskThatAForcedQuorumRetiredMayReturn(t *testing.T) {
	runForcedQuorumSchedule(t, func(s *simulation, a, b, c *machine) {
		s.powerOff(c)
		s.cutPower(b)
		s.bootAndForceQuorum(a, b)
		retired := b.disk
		s.replaceDisk(b, faultfs.NewMemory(s.random.Uint64()), pathDiskWiped)
		s.bootAndForceQuorum(a, b)
		for deadline := s.now + recoveryTimeout; b.hasLostData; s.runUntil(s.now + recoveryStep) {
			if s.now > deadline {
				s.reportViolation("%s is not admitted %v after force-quorum", b, recoveryTimeout)
			}
		}

		current := b.disk
		s.replaceDisk(a, faultfs.NewMemory(s.random.Uint64()), pathDiskWiped)
		s.replaceDisk(b, retired, pathDiskRestored)
		s.bootMachines(a, b, c)
		s.replaceDisk(b, current, pathDiskRestored)
	})
}
