package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// maxInspectionCount is half of the pending writes that a client may have on the smallest node.
	maxInspectionCount = 8192
	// leaseRoundingError is the most by which the writer understates the remaining time of a lease.
	leaseRoundingError lease.Milliseconds = 2
)

// ExportedState is what a backup holds besides its records and request IDs.
type ExportedState struct {
	Header Header
	// Head is at Header.Cursor.
	Head *store.Head
	// Rows is the part of the cluster state that a backup holds, as the input of clusterstate.ParseChanges.
	Rows []byte
	// Time is the wall time of Head's batch. Only BackupRequest.IsForJournal sets it.
	Time time.Time
	// StartPurgeCursor is that of the latest purge before the backup began. Its pages can hold the values of any later one.
	StartPurgeCursor uint64
}

// ExportClusterState returns the newest state.
func (s *Service) ExportClusterState(ctx context.Context, options ReadOptions) (ExportedState, error) {
	return s.ExportCheckedClusterState(ctx, options, func(*store.Head) error { return nil })
}

// ExportCheckedClusterState is ExportClusterState, but returns an error of checkHead before it encodes a row or asks the writer about a lease.
func (s *Service) ExportCheckedClusterState(ctx context.Context, options ReadOptions, checkHead func(*store.Head) error) (_ ExportedState, err error) {
	if _, err := s.checkBackupAccess(ctx, options); err != nil {
		return ExportedState{}, err
	}
	header, head, provenAt := s.observeSafeHead(s.GetServingState())
	if err := checkHead(head); err != nil {
		return ExportedState{}, err
	}
	var leaseRows []clusterstate.Change
	// A live node can lack a route to the writer, and these options are those of a backup that has failed to reach it.
	isUnprovenBackup := options.IgnoresStalenessBound && !options.Linearizable
	if !header.IsStale() && !isUnprovenBackup {
		leaseRows, err = s.listExactLeaseRows(ctx, head.Cluster)
	}
	if err != nil {
		return ExportedState{}, fmt.Errorf("%w: ask the writer for the remaining time of each lease: %w", ErrUnavailable, err)
	}
	s.options.TTLClock.ObserveProof(provenAt, head)
	var encoded []byte
	for change := range s.advanceDowntime(head).ApplyChanges(leaseRows...).ListChanges() {
		if !change.Table.HoldsMembers() { // A restored cluster has other nodes.
			encoded = clusterstate.AppendChange(encoded, change)
		}
	}
	return ExportedState{Header: header, Head: head, Rows: encoded}, nil
}

// advanceDowntime returns the state of head with the time since that batch added to its downtime, so that the TTL clock
// of a backup is that of the moment of the export. If the node cannot measure that time, the downtime has a gap.
func (s *Service) advanceDowntime(head *store.Head) *clusterstate.State {
	downtime, estimate := lease.GetDowntime(head.State), s.options.TTLClock.Estimate(s.options.Clock.GetElapsed(), head)
	downtime.Total += max(0, estimate.Time-lease.ReadTTLClock(head.Cluster).Time)
	downtime.HasGap = downtime.HasGap || estimate.IsLowerBound
	return head.State.ApplyChanges(downtime.EncodeRow())
}

// listExactLeaseRows returns the rows of the active leases with the time that each has left. A row in the journal only bounds that.
func (s *Service) listExactLeaseRows(ctx context.Context, cluster batch.Cluster) (rows []clusterstate.Change, _ error) {
	now := lease.RoundUp(lease.ReadLeaseClock(cluster))
	active := slices.DeleteFunc(slices.Collect(lease.ListGranted(cluster.State)), func(granted lease.Lease) bool { return !granted.IsActive() })
	for group := range slices.Chunk(active, maxInspectionCount) {
		results := make([]forward.Result, len(group))
		var pending sync.WaitGroup
		pending.Add(len(group))
		for i, granted := range group {
			inspection := forward.Request{Lease: &peerpb.LeaseRequest{Action: peerpb.LeaseAction_LEASE_ACTION_INSPECT, Id: granted.ID}}
			s.SubmitWrite(ctx, WriteRequest{Request: inspection}, func(result forward.Result) {
				results[i] = result
				pending.Done()
			})
		}
		pending.Wait() // The forwarder's timeouts bound this.
		for i, granted := range group {
			deadline := now + leaseRoundingError
			switch err := cmp.Or(ctx.Err(), results[i].Err); {
			case err == nil:
				deadline += lease.Milliseconds(results[i].Numbers[0])
			case !errors.Is(err, forward.ErrLeaseNotFound):
				return nil, err
			}
			granted.MaxDeadline = min(granted.MaxDeadline, deadline)
			rows = append(rows, granted.EncodeRow())
		}
	}
	return rows, nil
}

// checkBackupAccess waits for options, and returns an error unless the caller may read every key on this node.
func (s *Service) checkBackupAccess(ctx context.Context, options ReadOptions) (Header, error) {
	options.isForBackup = true
	return s.Read(ctx, options, func(view View) error { return view.checkRange(kv.NewPrefixRange(nil)) })
}

// GetFormatVersion returns the cluster's format version.
func (s *Service) GetFormatVersion() uint32 { return s.options.Store.GetHead().FormatVersion }
