package consensus

import (
	"time"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/batch"
)

// Timeouts affect only liveness (I5). They suit round trips of up to 200 ms.
const (
	// ReportInterval is the longest time between two reports.
	ReportInterval = 50 * time.Millisecond
	// ElectionTimeout is the silence after which a peer counts as absent, and the least duration
	// of an election. It outlasts TCP's recovery from a lost packet at the longest round trip.
	ElectionTimeout = 600 * time.Millisecond
	// writerTimeout is the silence after which a follower gives up on the writer. An election needs a quorum to.
	writerTimeout = 400 * time.Millisecond
	// neighborTimeout replaces it in the writer's own region, where no lost packet takes as long.
	neighborTimeout = 250 * time.Millisecond
	// confirmedTimeout replaces it elsewhere, once a voter in the writer's region has given up.
	confirmedTimeout = neighborTimeout - ReportInterval
	// Those three grow, up to ElectionTimeout, to gapFactor times the longest silence that has ended within gapWindow.
	gapFactor = 3
	gapWindow = 10 * time.Second
	// maxEchoTimeout is how far the wait for a peer's next echo grows in the same way. An echo suffers the delays of both directions.
	maxEchoTimeout = 2 * ElectionTimeout
	// candidacyStagger is how long a voter defers to each better candidate. It
	// exceeds a round trip, so that the better one's request arrives first.
	candidacyStagger = 250 * time.Millisecond
	// maxTickDuration caps the time that one Tick adds. A voter that was itself
	// paused has learned nothing about its peers' silence.
	maxTickDuration = 2 * ReportInterval

	minRetransmitTimeout = 500 * time.Millisecond
	maxRetransmitTimeout = 8 * time.Second
	// minTransferRate, in bytes per second, extends those for a large batch.
	minTransferRate = 4 << 20

	// deliveryTimeout is how long a follower may receive no part of the batches in flight and still count toward the writer's quorum.
	deliveryTimeout = 2 * time.Second
	// hungDiskTimeout is the duration of one disk task after which the disk has failed.
	hungDiskTimeout = 5 * time.Second
	// hungStoreTimeout replaces it for a task that syncs the store, which after a catch-up writes a backlog of segments and the whole index.
	hungStoreTimeout = 2 * time.Minute
	// isolationDuration is how long a voter stays Isolated after it has lost the writer's role to either timeout.
	isolationDuration = 30 * time.Second

	// maxLag is how long a voter may go without proof that it is at the head of the journal.
	maxLag = 1200 * time.Millisecond

	// handoverTimeout is how long a writer waits for its successor's election to begin.
	handoverTimeout = time.Second
	// maxUnsavedEpochCount is how many epochs may save no batch before a new writer waits for its stalled disk.
	maxUnsavedEpochCount = 3
	// voteSyncCount is how many syncs can precede the report of a vote: the outstanding task's, the state's, and that of the batches in the same task.
	voteSyncCount = 3
	// voteNetworkDelay exceeds the round trip of a request for votes.
	voteNetworkDelay = 300 * time.Millisecond
	// maxSuccessorLag is the slowest acknowledgement that still qualifies a voter as successor.
	maxSuccessorLag = 500 * time.Millisecond
	// successorTrialDuration is how long a voter must keep up before a handover that only improves latency.
	successorTrialDuration = 2 * time.Second
	// That grows by a factor of 4 with each of a voter's failures as writer after the first,
	// up to maxTrialDuration. Failures are forgotten after backoffResetDuration without one.
	maxTrialDuration     = 10 * time.Minute
	backoffResetDuration = 30 * time.Minute
	// diskStallTimeout is the duration of one disk task after which a writer hands over,
	// once the task has taken stallFactor times as long as those of a quorum.
	diskStallTimeout = time.Second
	stallFactor      = 4
	// diskProbeInterval separates an idle follower's disk tasks while the writer is slow.
	diskProbeInterval = 2 * ReportInterval
	// storeStallTimeout is diskStallTimeout for an apply task. It outlasts the largest range delete.
	storeStallTimeout = 5 * time.Second
	// A task is slow if it takes slowTaskDuration longer than its size does at minDiskRate, in
	// bytes per second. A disk is slow once such tasks in a row have taken slowDiskTimeout.
	slowTaskDuration = 50 * time.Millisecond
	minDiskRate      = 50 << 20
	slowDiskTimeout  = 150 * time.Millisecond
	// A process is starved after starvedTickCount gaps of lateTickGap between cycles, each within starvationWindow of the last.
	lateTickGap      = ReportInterval + 20*time.Millisecond
	starvedTickCount = 3
	starvationWindow = 200 * time.Millisecond
	// slowHandoverDelay is how long a writer is slow before it hands over. If the followers
	// are slow for the same cause, their reports arrive meanwhile and disqualify them.
	slowHandoverDelay = 100 * time.Millisecond
	// extensionInterval separates a follower's attempts to extend its peers' logs.
	extensionInterval = 250 * time.Millisecond
	// restartDelay separates a storage failure from each attempt to use the disk again.
	restartDelay = time.Second
	// forceQuorumDuration is how long an operator's permission lasts.
	forceQuorumDuration = 10 * time.Second
)

const (
	// batchOverhead is added to each batch's size in all limits, so that they bound counts too.
	batchOverhead = 4 << 10
	// maxTaskSize bounds the batches of one disk or apply task; the last one may exceed it.
	maxTaskSize = 16 << 20
	// maxPeerCount bounds the members and the other voters that a voter tracks.
	maxPeerCount = 24
	// maxRetiredDiskCount and maxRemovedNameCount bound the size of a membership record.
	maxRetiredDiskCount = 256
	maxRemovedNameCount = 16
)

// Limits bounds memory (I10), and the wait for a voter that has failed. One batch may exceed a size.
type Limits struct {
	// WindowSize bounds the bytes that wait for the quorum, the log or the store,
	// and the bytes in flight to each follower.
	WindowSize int64
	// RetainedSize bounds the saved bytes that are kept for voters that lag.
	// One that lags further catches up from its peers' stores.
	RetainedSize int64
	// ReservationDuration is how long an admitted incarnation keeps its slot after it last worked; see
	// peerSet.isReserved. It affects only liveness, so tests of safety use 0 to reach more replacements.
	ReservationDuration time.Duration
}

const (
	// DefaultWindowSize covers 300 MB/s at a round trip of 200 ms.
	DefaultWindowSize = 64 << 20
	// MaxInFlightCount is the most batches that fit in DefaultWindowSize.
	MaxInFlightCount = DefaultWindowSize / batchOverhead
)

// DefaultLimits lets a voter be away for 12 s at 20 MB/s without a catch-up. Its
// reservation outlasts a process's restart and several attempts to reopen a disk.
var DefaultLimits = Limits{WindowSize: DefaultWindowSize, RetainedSize: 256 << 20, ReservationDuration: 8 * time.Second}

// Options configures a StateMachine.
type Options struct {
	// Name is this voter's name in Slots.
	Name string
	// Slots are the configured voters. Once the journal has a membership
	// record, that decides who votes, and Slots only supplies addresses.
	Slots           []config.Slot
	PreferredRegion string
	// ResumeRecord is the last Output.ResumeRecord for this data directory since the machine booted, or zero.
	ResumeRecord ResumeRecord
	// Incarnation must be random. It is used unless that of ResumeRecord can be resumed.
	Incarnation batch.Incarnation
	// NewClusterID must be random. It is used if this voter writes batch 1.
	NewClusterID batch.ClusterID
	Limits       Limits

	Recovered Recovered
	Head      Head
	// Now is the monotonic time, as for Tick.
	Now time.Duration
}

// State is what a voter persists besides its log.
type State struct {
	Epoch uint64
	// Vote is the candidate that this voter chose in Epoch, or zero.
	Vote batch.Incarnation
	// LostData is set when the disk is found blank or damaged, and cleared once
	// it holds the journal through this voter's next admission.
	LostData bool
	// Retired is set for good once the disk has lost its slot.
	Retired bool
	// Incarnation is the last one that has used the disk.
	Incarnation batch.Incarnation
	// AdmissionProof is zero, or a saved batch at or after this voter's last admission to an excluded slot.
	// After a reboot it shows that the exclusion has ended, even if the store has lost that record.
	AdmissionProof batch.Position
}

// Recovered is the confirmed content of the write-ahead log.
type Recovered struct {
	// Disk is 0 if the log could not be read.
	Disk    batch.DiskID
	State   State
	Base    batch.Position
	Batches []batch.Batch
	// Watermark is the last DiskTask.Watermark that was written. It is zero in the log of an earlier release.
	Watermark batch.Position
}

// Head describes the store, which holds only saved batches.
type Head struct {
	ClusterID batch.ClusterID
	Position  batch.Position
	// SourceID is the cluster whose backup the store was restored from, or zero. That cluster is foreign even while ClusterID is zero.
	SourceID batch.ClusterID
	// RestoreID identifies the state that was restored, or is 0. It is constant within a cluster.
	RestoreID uint64
	// Membership is nil at index 0.
	Membership *batch.Membership
	// Complete is false if the store lacks values.
	Complete bool
	// LacksRequests is true if the store needs a snapshot for its request IDs.
	LacksRequests bool
}
