package store

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/signing"
	"github.com/dosmark/tidemark/internal/store/index"
	"github.com/dosmark/tidemark/internal/store/requests"
)

// applier moves the head, one batch at a time.
type applier struct {
	*state
	buffers *writeBuffers
	// applyMutex serializes what moves the head: Apply and the commit of a snapshot. It guards the rest.
	applyMutex   sync.Mutex
	scratch      applyScratch
	observeState func(*Head, []clusterstate.Change)
}

// SetStateObserver makes Apply pass each batch's changes of the cluster state to observe, which must not block.
func (a *applier) SetStateObserver(observe func(*Head, []clusterstate.Change)) {
	a.applyMutex.Lock()
	defer a.applyMutex.Unlock()
	a.observeState = observe
}

// verifyAndApply is Store.ApplySigned without the check of the disk's reserve.
func (a *applier) verifyAndApply(b batch.Batch, signature *signing.Signature) error {
	b.GetValueHashes() // Most callers have computed them, in parallel with earlier batches.
	a.applyMutex.Lock()
	defer a.applyMutex.Unlock()
	if a.closed.Load() {
		return ErrClosed
	}
	if err := a.buffers.limitBacklog(); err != nil {
		return err
	}
	if err := a.verifyBatch(b); err != nil {
		return err
	}
	a.deltaLog.LimitMemory()
	a.deltaLog.AppendBatch(b, a.options.Clock.GetElapsed())
	a.applyBatch(b, a.buffers.bufferBatch(b), signature)
	a.changed.Broadcast()
	a.getBatchSignal(b.GetIndex()).Broadcast()
	if changes := b.GetStateChanges(); len(changes) > 0 && a.observeState != nil {
		a.observeState(a.head.Load(), changes)
	}
	return nil
}

func (h *Head) checkCluster(clusterID batch.ClusterID) error {
	if !h.ClusterID.IsZero() && clusterID != h.ClusterID {
		return fmt.Errorf("%w: the store belongs to cluster %v, not %v", ErrClusterMismatch, h.ClusterID, clusterID)
	}
	return nil
}

func (a *applier) verifyBatch(b batch.Batch) error {
	head, position := a.GetHead(), b.GetPosition()
	if err := head.checkCluster(b.GetClusterID()); err != nil {
		return err
	}
	if err := b.CheckFollows(head.Position); err != nil {
		return err
	}
	if digest := a.computeDigest(head, b); digest != position.Digest {
		return fmt.Errorf("%w: batch %v leads to digest %016x here and %016x on the writer", ErrDigestMismatch, position, digest, position.Digest)
	}
	return nil
}

// computeDigest returns the digest after b without changing the index. It also
// takes the index's cache misses, under the read lock, where they block no reader.
func (a *applier) computeDigest(head *Head, b batch.Batch) uint64 {
	digest := head.Digest - head.State.GetDigest() + head.ApplyBatch(b).State.GetDigest()
	lastCursor := b.GetPosition().Cursor
	terms := make(map[xxh3.Uint128]uint64, lastCursor-head.Cursor) // of the keys that b has changed so far
	visitChanges(b, func(group []batch.SavedChange) {
		defer a.mutex.RLock().Unlock()
		a.index.PrefetchUpdates(len(group), func(i int) []byte { return group[i].Key })
		for i := range group {
			key := group[i].Key
			keyHash := xxh3.Hash128(key)
			previousTerm, isChanged := terms[keyHash]
			if !isChanged {
				previous := a.index.Get(key, head.Cursor)
				previousTerm = kv.HashRecord(key, previous.GetMetadata(a.index.GetLease(key, &previous)))
			}
			term := kv.HashRecord(key, group[i].Metadata)
			if group[i].Cursor < lastCursor { // A large transaction ends its batch, and changes no key twice.
				terms[keyHash] = term
			}
			digest += term - previousTerm
		}
	})
	return digest
}

// applyBatch adds a verified batch, which is stored at location, to the index and
// the journal. Readers run between its steps and see none of it, because the head
// moves last.
func (a *applier) applyBatch(b batch.Batch, location index.Location, signature *signing.Signature) {
	proof := a.newProof(b, signature)
	changeCount := 1 + len(b.GetStateChanges()) // The batch itself counts too.
	deleteCount, oldestOriginVersion := int64(0), uint64(noOrigin)
	hashes := b.GetValueHashes()
	visitChanges(b, func(group []batch.SavedChange) {
		a.applyChanges(group, hashes, location)
		hashes = hashes[min(len(group), len(hashes)):]
		changeCount, deleteCount = changeCount+len(group), deleteCount+countDeletes(group)
		oldestOriginVersion = min(oldestOriginVersion, findOldestOrigin(group))
	})
	compactCursor, dictionaries := collectEntries(b)
	cluster, membership, now := a.GetHead().ApplyBatch(b), b.GetMembership(), a.options.Clock.GetElapsed()
	a.applyRequests(b, cluster.Uptime)

	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.retainedRequests.RemoveExpired(cluster.Uptime)
	previous := a.journal.getNewest()
	if b.GetIndex() != previous.position.Index+1 || location.Segment < previous.location.Segment {
		panic(fmt.Sprintf("batch %d at %+v follows batch %d at %+v", b.GetIndex(), location, previous.position.Index, previous.location))
	}
	a.journal.appendRecord(batchRecord{
		position:      b.GetPosition(),
		cluster:       cluster,
		stateChanges:  append([]byte(nil), b.GetEncodedStateChanges()...),
		membership:    cmp.Or(membership, previous.membership),
		dictionaries:  addDictionaries(previous.dictionaries, dictionaries),
		compactCursor: max(compactCursor, previous.compactCursor),
		live:          a.index.GetTotals().Live,
		location:      location,
		appliedAt:     now,
		historyEnd:    a.index.GetHistoryEnd(),
		requestsEnd:   a.requests.GetEnd(),
		retainedEnd:   a.retainedRequests.GetEnd(),
		totalBytes:    previous.totalBytes + int64(b.GetSize()),
		totalChanges:  previous.totalChanges + int64(changeCount),
		totalDeletes:  previous.totalDeletes + deleteCount,
	}, oldestOriginVersion)
	a.proofs.proofs.Append(proof)
	a.publishHead(b.GetClusterID())
}

// applyChanges finds the positions of new keys under the read lock: that is most of the cost of creating them, and the
// writer reads the index to order further writes. It prefetches again, since a large batch exceeds the processor's cache.
// hashes begins with those of the values of group, or is empty.
func (a *applier) applyChanges(group []batch.SavedChange, hashes []kv.SecureHash, location index.Location) {
	newKeys := make([][]byte, 0, index.GroupLength)
	for i := range group {
		if isCreation(&group[i]) {
			newKeys = append(newKeys, group[i].Key)
		}
	}
	readLock := a.mutex.RLock()
	a.index.PrefetchUpdates(len(group), func(i int) []byte { return group[i].Key })
	var hints []index.Position
	if len(newKeys) > 0 {
		hints = a.index.FindPositions(&a.scratch.search, newKeys)
	}
	readLock.Unlock()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for i := range group {
		var hint index.Position
		if isCreation(&group[i]) {
			hint, hints = hints[0], hints[1:]
		}
		revision := newRevision(&group[i], location)
		if len(hashes) > 0 {
			revision.SecureHash = hashes[i]
		}
		a.index.Set(group[i].Key, revision, hint)
		if group[i].Lease != 0 {
			a.index.SetLease(group[i].Key, group[i].Lease)
		}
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
	search   index.Search
	requests []requests.Entry
}

// visitChanges calls handle for each group of b's changes, in order.
func visitChanges(b batch.Batch, handle func(group []batch.SavedChange)) {
	for group := range slices.Chunk(b.GetChangeSet().Changes, index.GroupLength) {
		handle(group)
	}
}

func countDeletes(changes []batch.SavedChange) (count int64) {
	for i := range changes {
		if !changes[i].Exists() {
			count++
		}
	}
	return count
}

func isCreation(c *batch.SavedChange) bool { return c.PutCount == 1 }

func newRevision(c *batch.SavedChange, batchLocation index.Location) index.Revision {
	revision := index.NewRevision(c.Metadata)
	revision.SetSizes(c.Value.Size, len(c.Value.Data))
	revision.Version = c.Cursor // A tombstone has a version too.
	if revision.ValueSize != 0 {
		revision.Location = index.Location{Segment: batchLocation.Segment, Offset: batchLocation.Offset + uint32(c.ValueOffset)}
	}
	return revision
}
