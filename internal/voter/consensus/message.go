package consensus

import (
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// Message is a *Report or an *Append. It is immutable once sent, and may be
// lost, delayed, duplicated or reordered.
type Message interface{ isMessage() }

// Envelope is a message and its recipient.
type Envelope struct {
	To      string
	Address string
	// Region is empty unless To is a member.
	Region  string
	Message Message
	// IsRedundant is true for a report whose Ack the recipient does not need while other voters work. See Report.HasLateAcks.
	IsRedundant bool
}

// Role is a voter's part in its current epoch.
type Role uint8

// The roles.
const (
	RoleFollower Role = iota
	// RoleCandidate asks for the votes of admitted incarnations.
	RoleCandidate
	// RoleColdCandidate asks for every voter's vote, because no admitted majority is left.
	RoleColdCandidate
	RoleWriter
)

func (r Role) isCandidate() bool { return r == RoleCandidate || r == RoleColdCandidate }

// Report is a voter's whole control state. It serves as heartbeat, pre-vote,
// vote request, vote, acknowledgement and admission request. Each report
// supersedes the earlier ones, so nothing is ever retransmitted or queued.
//
// Safety depends only on Ack, Watermark, and Vote with the log that it comes with. Those state facts
// that stay true, so an old report can delay progress but cannot mislead.
type Report struct {
	Name        string
	Address     string
	Incarnation batch.Incarnation
	Disk        batch.DiskID
	// Timestamp increases with each report of an incarnation. It advances with
	// the sender's monotonic time, and no other voter compares it with a clock.
	Timestamp time.Duration
	Echo      Echo
	// ClusterID and ReplacementCount are those of the journal at Watermark.
	ClusterID        batch.ClusterID
	ReplacementCount uint64
	// RestoreID is Head.RestoreID. Earlier releases send 0.
	RestoreID uint64

	// Epoch is the highest epoch that the sender has seen. It accepts and
	// acknowledges nothing from a lower one.
	Epoch uint64
	Role  Role
	// Vote is the candidate that the sender has voted for in Epoch: durably, unless it has Failed.
	Vote batch.Incarnation
	// SeeksWriter is the pre-vote: the sender has neither a writer nor a running election.
	SeeksWriter bool
	// ForcesQuorum is true for a while after an operator has allowed a cold start without every voter.
	ForcesQuorum bool
	// ChosenVoter, with ForcesQuorum, names the voter whose log the operator has chosen after a fork.
	ChosenVoter string
	// Handover is set by a writer that asks another voter to take over.
	Handover Handover
	// Writer is the sender's writer, if the recipient seeks one. The two may not know each other's addresses.
	Writer Contact
	// HasLateAcks is true if the recipient's acknowledgements reach the sender long after a quorum's.
	HasLateAcks bool
	// RetiredVoter, with SeeksWriter, names a voter that runs on a disk which the sender's log has retired.
	RetiredVoter string

	// Ack, if not 0, is the index of a batch of Epoch. The sender is admitted,
	// and has confirmed that batch and all before it.
	Ack uint64
	// AckHash is the hash of that batch.
	AckHash batch.Hash
	// LacksHashes is true if the sender runs a release of format version 3, which sends no AckHash, ForkEpoch,
	// Branch, Echo.ProvenTimestamp or Append.IsSaved. Its indexes count unchecked, as they do in that release.
	LacksHashes bool
	// ForkEpoch, if not 0, is an epoch whose writer has sealed two batches at one index.
	ForkEpoch uint64
	// Branch is empty unless Last is of ForkEpoch.
	Branch Branch
	Progress
	Health
}

// Contact says where a voter receives messages.
type Contact struct{ Name, Address string }

// Echo identifies the latest report that the sender has received from the recipient.
type Echo struct {
	Incarnation batch.Incarnation
	Timestamp   time.Duration
	// ProvenTimestamp, if not 0, was Timestamp when the sender sealed a batch that is now saved.
	ProvenTimestamp time.Duration
	// RetiredDisk is the recipient's disk if a saved record has retired it.
	RetiredDisk batch.DiskID
	// IsDuplicate is true if the sender ignores the recipient in favor of another process with its name.
	IsDuplicate bool
}

// accepts reports whether the sender takes incarnation for the recipient's current process.
func (e Echo) accepts(incarnation batch.Incarnation) bool {
	return e.Incarnation == incarnation && !e.IsDuplicate
}

// namesSameReport ignores ProvenTimestamp, which changes although no report has arrived.
func (e Echo) namesSameReport(other Echo) bool {
	e.ProvenTimestamp = other.ProvenTimestamp
	return e == other
}

// Progress describes a voter's log. Base.Index <= Watermark.Index <= Last.Index.
type Progress struct {
	// Base precedes the oldest batch that the sender can ship.
	Base batch.Position
	// Watermark is the last batch that the sender knows to be saved.
	Watermark batch.Position
	// Last includes batches that are still syncing.
	Last batch.Position
	// Durable is the last saved batch on the disk. It is zero until that is one
	// which the disk lacked when the incarnation began, as any earlier copy does.
	Durable batch.ID
	// Matched is the index through which the log is known to equal that of the epoch's writer.
	Matched uint64
	// ArrivalCount counts the duplicates and the parts of batches that the writer's stream has delivered
	// on the way to the next batch. It tells a slow link from one that loses batches.
	ArrivalCount uint64
	// Lag is the time since the sender's store was last known to be at the head of the journal.
	Lag time.Duration
	// DiskLatency is how long the last disk task took, or the outstanding one if that is longer, beyond what its size explains.
	DiskLatency time.Duration
}

// Health says what a voter is able to do.
type Health struct {
	// Admitted is true if the incarnation may vote and acknowledge.
	Admitted bool
	// Intact is false if the voter's disk may lack a saved batch that its slot acknowledged.
	Intact bool
	// Failed is true after a storage error. It lasts until the disk is reopened.
	Failed bool
	// Slow is true while writes to the log take long, or the process is short of CPU time. See reporter.isSlow.
	Slow bool
	// Stalled is true while a write to the log or the store is overdue.
	Stalled bool
	// CatchingUp is true while the store is copied from peers.
	CatchingUp bool
	// Stopping is true once a graceful shutdown has begun.
	Stopping bool
	// Isolated is true if the voter would fail as the writer, because its reports or batches do not reach a quorum.
	Isolated bool
	// NeedsWriter is true if the voter reaches no quorum without the writer of Epoch.
	NeedsWriter bool
	// PrefersOtherRegion is true if the voter has a preferred region, which is not its own.
	PrefersOtherRegion bool
	// LacksRequests is Head.LacksRequests.
	LacksRequests bool
	ArchiveState
}

// canFollow reports whether the voter logs the writer's batches, however slowly, and will go on doing so.
func (h Health) canFollow() bool { return !h.Failed && !h.CatchingUp && !h.Stopping }

// canWrite reports whether the voter could take up the writer's work.
func (h Health) canWrite() bool { return h.canFollow() && !h.Stalled }

// Handover asks Successor to start an election once it holds the batch at Index.
type Handover struct {
	// Successor is empty if there is no handover.
	Successor string
	// Index is the last batch that the writer ships.
	Index uint64
	// Planned promises that no sync of a batch has failed or will fail in this epoch: the writer has
	// synced all that it sealed, and seals no more. With Reason it becomes the next epoch's batch.EpochCause.
	Planned bool
	Reason  string
	// Pinned keeps Successor the writer even outside the preferred region.
	Pinned bool
}

// NoWriterEpoch is the Epoch of an Append from a follower, which may only extend the recipient's log.
const NoWriterEpoch = 0

// Append ships one batch of the log of Epoch's writer. The batch may be from an earlier epoch.
type Append struct {
	Epoch uint64
	Batch batch.Batch
	// IsSaved spares a follower that is far behind the wait for a watermark which it can compare with its log.
	IsSaved bool
}

func (*Report) isMessage() {}
func (*Append) isMessage() {}
