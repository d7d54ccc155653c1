package store

import (
	"cmp"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/store/index"
	"github.com/dosmark/tidemark/internal/store/requests"
)

// Apply makes the next saved batch visible, atomically, and retains its bytes.
// It checks the cluster ID, the hash chain and the state digest first (I8);
// after an error nothing has changed. It touches the disk only if Maintain has
// fallen maxBacklogSegments behind.
func (s *Store) Apply(b batch.Batch) error {
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	if s.closed.Load() {
		return ErrClosed
	}
	if err := s.limitBacklog(); err != nil {
		return err
	}
	if err := s.verifyBatch(b); err != nil {
		return err
	}
	s.applyBatch(b, s.bufferBatch(b))
	s.changed.Broadcast()
	s.getBatchSignal(b.GetIndex()).Broadcast()
	return nil
}

func (h *Head) checkCluster(clusterID batch.ClusterID) error {
	if !h.ClusterID.IsZero() && clusterID != h.ClusterID {
		return fmt.Errorf("%w: the store belongs to cluster %v, not %v", ErrClusterMismatch, h.ClusterID, clusterID)
	}
	return nil
}

func (s *Store) verifyBatch(b batch.Batch) error {
	head, position := s.GetHead(), b.GetPosition()
	if err := head.checkCluster(b.GetClusterID()); err != nil {
		return err
	}
	if err := b.CheckFollows(head.Position); err != nil {
		return err
	}
	if digest := s.computeDigest(head, b); digest != position.Digest {
		return fmt.Errorf("%w: batch %v leads to digest %016x here and %016x on the writer", ErrDigestMismatch, position, digest, position.Digest)
	}
	return nil
}

// computeDigest returns the digest after b without changing the index. It also
// takes the index's cache misses, under the read lock, where they block no reader.
func (s *Store) computeDigest(head *Head, b batch.Batch) uint64 {
	digest := head.Digest - head.State.GetDigest() + head.ApplyBatch(b).State.GetDigest()
	terms := make(map[xxh3.Uint128]uint64, b.GetPosition().Cursor-head.Cursor) // of the keys that b has changed so far
	s.visitChanges(b, func(group []change) {
		defer s.mutex.RLock().Unlock()
		s.index.PrefetchUpdates(len(group), func(i int) []byte { return group[i].Key })
		for i := range group {
			key := group[i].Key
			keyHash := xxh3.Hash128(key)
			previousTerm, isChanged := terms[keyHash]
			if !isChanged {
				previousTerm = kv.HashRecord(key, s.index.Get(key, head.Cursor).Metadata)
			}
			term := kv.HashRecord(key, group[i].Metadata)
			terms[keyHash] = term
			digest += term - previousTerm
		}
	})
	return digest
}

// applyBatch adds a verified batch, which is stored at location, to the index and
// the journal. Readers run between its steps and see none of it, because the head
// moves last.
func (s *Store) applyBatch(b batch.Batch, location index.Location) {
	changeCount := 1 // The batch itself.
	s.visitChanges(b, func(group []change) {
		s.applyChanges(group, location)
		changeCount += len(group)
	})
	compactCursor, dictionaries := collectEntries(b)
	cluster, membership, now := s.GetHead().ApplyBatch(b), b.GetMembership(), s.options.Clock.GetElapsed()
	s.applyRequests(b, cluster.Uptime)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.retainedRequests.RemoveExpired(cluster.Uptime)
	previous := s.journal.getNewest()
	s.journal.records.Append(batchRecord{
		position:      b.GetPosition(),
		cluster:       cluster,
		membership:    cmp.Or(membership, previous.membership),
		dictionaries:  addDictionaries(previous.dictionaries, dictionaries),
		compactCursor: max(compactCursor, previous.compactCursor),
		live:          s.index.GetTotals().Live,
		location:      location,
		appliedAt:     now,
		historyEnd:    s.index.GetHistoryEnd(),
		requestsEnd:   s.requests.GetEnd(),
		retainedEnd:   s.retainedRequests.GetEnd(),
		totalBytes:    previous.totalBytes + int64(b.GetSize()),
		totalChanges:  previous.totalChanges + int64(changeCount),
	})
	s.publishHead(b.GetClusterID())
}

// applyChanges finds the positions of new keys under the read lock: that is most
// of the cost of creating them, and the writer reads the index to order further writes.
func (s *Store) applyChanges(group []change, location index.Location) {
	newKeys := make([][]byte, 0, index.GroupLength)
	for i := range group {
		if group[i].isCreation() {
			newKeys = append(newKeys, group[i].Key)
		}
	}
	var hints []index.Position
	if len(newKeys) > 0 {
		readLock := s.mutex.RLock()
		hints = s.index.FindPositions(&s.scratch.search, newKeys)
		readLock.Unlock()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i := range group {
		var hint index.Position
		if group[i].isCreation() {
			hint, hints = hints[0], hints[1:]
		}
		s.index.Set(group[i].Key, group[i].newRevision(location), hint)
	}
}

func addDictionaries(current *compression.Dictionaries, added [][]byte) *compression.Dictionaries {
	for _, dictionary := range added {
		current = new(current.AddDictionary(dictionary))
	}
	return current
}

// collectEntries returns the highest compact cursor in b and its dictionaries.
func collectEntries(b batch.Batch) (compactCursor uint64, dictionaries [][]byte) {
	for entry := range b.GetEntries() {
		compactCursor = max(compactCursor, entry.CompactCursor)
		if len(entry.Dictionary) > 0 {
			dictionaries = append(dictionaries, entry.Dictionary)
		}
	}
	return compactCursor, dictionaries
}

// applyScratch is memory that Apply reuses.
type applyScratch struct {
	changes  [index.GroupLength]change
	search   index.Search
	requests []requests.Entry
}

// change is a mutation and its cursor, which a delete does not carry.
type change struct {
	batch.Mutation
	cursor uint64
}

// visitChanges calls handle for each group of b's changes, in order.
func (s *Store) visitChanges(b batch.Batch, handle func(group []change)) {
	group := s.scratch.changes[:0]
	flushGroup := func() {
		if len(group) > 0 {
			handle(group)
		}
		clear(group) // So as not to retain the batch.
		group = group[:0]
	}
	for entry := range b.GetEntries() {
		for mutation := range entry.GetMutations() {
			if group = append(group, change{Mutation: mutation, cursor: entry.Cursor}); len(group) == cap(group) {
				flushGroup()
			}
		}
	}
	flushGroup()
}

func (c *change) isCreation() bool { return c.PutCount == 1 }

func (c *change) newRevision(batchLocation index.Location) index.Revision {
	revision := index.Revision{Metadata: c.Metadata}
	revision.SetSizes(c.Value.Size, len(c.Value.Data))
	revision.Version = c.cursor // A tombstone has a version too.
	if revision.ValueSize != 0 {
		revision.Location = index.Location{Segment: batchLocation.Segment, Offset: batchLocation.Offset + uint32(c.ValueOffset)}
	}
	return revision
}
