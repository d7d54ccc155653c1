package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/store/ttlclock"
	"github.com/dosmark/tidemark/internal/voter"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// restartRetryDelay is how long a machine waits after its process failed to start.
const restartRetryDelay = 500 * time.Millisecond

// machine is what outlives a process. name is its host name. voterName
// differs from that after a move.
type machine struct {
	// deltaBackoff is that of the subscriptions, or nil until one lacks a base.
	deltaBackoff *batch.DeltaBackoff

	name, voterName, region string
	// index is the machine's index in simulation.machines.
	index int
	// config is nil on a replica.
	config *config.Voter
	disk   *faultfs.Memory
	// resumeRecord and ttlSample are lost with the power. ttlSample is dated by the simulation's time.
	resumeRecord consensus.ResumeRecord
	ttlSample    *ttlclock.Sample
	// ttlSafeTime is the simulation's time of the latest proof that the machine could take a sample from.
	ttlSafeTime time.Duration
	// process is nil while the machine is down.
	process *process
	// diskDelay is added to each disk task.
	diskDelay  time.Duration
	isDiskHung bool
	// isPartitioned selects one of two sides of the network. A message is lost if it arrives on the other side.
	isPartitioned bool
	// servedCursor is the highest cursor that any of its processes has served.
	servedCursor uint64
	// heldUntil is the earliest time of the next start.
	heldUntil    time.Duration
	isPoweredOff bool
	// isRetired is true for a voter that has lost its slot, or is about to.
	isRetired bool
	// mayHaveRetiredDisk is true once the backup of a disk that was wiped since has been restored.
	mayHaveRetiredDisk bool
	// omittedEpoch is that of the last cold start that was forced without this voter, or 0.
	omittedEpoch uint64
	// hasTwin is true while the machine that had the slot before may still be admitted.
	hasTwin     bool
	revertCount int

	// durableState is the last state that a disk task or a recovery made durable.
	durableState consensus.State
	backup       *faultfs.Memory
	// lastReport is the last one that any of its processes has sent.
	lastReport consensus.Report
	// diskID is that of the last recovery.
	diskID, backupDiskID batch.DiskID
	// lastIndex is the highest index that its processes have reported.
	lastIndex uint64
	// twinIndex is lastIndex of its twin when that was stopped.
	twinIndex uint64
	// hasLostData lasts from a wipe or restore until the voter holds the journal through its admission.
	hasLostData bool
	// hasFlippedBit lasts for good, because a flipped bit can stay unnoticed.
	hasFlippedBit bool
}

func (m *machine) String() string { return m.name }

func (m *machine) isVoter() bool { return m.config != nil }

func (m *machine) getSlot() config.Slot {
	return config.Slot{Name: m.voterName, Region: m.region, Address: m.name + ":1"}
}

// findMachine takes a host name or an address.
func (s *simulation) findMachine(address string) *machine {
	name, _, _ := strings.Cut(address, ":")
	return s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.name == name })]
}

// listVoters returns the voters that have a slot or are about to get one.
func (s *simulation) listVoters() []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return !m.isVoter() || m.isRetired })
}

func (s *simulation) addMachine(kind, region string) *machine {
	m := &machine{name: fmt.Sprint(kind, len(s.machines)), region: region, index: len(s.machines), disk: faultfs.NewMemory(s.random.Uint64())}
	m.voterName = m.name
	s.machines = append(s.machines, m)
	return m
}

func (s *simulation) configureVoter(m *machine, slots []config.Slot) {
	m.config = &config.Voter{
		Cluster:               "simulation",
		Common:                config.Common{Name: m.voterName, DataDirectory: "data"},
		PreferredWriterRegion: s.scenario.preferredRegion,
		Voters:                slots,
	}
}

func (s *simulation) startCluster() {
	s.writeTrace("scenario %+v", s.scenario)
	var slots []config.Slot
	voterRegions := regions
	if s.scenario.voterCount == 4 {
		voterRegions = changeRegions
	}
	for i := range s.scenario.voterCount {
		slots = append(slots, s.addMachine("voter", voterRegions[i%len(voterRegions)]).getSlot())
	}
	for _, m := range s.machines {
		s.configureVoter(m, slots)
		s.requireNoError(voter.FormatDisk(s.getDiskOptions(m)), "format "+m.name)
		s.scheduleStart(m, s.drawDuration(0, 100*time.Millisecond))
	}
	if s.scenario.startsFromBackup {
		s.restoreCluster()
	}
	for range s.scenario.replicaCount {
		s.addReplica()
	}
}

func (s *simulation) addReplica() {
	s.scheduleStart(s.addMachine("replica", drawElement(s.random, regions...)), 0)
}

// scheduleStart starts a process on m after delay, unless one is running by then.
func (s *simulation) scheduleStart(m *machine, delay time.Duration) {
	s.scheduleEvent(delay, func() {
		switch {
		case m.process != nil || m.isPoweredOff:
		case s.now < m.heldUntil:
			s.scheduleStart(m, m.heldUntil-s.now)
		default:
			s.startProcess(m)
		}
	})
}

// killProcess ends the process on m, if any, and restarts it after a random delay.
func (s *simulation) killProcess(m *machine) {
	if m.process == nil {
		return
	}
	s.writeTrace("%s stops", m.name)
	m.process = nil
	m.disk.SetHook(func(faultfs.Operation, string) error { return nil })
	if s.drawChance(0.3) {
		m.disk.EvictCache()
	}
	if m.isVoter() && s.drawChance(0.5) {
		for _, peer := range s.listVoters() {
			s.sendMessage(m, peer, func(p *process) { p.voter.core.Disconnect(m.voterName) })
		}
	}
	s.scheduleStart(m, s.drawDuration(time.Millisecond, drawElement(s.random, 100*time.Millisecond, time.Second, 4*time.Second)))
}
