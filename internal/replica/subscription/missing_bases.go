package subscription

import (
	"context"
	"sync/atomic"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// A subscriber that is copying values receives a whole value where it lacks the base of a delta. That value supersedes
// the base, which the copy then skips, so the subscriber needs the deltas and one copy of the data. See journal/joiner-deltas.md.

var readBuffers = syncutil.NewFreeList(func() *store.ReadBuffer { return new(store.ReadBuffer) })

// trackMissingValues returns the latest missing values of request's subscriber, until stop is called.
func (s *Server) trackMissingValues(request *peerpb.SubscribeRequest) (missing *atomic.Pointer[peerpb.MissingValues], stop func()) {
	missing = new(atomic.Pointer[peerpb.MissingValues])
	if request.MissingValues != nil {
		missing.Store(request.MissingValues)
		s.missingValues.Store(request.SubscriptionId, missing)
	}
	return missing, func() { s.missingValues.CompareAndDelete(request.SubscriptionId, missing) }
}

// UpdateSubscription implements peerpb.ReplicationServer.
func (s *Server) UpdateSubscription(_ context.Context, request *peerpb.UpdateSubscriptionRequest) (*peerpb.UpdateSubscriptionResponse, error) {
	if missing, found := s.missingValues.Load(request.SubscriptionId); found && request.MissingValues != nil {
		missing.(*atomic.Pointer[peerpb.MissingValues]).Store(request.MissingValues)
	}
	return &peerpb.UpdateSubscriptionResponse{}, nil
}

// ReadDecodableGroup is ReadGroup for the accepts_deltas and missing_values of a request.
func (s *Server) ReadDecodableGroup(first uint64, acceptsDeltas bool, missing *peerpb.MissingValues) (*peerpb.BatchGroup, error) {
	group, err := s.ReadGroup(first, acceptsDeltas || missing != nil)
	if err != nil || missing == nil {
		return group, err
	}
	s.Reader.RetainJoinerBacklog(first - 1)
	buffer := readBuffers.Get()
	defer readBuffers.Put(buffer)
	replace := func(mutations []batch.Mutation, baseVersions []uint64) [][]byte {
		return s.readUndecodableValues(buffer, missing, mutations, baseVersions)
	}
	length := 0
	for size := 0; length < len(group.Batches) && size < maxGroupSize; length++ {
		if group.Batches[length], err = batch.ReplaceDeltas(group.Batches[length], s.IsCompressing, replace); err != nil {
			return nil, err
		}
		size += len(group.Batches[length])
	}
	group.Batches = group.Batches[:length]
	return group, nil
}

// readUndecodableValues implements batch.DeltaReplacer. It reads the results of the deltas, which are retained
// with their batch, and never a base. If one is corrupt, the subscriber asks for whole batches.
func (s *Server) readUndecodableValues(buffer *store.ReadBuffer, missing *peerpb.MissingValues, mutations []batch.Mutation, baseVersions []uint64) [][]byte {
	var references []store.ValueRef
	var indexes []int
	for i := range mutations {
		if !s.hasBase(missing, &mutations[i], baseVersions[i]) {
			references, indexes = append(references, store.ValueRef{Key: mutations[i].Key, Version: mutations[i].Version}), append(indexes, i)
		}
	}
	values := make([][]byte, len(mutations))
	for i, value := range s.Reader.ReadValuesInto(buffer, references) {
		values[indexes[i]] = value
	}
	return values
}

// hasBase reports whether a subscriber that lacks missing has baseVersion of mutation's key. A snapshot
// has no superseded version, and a copy skips those, so an old base counts only if mutation supersedes it.
func (s *Server) hasBase(missing *peerpb.MissingValues, mutation *batch.Mutation, baseVersion uint64) bool {
	if baseVersion > missing.Cursor {
		return true
	}
	if peerpb.OverlapsRanges(missing.Ranges, baseVersion, baseVersion) {
		return false
	}
	previous, err := s.Reader.GetMetadata(mutation.Key, mutation.Version-1)
	return err == nil && previous.Version == baseVersion
}
