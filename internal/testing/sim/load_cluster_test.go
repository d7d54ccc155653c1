package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/ttlclock"
	"github.com/dosmark/tidemark/internal/voter"
	"github.com/dosmark/tidemark/internal/voter/consensus"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

const (
	loadPeakRate = 20e6
	// loadDecodeRate is the bytes per second that the writer reads from one stream.
	loadDecodeRate = 300e6

	loadVoterDelay   = 40 * time.Millisecond
	loadSyncDuration = 2 * time.Millisecond
)

// loadGatewayDelays holds the one-way delay between each gateway and the voters.
var loadGatewayDelays = []time.Duration{localDelay, 40 * time.Millisecond, 40 * time.Millisecond, 60 * time.Millisecond, 75 * time.Millisecond, 95 * time.Millisecond}

// loadCluster runs three voter cores and six forwarding sessions over links of limited
// bandwidth. It has no faults but those of the links, so the first voter stays the writer.
//
// Values are large and all zeros. The writer compresses them, but links charge their full size.
// A second of the peak therefore has its real number of bytes, and costs little time and memory.
type loadCluster struct {
	simulation
	t        *testing.T
	voters   []*loadVoter
	gateways []*loadGateway
	// maxUnappliedSize is the most bytes that the writer has had between sealing and applying.
	unappliedSize, maxUnappliedSize int
	// Reports are lost until reportLossEndTime. syncDelay is added to each sync.
	reportLossEndTime, syncDelay time.Duration
	// shedsLoad lets the gateways refuse writes. Otherwise all wait, as if no admission control preceded the sessions.
	shedsLoad bool
	// archiveBacklog is in the unit of store.Reader.GetBacklog.
	archiveBacklog float64
}

// loadLink delivers in order and without loss.
type loadLink struct {
	delay time.Duration
	// rate is in bytes per second.
	rate float64
	// idleTime is when the link has sent all that is queued.
	idleTime time.Duration
}

type loadVoter struct {
	core  *voter.Core
	store *store.Store
	// link carries the writer's batches to this voter.
	link     loadLink
	wakeTime time.Duration
	// applyDelay is the duration of each apply task.
	applyDelay time.Duration
	// isRevoked drops this voter's reports, and isReplaced lets it halt.
	isRevoked, isReplaced bool
	process               pausableProcess
}

type loadGateway struct {
	session *forward.Session
	region  string
	// link carries the saved batches to this gateway.
	link loadLink
	// streams holds, for live and for bulk writes, the requests that have reached the writer's machine. The core has the first.
	streams [2][]*voter.Submission
	// The connections for live and for bulk writes open at these times, the second not before the first.
	liveOpenTime, bulkOpenTime time.Duration
	process                    pausableProcess
}

// pausableProcess holds the inputs of a process whose host withholds its cores.
type pausableProcess struct {
	isPaused bool
	inputs   []func()
}

func (p *pausableProcess) runInput(input func()) {
	if p.isPaused {
		p.inputs = append(p.inputs, input)
	} else {
		input()
	}
}

func (c *loadCluster) pauseProcess(p *pausableProcess, duration time.Duration) {
	p.isPaused = true
	c.scheduleEvent(duration, func() {
		inputs := p.inputs
		*p = pausableProcess{}
		for _, input := range inputs {
			input()
		}
	})
}

// loadClient records the writes of one client.
type loadClient struct {
	name   string
	value  []byte
	writes []loadWrite
}

type loadWrite struct {
	// savedTime is 0, and latency the timeout, until the write is saved. latency is over the floor.
	startTime, savedTime, latency time.Duration
}

func (c *loadCluster) GetElapsed() time.Duration { return c.now }

func (c *loadCluster) GetWallTime() time.Time { return time.Unix(0, int64(c.now)) }

// startLoadCluster returns once the cluster has a writer. Every link carries rate bytes per second.
func startLoadCluster(t *testing.T, rate float64) *loadCluster {
	t.Parallel()
	c := &loadCluster{simulation: simulation{random: rand.New(rand.NewPCG(1, 0))}, t: t}
	for i, delay := range loadGatewayDelays {
		session := forward.NewSession(uint64(i))
		session.MeasureFeedSize = getUncompressedSize // That is what sendBatch charges.
		c.gateways = append(c.gateways, &loadGateway{session: session, region: fmt.Sprint("region-", i), link: loadLink{delay: delay, rate: rate}})
	}
	var slots []config.Slot
	for _, region := range regions {
		slots = append(slots, config.Slot{Name: region, Region: region, Address: region + ":1"})
	}
	for _, slot := range slots {
		voterConfig := &config.Voter{Common: config.Common{Name: slot.Name, DataDirectory: "data"}, Voters: slots, PreferredWriterRegion: regions[0]}
		c.voters = append(c.voters, c.newVoter(voterConfig, rate))
	}
	for _, v := range c.voters {
		c.runCycle(v, func() {})
	}
	c.tickSessions()
	c.runFor(2 * time.Second)
	require.True(t, c.voters[0].core.CanPropose())
	return c
}

// runFor advances the simulation by duration, and returns the time afterwards.
func (c *loadCluster) runFor(duration time.Duration) time.Duration {
	c.runUntil(c.now + duration)
	return c.now
}

func (c *loadCluster) setQuorumRate(rate float64) {
	for _, v := range c.voters {
		v.link.rate = rate
	}
}

func (c *loadCluster) newVoter(voterConfig *config.Voter, rate float64) *loadVoter {
	disk := faultfs.NewMemory(0)
	saved, err := store.Open(store.Options{FS: disk, Directory: "data/store", Clock: c, SegmentSize: 1 << 30})
	require.NoError(c.t, err)
	options := voter.DiskOptions{FS: disk, Config: voterConfig, Store: saved, Salt: uint64(len(c.voters))}
	require.NoError(c.t, voter.FormatDisk(options))
	core := voter.NewCore(voter.CoreOptions{
		Config: voterConfig, Store: saved, TTLClock: new(ttlclock.Estimator), Recovered: voter.InspectDisk(options),
		Incarnation: c.drawID(), NewClusterID: c.drawID(), GetWallTime: c.GetWallTime,
		GetArchiveBacklog: func() float64 { return c.archiveBacklog },
	})
	return &loadVoter{core: core, store: saved, link: loadLink{delay: loadVoterDelay, rate: rate}}
}

func getUncompressedSize(b batch.Batch) (size int) {
	for entry := range b.GetEntries() {
		for mutation := range entry.GetMutations() {
			size += mutation.Value.Size
		}
	}
	return size
}

func getTransferDuration(size int, rate float64) time.Duration {
	return time.Duration(float64(size) / rate * float64(time.Second))
}

func (c *loadCluster) sendBatch(link *loadLink, b batch.Batch, receive func()) {
	link.idleTime = max(link.idleTime, c.now) + getTransferDuration(getUncompressedSize(b), link.rate)
	c.scheduleEvent(link.idleTime+link.delay-c.now, receive)
}

func (c *loadCluster) runCycle(v *loadVoter, input func()) {
	v.process.runInput(func() { c.runUnpausedCycle(v, input) })
}

func (c *loadCluster) runUnpausedCycle(v *loadVoter, input func()) {
	v.core.Tick(c.now)
	input()
	output := v.core.Flush()
	if v.isReplaced && errors.Is(output.Halt, consensus.ErrRetired) {
		return
	}
	if output.Halt != nil {
		c.t.Fatal(output.Halt)
	}
	if output.DiskTask != nil {
		c.scheduleCycle(v, loadSyncDuration+c.syncDelay, func() { v.core.CompleteDiskTask(nil) })
	}
	if len(output.ApplyTask) > 0 {
		c.scheduleCycle(v, v.applyDelay, func() { v.core.CompleteApplyTask(voter.ApplyBatches(v.store, output.ApplyTask)) })
	}
	for _, envelope := range output.Messages {
		recipientIndex := slices.Index(regions, envelope.To)
		if recipientIndex < 0 {
			continue // A replacement does not run.
		}
		recipient := c.voters[recipientIndex]
		receive := func() { c.runCycle(recipient, func() { recipient.core.Receive(envelope.Message) }) }
		if shipped, isAppend := envelope.Message.(*consensus.Append); isAppend {
			c.sendBatch(&recipient.link, shipped.Batch, receive)
		} else if c.now >= c.reportLossEndTime && !v.isRevoked {
			c.scheduleEvent(loadVoterDelay, receive)
		}
	}
	if v == c.voters[0] {
		c.dispatchWriterOutput(output)
	}
	wakeTime := max(v.core.GetDeadline(), c.now+time.Microsecond)
	if wakeTime < v.wakeTime || v.wakeTime <= c.now {
		v.wakeTime = wakeTime
		c.scheduleEvent(wakeTime-c.now, func() {
			if v.wakeTime == wakeTime {
				c.runCycle(v, func() {})
			}
		})
	}
}

func (c *loadCluster) scheduleCycle(v *loadVoter, delay time.Duration, input func()) {
	c.scheduleEvent(delay, func() { c.runCycle(v, input) })
}

func (c *loadCluster) dispatchWriterOutput(output voter.Output) {
	if output.DiskTask != nil {
		for _, b := range output.DiskTask.Batches {
			c.unappliedSize += getUncompressedSize(b)
		}
		c.maxUnappliedSize = max(c.maxUnappliedSize, c.unappliedSize)
	}
	for _, b := range output.Applied {
		c.unappliedSize -= getUncompressedSize(b)
		for _, g := range c.gateways {
			c.sendBatch(&g.link, b, func() { c.updateSession(g, func() { g.session.ObserveBatch(b, c.now) }) })
		}
	}
	for _, receipt := range output.Receipts {
		g := c.gateways[receipt.Session]
		c.scheduleEvent(g.link.delay, func() { c.updateSession(g, func() { g.session.ObserveReceipt(receipt.ForwardReceipt, c.now) }) })
	}
	for _, submission := range output.Completed {
		if submission.ProgressRegion != "" { // A report of progress continues after the writer has stepped down.
			continue
		}
		require.NoError(c.t, submission.Err)
		stream := c.gateways[submission.Session].getStream(submission.IsBulk)
		*stream = (*stream)[1:]
		if len(*stream) > 0 {
			c.forwardSubmission((*stream)[0])
		}
	}
}

func (g *loadGateway) getStream(isBulk bool) *[]*voter.Submission {
	if isBulk {
		return &g.streams[1]
	}
	return &g.streams[0]
}

func (c *loadCluster) forwardSubmission(submission *voter.Submission) {
	c.scheduleCycle(c.voters[0], getTransferDuration(submission.Size, loadDecodeRate), func() { c.voters[0].core.Forward(submission) })
}

func (c *loadCluster) updateSession(g *loadGateway, update func()) {
	g.process.runInput(func() {
		update()
		c.runSession(g)
	})
}

func (c *loadCluster) runSession(g *loadGateway) {
	for _, completion := range g.session.TakeCompletions() {
		completion.Callback(completion.Result)
	}
	for c.now >= g.liveOpenTime {
		message := g.session.TakeLiveMessage(c.now)
		isBulk := message == nil
		if isBulk && c.now >= g.bulkOpenTime {
			message = g.session.TakeMessage(c.now)
		}
		if message == nil {
			return
		}
		submission := &voter.Submission{Request: sequencer.CompressRequest(message), Size: message.SizeVT(), IsBulk: isBulk}
		c.scheduleEvent(g.link.delay, func() {
			stream := g.getStream(isBulk)
			*stream = append(*stream, submission)
			if len(*stream) == 1 {
				c.forwardSubmission(submission)
			}
		})
	}
}

func (c *loadCluster) tickSessions() {
	for _, g := range c.gateways {
		if g.process.isPaused {
			continue
		}
		g.session.Tick(c.now)
		if c.shedsLoad {
			g.session.ShedLoad(c.now)
		}
		if g.session.GetApplied().Epoch != 0 {
			report := &voter.Submission{Request: sequencer.Request{ForwardRequest: g.session.NewProgressReport(g.region)}}
			c.scheduleCycle(c.voters[0], g.link.delay, func() { c.voters[0].core.Forward(report) })
		}
		c.runSession(g)
	}
	c.scheduleEvent(tickInterval, c.tickSessions)
}

// submitWrite requires the write to be saved, and then calls onSaved. The caller runs the session.
func (c *loadCluster) submitWrite(g *loadGateway, client *loadClient, onSaved func()) {
	startTime, index := c.now, len(client.writes)
	client.writes = append(client.writes, loadWrite{startTime: startTime, latency: forward.ResultTimeout})
	var puts []*txn.Operation
	for value := range slices.Chunk(client.value, compression.MaxValueSize) {
		puts = append(puts, txn.NewPut(fmt.Append(nil, c.random.IntN(1000)), value))
	}
	g.session.Submit(forward.Request{Transaction: txn.New(puts...), Client: identity.Client{Name: client.name}}, func(result forward.Result) {
		require.NoError(c.t, result.Err)
		// The floor is the way to the writer and back, and the round trip of the quorum with its two syncs.
		client.writes[index].latency = c.now - startTime - 2*(g.link.delay+loadVoterDelay+loadSyncDuration)
		client.writes[index].savedTime = c.now
		onSaved()
	}, c.now)
}

// startOpenLoop offers loadWriteRate writes and byteRate bytes per second through all gateways, with Poisson arrivals.
func (c *loadCluster) startOpenLoop(byteRate float64) *loadClient {
	client := &loadClient{name: "live", value: make([]byte, int(byteRate/loadWriteRate))}
	var submitNext func()
	submitNext = func() {
		g := drawElement(c.random, c.gateways...)
		c.submitWrite(g, client, func() {})
		c.runSession(g)
		c.scheduleEvent(time.Duration(c.random.ExpFloat64()/loadWriteRate*float64(time.Second)), submitNext)
	}
	submitNext()
	return client
}

// startImport keeps 64 MiB of writes pending on g.
func (c *loadCluster) startImport(g *loadGateway) *loadClient {
	return c.startImportOfSize(g, compression.MaxValueSize/2)
}

func (c *loadCluster) startImportOfSize(g *loadGateway, transactionSize int) *loadClient {
	client := &loadClient{name: "import", value: make([]byte, transactionSize)}
	var submitNext func()
	submitNext = func() { c.submitWrite(g, client, submitNext) }
	for range 64 << 20 / len(client.value) {
		submitNext()
	}
	return client
}

// getP99 returns the latency over the floor of the writes that started in [from, to).
func (c *loadClient) getP99(from, to time.Duration) time.Duration {
	var latencies []time.Duration
	for _, write := range c.writes {
		if from <= write.startTime && write.startTime < to {
			latencies = append(latencies, write.latency)
		}
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

// getSavedRate returns the bytes per second that were saved in [from, to).
func (c *loadClient) getSavedRate(from, to time.Duration) float64 {
	size := 0
	for _, write := range c.writes {
		if from <= write.savedTime && write.savedTime < to {
			size += len(c.value)
		}
	}
	return float64(size) / (to - from).Seconds()
}
