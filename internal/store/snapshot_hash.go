package store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/store/chunk"
	"github.com/dosmark/tidemark/internal/store/index"
)

const (
	// snapshotHashDomain keeps the input of a snapshot's hash distinct from that of a batch's.
	snapshotHashDomain = "tidemark snapshot\x00"
	// hashIntervalLength is the number of keys that one goroutine encodes at a time.
	hashIntervalLength = 8192
)

// ComputeSnapshotHash returns the SHA-256 hash of the replicated state after the batch at batchIndex: the header of a
// snapshot at that cut, and each live key with its metadata and the size and kv.SecureHash of its value. It is the same
// on every node. It pins the cut as an export does, and returns ErrTrimmed, ErrFutureCursor or ErrValuesUnhashed.
func (r *journalReader) ComputeSnapshotHash(ctx context.Context, batchIndex uint64) ([sha256.Size]byte, error) {
	export, err := r.pinCut(batchIndex)
	if err != nil {
		return [sha256.Size]byte{}, err
	}
	defer export.Close()
	e := export.encoder
	if e.header.Cluster.State == nil {
		if e.header.Cluster.State, err = e.rebuildClusterState(ctx); err != nil {
			return [sha256.Size]byte{}, err
		}
	}
	return stateHasher{e.index, e.cut.position.Cursor, e.workerCount, e.runSteps}.computeHash(ctx, chunk.HashHeader(e.header))
}

// pinCut returns an export that lacks the cluster state, unless the journal's record at batchIndex has it.
func (r *journalReader) pinCut(batchIndex uint64) (*Export, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	head := *r.GetHead()
	if err := head.checkBatchIndex(batchIndex); err != nil {
		return nil, err
	}
	cut := *r.journal.getRecord(batchIndex)
	head.Position = cut.position
	export := r.openExport(&head, cut)
	if batchIndex == 0 {
		export.encoder.header.ClusterID = batch.ClusterID{} // The first batch chooses it.
	}
	return export, nil
}

// rebuildClusterState applies the changes up to the cut to the latest known state before it, without holding the mutex for that.
func (e *cutEncoder) rebuildClusterState(ctx context.Context) (state *clusterstate.State, err error) {
	var nextIndex uint64
	var encoded [][]byte
	for nextIndex <= e.cut.position.Index && err == nil {
		encoded = encoded[:0]
		err = cmp.Or(ctx.Err(), e.runSteps(func() bool {
			journal := &e.state.journal
			if anchor := journal.findAnchor(e.cut.position.Index); nextIndex <= anchor.index {
				state, nextIndex = anchor.state, anchor.index+1
			}
			for end := min(nextIndex+lockStepLength, e.cut.position.Index+1); nextIndex < end; nextIndex++ {
				encoded = append(encoded, journal.getRecord(nextIndex).stateChanges)
			}
			return true
		}))
		var changes []clusterstate.Change
		for _, data := range encoded {
			parsed, _ := clusterstate.ParseChanges(data) // batch.Parse has validated them.
			changes = append(changes, parsed...)
		}
		state = state.ApplyChanges(changes...)
	}
	return state, err
}

// GetCut returns the position that the snapshot claims, once the chunk with its header has been added.
func (i *Install) GetCut() (cut batch.Position, isKnown bool) {
	header, isKnown := i.decoder.GetHeader()
	return header.Position, isKnown
}

// ComputeSnapshotHash returns what Reader.ComputeSnapshotHash returns for the cut on a node whose state equals the
// snapshot. It needs all chunks, and must precede Stage and Commit. It returns ErrValuesUnhashed if a value has no hash.
func (i *Install) ComputeSnapshotHash() ([sha256.Size]byte, error) {
	snapshot, err := i.decoder.GetSnapshot()
	if err != nil {
		return [sha256.Size]byte{}, err
	}
	runUnlocked := func(step func() bool) error { // The index is not shared yet.
		for isDone := false; !isDone; {
			isDone = step()
		}
		return nil
	}
	hasher := stateHasher{snapshot.Index, snapshot.Position.Cursor, i.store.options.WorkerCount, runUnlocked}
	return hasher.computeHash(context.Background(), snapshot.HeaderHash)
}

// stateHasher hashes the keys of index that are live at cursor.
type stateHasher struct {
	index       *index.Index
	cursor      uint64
	workerCount int
	// runSteps calls step, which reads index, until it is done.
	runSteps func(step func() (done bool)) error
}

// computeHash encodes intervals of keys in parallel, and hashes them in order, so the result does not depend on their bounds.
func (h stateHasher) computeHash(ctx context.Context, headerHash [sha256.Size]byte) (hash [sha256.Size]byte, err error) {
	hasher := sha256.New()
	hasher.Write(append([]byte(snapshotHashDomain), headerHash[:]...))
	inputs, failures := make([][]byte, h.workerCount), make([]error, h.workerCount)
	var nextKey []byte
	for isDone := false; !isDone; {
		var intervals []index.Interval
		err := h.runSteps(func() bool {
			end := h.index.FindKeyAfter(nextKey, hashIntervalLength)
			intervals = append(intervals, index.Interval{Start: nextKey, End: end})
			nextKey, isDone = end, end == nil
			return isDone || len(intervals) == h.workerCount
		})
		syncutil.RunTasks(h.workerCount, len(intervals), func(_, i int) { inputs[i], failures[i] = h.appendInterval(inputs[i][:0], intervals[i]) })
		if err := cmp.Or(err, cmp.Or(failures...), ctx.Err()); err != nil {
			return hash, err
		}
		for _, input := range inputs[:len(intervals)] {
			hasher.Write(input)
		}
	}
	hasher.Sum(hash[:0])
	return hash, nil
}

func (h stateHasher) appendInterval(input []byte, interval index.Interval) ([]byte, error) {
	var unhashedErr error
	appendKey := func(key []byte, revision *index.Revision) {
		if revision.IsValueUnhashed() && unhashedErr == nil {
			unhashedErr = fmt.Errorf("%w: the first is that of key %q", ErrValuesUnhashed, key)
		}
		input = kv.AppendSecureHashInput(input, key, revision.GetMetadata(h.index.GetLease(key, revision)), int(revision.ValueSize), revision.SecureHash)
	}
	err := h.runSteps(func() bool { return h.index.Scan(&interval, h.cursor, false, index.GroupLength, appendKey) })
	return input, cmp.Or(err, unhashedErr)
}
