package consensus

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/batch"
)

const (
	stepDuration      = 5 * time.Millisecond
	heartbeatInterval = 100 * time.Millisecond
)

var errInjected = errors.New("injected disk failure")

// testCluster runs state machines in virtual time over a scripted network, with models
// of the log and the store. It checks the safety properties at every step.
//
// A voter's name is one letter, so a string of letters is a set of voters.
// A second machine with the name "A" is addressed as "a".
type testCluster struct {
	t        testing.TB
	now      time.Duration
	voters   []*testVoter
	limits   Limits
	idCount  uint64
	inFlight []packet
	// preferredRegion applies to voters that start afterwards.
	preferredRegion string
	// isQuiet suppresses heartbeats, so that a script controls every index.
	isQuiet bool
	// mayDiverge turns the safety checks off, for schedules outside the fault model.
	mayDiverge bool

	// route decides the routing of each message when it is sent. Nil delivers all.
	route func(packet) routing
	// getDelay returns the one-way delay of a message.
	getDelay func(packet) time.Duration
	held     []packet

	// journal is the one history that any voter has published; journal[i] has index i+1.
	journal []batch.Batch
	aborted []batch.Position
	writers map[uint64]batch.Incarnation
}

type packet struct {
	from, to    *testVoter
	message     Message
	arrivalTime time.Duration
}

type routing int

const (
	deliver routing = iota
	drop
	// hold keeps the message until releaseHeld.
	hold
)

func (p packet) isAppend() bool {
	_, isAppend := p.message.(*Append)
	return isAppend
}

func (p packet) isFrom(names string) bool { return strings.Contains(names, p.from.Name) }

func (p packet) isTo(names string) bool { return strings.Contains(names, p.to.Name) }

func (p packet) isWithin(names string) bool { return p.isFrom(names) && p.isTo(names) }

type testVoter struct {
	config.Slot
	slots []config.Slot
	// machine is nil while the voter is down.
	machine      *StateMachine
	disk         testDisk
	resumeRecord ResumeRecord
	task         *DiskTask
	applyTask    []batch.Batch
	// nextSyncError fails the next task that carries a batch, or that is empty if failsConfirm.
	nextSyncError  error
	failsConfirm   bool
	isPaused       bool
	isDiskFull     bool
	isDiskStalled  bool
	isStoreStalled bool
	isCatchingUp   bool
	// hasLostDisk is true once the disk has been wiped or restored.
	hasLostDisk bool
	// forgottenBatches were durable on the disk before a revert of the machine.
	forgottenBatches []batch.Position
	catchUpCount     int
	proposalTime     time.Duration
	// clockOrigin is when the process started. Each one's clock begins at 0.
	clockOrigin, recoveryDuration time.Duration
	halt                          error
}

// testDisk is what survives a crash.
type testDisk struct {
	Recovered
	// confirmedCount is the number of Recovered.Batches that recovery returns.
	confirmedCount int
	store          []batch.Batch
	// restored is the head of an empty store, if that is a backup.
	restored  batch.Position
	sourceID  batch.ClusterID
	restoreID uint64
	// lacksRequests is Head.LacksRequests. A catch-up clears it.
	lacksRequests bool
}

func (d testDisk) cloneDisk() testDisk {
	d.Batches, d.store = slices.Clone(d.Batches), slices.Clone(d.store)
	return d
}

func (d *testDisk) getHead() Head {
	head := Head{Position: cmp.Or(d.restored, batch.Genesis), SourceID: d.sourceID, RestoreID: d.restoreID, Complete: true, LacksRequests: d.lacksRequests}
	for _, b := range d.store {
		head.ClusterID, head.Position = b.GetClusterID(), b.GetPosition()
		if membership := b.GetMembership(); membership != nil {
			head.Membership = membership
		}
	}
	return head
}

func (d *testDisk) executeTask(task *DiskTask) {
	if task.State != nil {
		d.State = *task.State
	}
	if task.Reset != nil {
		d.Base, d.Batches = *task.Reset, nil
	}
	if task.TruncateAfter != nil {
		d.Batches = d.Batches[:*task.TruncateAfter-d.Base.Index]
	}
	for d.Base.Index < task.TrimThrough {
		d.Base, d.Batches = d.Batches[0].GetPosition(), d.Batches[1:]
	}
	d.confirmedCount, d.Batches = len(d.Batches), append(d.Batches, task.Batches...)
	if task.IsShipped {
		d.confirmedCount = len(d.Batches)
	}
}

// hasDurably reports whether a restart would find b.
func (d *testDisk) hasDurably(b batch.Batch) bool {
	index := b.GetIndex()
	return index <= d.Base.Index ||
		index <= d.Base.Index+uint64(d.confirmedCount) && d.Batches[index-d.Base.Index-1].GetPosition() == b.GetPosition()
}

// newStoppedCluster returns formatted voters A, B and so on, in regions 1+1+1 or 2+2+1.
func newStoppedCluster(t testing.TB, voterCount int) *testCluster {
	c := &testCluster{t: t, limits: DefaultLimits, writers: map[uint64]batch.Incarnation{}}
	c.limits.ReservationDuration = 0
	c.getDelay = func(packet) time.Duration { return stepDuration }
	regions := map[int][]string{
		3: {"east", "west", "europe"},
		4: {"east", "west", "europe", "asia"},
		5: {"east", "east", "west", "west", "europe"},
		6: {"east", "east", "west", "west", "europe", "europe"},
	}[voterCount]
	var slots []config.Slot
	for i, region := range regions {
		slots = append(slots, newSlot(string(rune('A'+i)), region))
	}
	for _, slot := range slots {
		c.voters = append(c.voters, &testVoter{Slot: slot, slots: slots, disk: testDisk{Recovered: Recovered{Disk: c.newDiskID(), Base: batch.Genesis}}})
	}
	return c
}

func newSlot(name, region string) config.Slot {
	return config.Slot{Name: name, Region: region, Address: name + ":1"}
}

// newCluster returns a running cluster whose writer is A.
func newCluster(t testing.TB, voterCount int) *testCluster {
	c := newStoppedCluster(t, voterCount)
	c.startAll()
	return c
}

// newQuietCluster is newCluster with equal logs that grow only when the test proposes.
func newQuietCluster(t testing.TB, voterCount int) *testCluster {
	c := newCluster(t, voterCount)
	c.isQuiet = true
	c.advanceTime(heartbeatInterval)
	return c
}

func (c *testCluster) startAll() {
	names := "ABCDEF"[:len(c.voters)]
	c.startVoters(names)
	require.Equal(c.t, "A", c.waitForWriter(names).Name)
	c.waitForAdmission(names)
}

func (c *testCluster) getVoter(name string) *testVoter { return c.getVoters(name)[0] }

func (c *testCluster) getVoters(names string) []*testVoter {
	return slices.DeleteFunc(slices.Clone(c.voters), func(v *testVoter) bool { return !strings.Contains(names, v.Name) })
}

func (c *testCluster) getMachine(name string) *StateMachine { return c.getVoter(name).machine }

func (c *testCluster) newID() (id [16]byte) {
	c.idCount++
	binary.LittleEndian.PutUint64(id[:], c.idCount)
	return id
}

func (c *testCluster) newDiskID() batch.DiskID {
	c.idCount++
	return batch.DiskID(c.idCount)
}

// startVoters starts or restarts voters as new incarnations, as after a reboot.
func (c *testCluster) startVoters(names string) {
	for _, v := range c.getVoters(names) {
		v.resumeRecord = ResumeRecord{}
	}
	c.restartProcesses(names)
}

// restartProcesses starts or restarts voters with their resume records.
func (c *testCluster) restartProcesses(names string) {
	for _, v := range c.getVoters(names) {
		v.disk.Batches = v.disk.Batches[:v.disk.confirmedCount]
		v.task, v.applyTask, v.isCatchingUp = nil, nil, false
		v.clockOrigin = c.now - v.recoveryDuration
		v.machine = New(Options{
			Name: strings.ToUpper(v.Name), Slots: v.slots, PreferredRegion: c.preferredRegion, Limits: c.limits,
			ResumeRecord: v.resumeRecord, Incarnation: c.newID(), NewClusterID: c.newID(),
			Recovered: v.disk.cloneDisk().Recovered, Head: v.disk.getHead(), Now: v.recoveryDuration,
		})
		if v.isDiskFull {
			v.machine.Fail(errInjected)
		}
	}
}

// replaceVoter gives oldName's slot to a new, blank voter in the same region, and waits for its admission.
func (c *testCluster) replaceVoter(oldName, newName string) {
	writer := c.waitForWriter("ABCDEFG")
	v := &testVoter{Slot: newSlot(newName, c.getVoter(oldName).Region)}
	for _, voter := range writer.machine.peers.getVoters() {
		if voter.Name != oldName {
			v.slots = append(v.slots, newSlot(voter.Name, voter.Region))
		}
	}
	v.slots, c.voters = append(v.slots, v.Slot), append(c.voters, v)
	require.NoError(c.t, writer.machine.ReplaceVoter(oldName, v.Slot))
	c.wipeDisks(newName)
	c.startVoters(newName)
	c.waitForAdmission(newName)
}

func (c *testCluster) setPaused(names string, isPaused bool) {
	for _, v := range c.getVoters(names) {
		v.isPaused = isPaused
	}
}

func (c *testCluster) waitForRole(name string, role Role) {
	c.t.Helper()
	c.waitUntil(name+" has the expected role", func() bool { return c.getMachine(name).getRole() == role })
}

func (c *testCluster) stopVoters(names string) {
	for _, v := range c.getVoters(names) {
		v.machine = nil
	}
}

func (c *testCluster) wipeDisks(names string) {
	for _, v := range c.getVoters(names) {
		v.machine, v.hasLostDisk = nil, true
		v.disk = testDisk{Recovered: Recovered{Disk: c.newDiskID(), State: State{LostData: true}, Base: batch.Genesis}}
	}
}

// restoreDisk restarts a voter from an earlier copy of its disk. Its resume record
// names no disk, as that of release 0.2.0, so the voter does not learn that it has lost data.
func (c *testCluster) restoreDisk(name string, backup testDisk) {
	v := c.getVoter(name)
	v.disk, v.hasLostDisk, v.resumeRecord.Disk = backup.cloneDisk(), true, 0
	c.restartProcesses(name)
}

// partitionNetwork delivers only the messages within each group.
func (c *testCluster) partitionNetwork(groups ...string) {
	c.dropUnless(func(p packet) bool { return slices.ContainsFunc(groups, p.isWithin) })
}

// dropUnless also applies to the messages in flight.
func (c *testCluster) dropUnless(isDelivered func(packet) bool) {
	c.inFlight = slices.DeleteFunc(c.inFlight, func(p packet) bool { return !isDelivered(p) })
	c.route = func(p packet) routing {
		if isDelivered(p) {
			return deliver
		}
		return drop
	}
}

func (c *testCluster) healNetwork() { c.route = nil }

func (c *testCluster) releaseHeld() { c.inFlight, c.held = append(c.inFlight, c.held...), nil }

func (c *testCluster) advanceTime(duration time.Duration) {
	for end := c.now + duration; c.now < end; {
		c.runStep()
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	start := c.now
	for !condition() {
		if c.now > start+time.Minute {
			for _, v := range c.voters {
				if v.machine != nil {
					c.t.Logf("%s: %+v", v.Name, v.machine.GetStatus())
				}
			}
			require.FailNow(c.t, "timed out waiting until "+description)
		}
		c.runStep()
	}
}

// findWriter returns a voter among names that can propose, or nil.
func (c *testCluster) findWriter(names string) *testVoter {
	for _, v := range c.getVoters(names) {
		if v.machine != nil && !v.isPaused && v.machine.GetWriter().CanPropose() {
			return v
		}
	}
	return nil
}

func (c *testCluster) waitForWriter(names string) *testVoter {
	c.t.Helper()
	c.waitUntil("one of "+names+" is the writer", func() bool { return c.findWriter(names) != nil })
	return c.findWriter(names)
}

func (c *testCluster) waitForAdmission(names string) {
	c.t.Helper()
	c.waitUntil(names+" are admitted", func() bool {
		return !slices.ContainsFunc(c.getVoters(names), func(v *testVoter) bool { return v.machine.reporter.getAck() == 0 || v.disk.State.LostData })
	})
	c.advanceTime(2 * ReportInterval)
}

// proposeBatch makes the named writer append a batch that is unlike any other.
func (c *testCluster) proposeBatch(name string) batch.Batch {
	v := c.getVoter(name)
	require.True(c.t, v.machine.GetWriter().CanPropose(), "%s cannot propose", name)
	builder := batch.NewBuilder(v.machine.log.clusterID, v.machine.log.getLast(), v.machine.state.Epoch)
	c.idCount++
	builder.AppendEntry(batch.Entry{Origin: batch.Origin{Sequence: c.idCount}}, nil)
	b := builder.Seal(v.machine.GetWriter().GetMembershipChange())
	v.machine.GetWriter().Propose(b)
	v.proposalTime = c.now
	return b
}

// saveBatch proposes a batch and waits until its writer has published it.
func (c *testCluster) saveBatch(name string) batch.Batch {
	c.t.Helper()
	b := c.proposeBatch(name)
	c.waitForPublication(name, b)
	return b
}

func (c *testCluster) waitForPublication(names string, b batch.Batch) {
	c.t.Helper()
	c.waitUntil(names+" have published "+b.GetPosition().String(), func() bool {
		return !slices.ContainsFunc(c.getVoters(names), func(v *testVoter) bool { return !containsBatch(v.disk.store, b) })
	})
}

func (c *testCluster) isPublished(b batch.Batch) bool { return containsBatch(c.journal, b) }

func containsBatch(journal []batch.Batch, b batch.Batch) bool {
	return b.GetIndex() <= uint64(len(journal)) && journal[b.GetIndex()-1].GetPosition() == b.GetPosition()
}

// requireNoNewEpoch runs for a while, and fails if any voter wins an election.
func (c *testCluster) requireNoNewEpoch() {
	c.t.Helper()
	epochCount := len(c.writers)
	c.advanceTime(10 * time.Second)
	require.Len(c.t, c.writers, epochCount, "a writer was elected")
}

// getLastCause returns the cause of the latest published epoch.
func (c *testCluster) getLastCause() batch.EpochCause {
	for _, b := range slices.Backward(c.journal) {
		if membership := b.GetMembership(); membership != nil && membership.EpochCause != nil {
			return *membership.EpochCause
		}
	}
	return batch.EpochCause{}
}
