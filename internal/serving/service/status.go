package service

import (
	"context"
	"fmt"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/model/stage"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/serving/mirroring"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// Header says which state a response shows.
type Header struct {
	// ClusterID is empty until the node has joined a cluster.
	ClusterID string
	Epoch     uint64
	Cursor    uint64
	// StaleReason is empty if the node is live.
	StaleReason string
}

// IsStale reports whether newer data may exist that the node is not receiving (I9).
func (h Header) IsStale() bool { return h.StaleReason != "" }

// GetHeader describes the node's newest state.
func (s *Service) GetHeader() Header {
	header, _ := s.observeHead(s.GetServingState())
	return header
}

// observeHead reads the head last, so that "live" never describes a head older than state.
func (s *Service) observeHead(state *servingstate.State) (Header, *store.Head) {
	head := s.options.Store.GetHead()
	return Header{ClusterID: s.getClusterID(), Epoch: head.Epoch, Cursor: head.Cursor, StaleReason: state.StaleReason}, head
}

// NodeInfo is the part of Status that comes from the node's configuration and replication.
type NodeInfo struct {
	Name    string
	Region  string
	Address string
	Version string
	IsVoter bool
	// IsAdmitted is true if this start of a voter counts toward the quorum.
	IsAdmitted bool
	// DiskError is nil while the node's store can write.
	DiskError error
	// Upstream is the name of the node that feeds this one, if any.
	Upstream string
	// Warnings names what an operator should correct.
	Warnings []string
	// These describe the writes of the last seconds.
	Bottlenecks    []*peerpb.Bottleneck
	StageDurations map[stage.Stage]time.Duration
	// Phase is the step of the bootstrap, and the other three are the progress of its copy of values.
	Phase                   string
	CopiedBytes, TotalBytes int64
	TimeLeft                time.Duration
}

// Status describes a node. It holds no keys or values.
type Status struct {
	NodeInfo
	Header
	IsServing  bool
	IsComplete bool
	// AreTTLsSuspended is lease.Downtime.HasGap.
	AreTTLsSuspended bool
	// Membership is nil until the node has joined a cluster.
	Membership *batch.Membership
	// Index is the index of the newest batch.
	Index uint64
	// TrimCursor is the oldest cursor that can be read.
	TrimCursor       uint64
	KeyCount         uint64
	DiskSize         int64
	WatchCount       int64
	WaitingReadCount int64
	Mirrors          mirroring.Stats
	// FleetTimeout is the default timeout of a confirmation.
	FleetTimeout time.Duration
}

func describeInactiveFeatures(formatVersion uint32) string {
	features := "protection from batches, snapshots and values that a replica has forged"
	if formatVersion < batch.FormatVersion4 {
		features = "changes of the voters, protection from a reverted voter, grant templates, mirrors with leases, " + features
	}
	return fmt.Sprintf("the cluster has format version %d; inactive until tidemark admin upgrade: %s", formatVersion, features)
}

// GetStatus works before Run has started and after it has ended.
func (s *Service) GetStatus() Status {
	serving := s.GetServingState()
	isServing := serving.Refusal == nil
	header, head := s.observeHead(serving)
	node := s.options.DescribeNode()
	if head.Index > 0 && head.FormatVersion < batch.LatestFormatVersion {
		node.Warnings = append(node.Warnings, describeInactiveFeatures(head.FormatVersion))
	}
	areTTLsSuspended := lease.GetDowntime(head.State).HasGap
	if areTTLsSuspended {
		node.Warnings = append(node.Warnings, lease.GapDescription)
	}
	return Status{
		AreTTLsSuspended: areTTLsSuspended,
		NodeInfo:         node,
		Header:           header,
		IsServing:        isServing,
		IsComplete:       (isServing || serving.ExceedsStalenessBound || serving.IsExcluded && head.Index > 0) && head.IsComplete(),
		Membership:       head.Membership,
		Index:            head.Index,
		TrimCursor:       getTrimCursor(head),
		KeyCount:         uint64(head.KeyCount),
		DiskSize:         s.options.Store.GetStats().DiskBytes,
		Mirrors:          s.mirrors.GetStats(),
		WatchCount:       s.dispatcher.watchCount.Load(),
		FleetTimeout:     roster.GetSettings(head.State).GetWaitTimeout(),
		WaitingReadCount: s.options.Admission.WaitingReads.GetUsedCount(),
	}
}

// MaySeeSizes reports whether the caller in ctx may read every key. Sizes reveal the lengths of values, and how well they compress.
func (s *Service) MaySeeSizes(ctx context.Context) bool {
	return s.options.Permissions.GetAccess(ctx).CanRead(kv.NewPrefixRange(nil))
}

// GetCallerStatus is GetStatus with zero for each size that the caller in ctx may not see.
func (s *Service) GetCallerStatus(ctx context.Context) Status {
	status := s.GetStatus()
	if !s.MaySeeSizes(ctx) {
		status.DiskSize, status.CopiedBytes, status.TotalBytes = 0, 0, 0
	}
	return status
}

// getTrimCursor applies a compaction at once, although the store trims later.
func getTrimCursor(head *store.Head) uint64 { return max(head.TrimCursor, head.CompactCursor) }
