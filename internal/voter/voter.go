// Package voter runs a voter. Core and Disk hold all of its decisions and are
// deterministic, so the simulator drives them as they are. Voter adds
// goroutines, timers and gRPC.
package voter

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/stage"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/eventloop"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/ttlclock"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/consensus"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

// Options configures a Voter.
type Options struct {
	Config   *config.Voter
	FS       vfs.FS
	Clock    clock.Clock
	Network  transport.Network
	Store    *store.Store
	Liveness *liveness.Tracker
	TTLClock *ttlclock.Estimator
	// CatchUp feeds Store from the voters at addresses until it is complete and near their head.
	CatchUp func(ctx context.Context, addresses []string) error
	Logger  *slog.Logger
	Stages  stage.Recorder
	// Spans and Monitor may be nil.
	Spans   stage.SpanRecorder
	Monitor Monitor
	// Permissions is nil without TLS.
	Permissions *auth.Permissions
	// GetArchiveBacklog is as in CoreOptions.
	GetArchiveBacklog func() float64
	// ResumeFile may be nil. Every start of the process is then a new incarnation.
	ResumeFile *ResumeFile
	// Limits defaults to consensus.DefaultLimits.
	Limits consensus.Limits
	// LogSegmentSize is as SegmentSize in wal.Options.
	LogSegmentSize int64
}

// Voter runs successive incarnations of one voter.
//
// Whichever goroutine has an input runs the core's cycle itself, under lock,
// and hands the output to queues that never block. That saves two goroutine
// switches for each message, compared with a loop that owns the core.
type Voter struct {
	options   Options
	startTime time.Duration

	// lock guards the fields down to staleReason.
	lock         syncutil.Combiner
	core         *Core
	resumeRecord consensus.ResumeRecord
	// commandCount is peerpb.MembershipVersion.CommandCount.
	commandCount uint64
	// isRunning is true from the start of Run until it begins to return.
	isRunning bool
	timer     *eventloop.Timer
	// timerDeadline is when timer fires, or has fired.
	timerDeadline time.Duration
	links         *linkSet
	// inboundCounts is the number of open Consensus streams from each peer.
	inboundCounts        map[string]int
	forwardStreams       map[*forwardStream]struct{}
	stageTimer           stageTimer
	acknowledgementTimer acknowledgementTimer
	traces               messageTraces
	// staleReason is what the liveness tracker was last told.
	staleReason string

	// disk is replaced only between two tasks. It is nil while it cannot be opened.
	disk *Disk
	// unsyncedSize counts the bytes that were applied since the store was last synced.
	unsyncedSize atomic.Int64
	// replacementCounts maps the name in a voter's certificate to the Report.ReplacementCount that it sent last.
	replacementCounts sync.Map
	// reloadedVoters is nil until runConfigurationReload has read the file.
	reloadedVoters atomic.Pointer[[]config.Slot]
	// refusalSecret is never nil. issuedSecret is the one that the latest sequencer got, or nil.
	refusalSecret, issuedSecret atomic.Pointer[sequencer.RefusalSecret]

	reportInbox reportInbox
	// eventMutex guards eventReports, which are taken from reportInbox and wait for a cycle. It is locked before lock.
	eventMutex   sync.Mutex
	eventReports []pendingReport
	// hasTimerFired is true from the call of handleTimer until timer is set again.
	hasTimerFired atomic.Bool
	// isWriter is the core's IsWriter after the latest cycle.
	isWriter atomic.Bool
	// hasDeferredEvents wakes runDeferredEvents.
	hasDeferredEvents syncutil.Wakeup

	// Each of these holds at most one request of the core.
	diskTasks       chan *consensus.DiskTask
	applyTasks      chan []batch.Batch
	catchUpRequests syncutil.Wakeup
	restartRequests syncutil.Wakeup
	haltErrors      chan error
	// pauseRequests makes runStoreWriter wait until the received channel is closed.
	pauseRequests chan chan struct{}
	// storeSyncRequests makes runStoreSync sync without waiting for storeSyncSize or storeSyncAge.
	storeSyncRequests syncutil.Wakeup
	// stopped is closed when Run begins to return.
	stopped chan struct{}
}

// Format prepares the data directory of a voter of a new cluster.
func Format(fs vfs.FS, voterConfig *config.Voter) error {
	return FormatDisk(DiskOptions{FS: fs, Config: voterConfig, Salt: rand.Uint64()})
}

// New recovers the voter's log. The caller must then call Run, which closes it.
func New(options Options) (*Voter, error) {
	options.Monitor = cmp.Or[Monitor](options.Monitor, nopMonitor{})
	v := &Voter{
		options:         options,
		startTime:       options.Clock.GetElapsed(),
		inboundCounts:   map[string]int{},
		forwardStreams:  map[*forwardStream]struct{}{},
		diskTasks:       make(chan *consensus.DiskTask, 1),
		applyTasks:      make(chan []batch.Batch, 1),
		catchUpRequests: syncutil.NewWakeup(),
		restartRequests: syncutil.NewWakeup(),
		haltErrors:      make(chan error, 1),
		pauseRequests:   make(chan chan struct{}),
		stopped:         make(chan struct{}),

		acknowledgementTimer: acknowledgementTimer{},
		storeSyncRequests:    syncutil.NewWakeup(),
		hasDeferredEvents:    syncutil.NewWakeup(),
	}
	v.refusalSecret.Store(v.loadRefusalSecret())
	if options.ResumeFile != nil {
		v.resumeRecord = options.ResumeFile.readRecord()
	}
	switch disk, recovered, err := v.openDisk(); {
	case err == nil:
		v.replaceCore(disk, recovered)
	case vfs.IsDeviceError(err):
		// It follows the journal in memory until the disk works, as if it had failed while running.
		v.replaceCore(nil, InspectDisk(v.getDiskOptions()))
		v.core.Fail(err)
	default:
		return nil, err
	}
	return v, nil
}

func (v *Voter) getDiskOptions() DiskOptions {
	return DiskOptions{FS: v.options.FS, Config: v.options.Config, Store: v.options.Store, Salt: rand.Uint64(), SegmentSize: v.options.LogSegmentSize}
}

// openDisk recovers the log. The previous Disk must be closed.
func (v *Voter) openDisk() (*Disk, consensus.Recovered, error) {
	options := v.getDiskOptions()
	v.runCycle(func(core *Core) { options.DiscardsUnreadable = core.machine.IsLogRedundant() })
	return OpenDisk(options)
}

func (v *Voter) replaceCore(disk *Disk, recovered consensus.Recovered) {
	var incarnation batch.Incarnation
	v.lock.Run(func() {
		v.disk, v.core = disk, NewCore(CoreOptions{
			Config: v.options.Config, Store: v.options.Store, TTLClock: v.options.TTLClock, Recovered: recovered, Limits: v.options.Limits,
			GetRefusalSecret: v.issueRefusalSecret, ResumeRecord: v.resumeRecord, Incarnation: newRandomID(), NewClusterID: newRandomID(),
			Now: v.options.Clock.GetElapsed(), GetWallTime: v.options.Clock.GetWallTime, GetArchiveBacklog: v.options.GetArchiveBacklog,
		})
		incarnation = v.core.GetStatus().Incarnation
		tryReceive(v.applyTasks)
		tryReceive(v.catchUpRequests)
		tryReceive(v.restartRequests)
	})
	v.options.Logger.Info("starting a voter incarnation", "incarnation", incarnation, "resumed", incarnation == recovered.State.Incarnation,
		"disk", recovered.Disk, "epoch", recovered.State.Epoch,
		"log_base", recovered.Base.Index, "log_batch_count", len(recovered.Batches), "lost_data", recovered.State.LostData)
}

func newRandomID() (id [16]byte) {
	cryptorand.Read(id[:])
	return id
}

// Register adds the voter's services to server.
func (v *Voter) Register(server *grpc.Server) {
	peerpb.RegisterConsensusServer(server, consensusServer{voter: v})
	peerpb.RegisterVoterSecretsServer(server, secretsServer{voter: v})
	peerpb.RegisterForwardingServer(server, forwardingServer{voter: v})
}

// Run works until ctx ends. It survives storage failures, and returns an error
// only if this voter was replaced or reverted, or its history differs from the cluster's.
func (v *Voter) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	v.lock.Run(func() {
		v.isRunning, v.links = true, newLinkSet(ctx, v.observeRetiredDisk, v.options)
		v.timer = eventloop.NewTimer(v.handleTimer)
		v.timer.Reset(0)
	})

	go v.runConfigurationReload(ctx) // Outside group, because a read from a hung mount cannot be canceled.
	group.Go(func() error { return v.runStoreWriter(ctx) })
	for _, loop := range []func(context.Context){v.runDisk, v.runDiskRecovery, v.runDeferredEvents, v.runStoreSync, v.runSecretSync, v.runMonitor} {
		group.Go(func() error {
			loop(ctx)
			return nil
		})
	}
	group.Go(func() (err error) {
		select {
		case <-ctx.Done():
		case err = <-v.haltErrors:
		}
		v.lock.Run(func() {
			v.isRunning = false
			v.timer.Stop()
		})
		close(v.stopped)
		return err
	})
	err := group.Wait()
	v.links.waitForSenders()
	if v.disk != nil {
		err = errors.Join(err, v.disk.Close())
	}
	return err
}

// runCycle gives the core one input and dispatches its output. It returns false,
// without calling input, unless the voter is running.
func (v *Voter) runCycle(input func(*Core)) (isRunning bool) {
	v.lock.Run(func() { isRunning = v.runLockedCycle(input) })
	return isRunning
}

// runLockedCycle is runCycle under lock.
func (v *Voter) runLockedCycle(input func(*Core)) (isRunning bool) {
	if !v.isRunning {
		return false
	}
	now := v.options.Clock.GetElapsed()
	v.core.Tick(now)
	input(v.core)
	output := v.core.Flush()
	v.isWriter.Store(v.core.IsWriter())
	v.options.Liveness.ObserveProofLifetime(v.core.machine.GetProofLifetime())
	v.publishProof()
	v.dispatchOutput(output)
	v.scheduleCycle(now)
	return true
}

func (v *Voter) observeRetiredDisk(disk batch.DiskID) {
	v.runCycle(func(core *Core) { core.machine.ObserveRetiredDisk(disk) })
}

func (v *Voter) dispatchOutput(output Output) {
	if err := v.storeResumeRecord(output.ResumeRecord); err != nil {
		output = Output{Output: consensus.Output{Halt: err}}
	}
	v.stageTimer.observeOutput(&output, v.isWriter.Load(), v.options.Stages)
	v.traces.observeOutput(&output, v.isWriter.Load(), v.options.Spans)
	if output.DiskTask != nil {
		v.startDiskTask(output.DiskTask)
	}
	if len(output.ApplyTask) > 0 {
		v.applyTasks <- output.ApplyTask
	}
	for _, task := range output.ScanTasks {
		go func() {
			task.Run()
			v.runCycle(func(*Core) { task.Complete() })
		}()
	}
	for _, envelope := range output.Messages {
		v.links.sendEnvelope(envelope)
		v.acknowledgementTimer.observeEnvelope(&envelope, v.core.now)
	}
	// The reason goes first, so that applying a backlog never makes the node live.
	// Its end goes last, so that the node becomes live at the cursor after that backlog.
	staleReason := v.core.GetStaleReason()
	v.reportStaleReason(cmp.Or(staleReason, v.staleReason))
	for _, b := range output.Applied {
		v.options.Liveness.ObserveBatch(b)
		v.unsyncedSize.Add(int64(b.GetSize()))
	}
	v.reportStaleReason(staleReason)
	// The refusals go first, because a rejected submission ends its stream.
	v.sendRefusals(output.Refusals)
	sendReceipts(output.Receipts)
	for _, submission := range output.Completed {
		close(submission.completed)
	}
	if output.StartCatchUp {
		v.catchUpRequests.Notify()
	}
	if output.Restart {
		v.restartRequests.Notify()
	}
	if output.Halt != nil {
		v.isRunning = false
		trySend(v.haltErrors, output.Halt)
	}
}

// startDiskTask also compresses the writer's own batches, in parallel with their sync and with each other. They are shipped after the sync.
func (v *Voter) startDiskTask(task *consensus.DiskTask) {
	if !task.IsShipped {
		for _, b := range task.Batches {
			go b.Pack()
			go b.GetValueHashes() // They are ready when the batch is saved.
		}
	}
	v.diskTasks <- task // At most one is outstanding.
}

// storeResumeRecord precedes the output of every cycle. record may be nil.
func (v *Voter) storeResumeRecord(record *consensus.ResumeRecord) error {
	if record != nil {
		v.resumeRecord = *record
	}
	file := v.options.ResumeFile
	if file == nil {
		return nil
	}
	if err := file.checkGeneration(); err != nil || record == nil {
		return err
	}
	return file.writeRecord(record)
}

// reportStaleReason tells the node's subscribers (I9).
func (v *Voter) reportStaleReason(staleReason string) {
	if staleReason == v.staleReason {
		return
	}
	v.staleReason = staleReason
	if staleReason == "" {
		v.options.Liveness.ClearFault(faultSource)
	} else {
		v.options.Liveness.SetFaultWithAge(faultSource, staleReason, v.core.machine.GetOutboundLossDuration())
	}
}

// GetStatus returns the current incarnation's view of the voters.
func (v *Voter) GetStatus() (status consensus.Status) {
	v.lock.Run(func() { status = v.core.GetStatus() })
	return status
}

// trySend reports whether channel had room for value.
func trySend[T any](channel chan<- T, value T) bool {
	select {
	case channel <- value:
		return true
	default:
		return false
	}
}

// tryReceive returns a value if channel has one ready.
func tryReceive[T any](channel <-chan T) (value T, isReceived bool) {
	select {
	case value = <-channel:
		return value, true
	default:
		return value, false
	}
}
