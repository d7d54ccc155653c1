package continuous

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// scriptedJournal appends batches to a node's store and to its backup, in place of the writer and the follower.
type scriptedJournal struct {
	*fixture
	*batch.Builder
}

func newScriptedJournal(t *testing.T) scriptedJournal {
	t.Parallel()
	f := newFixture(t, testnode.Options{})
	f.node.Put(t, "base", "in the snapshot")
	f.addSnapshot()
	f.node.Writer.SetPaused(true)
	c, err := repository{f.objects}.loadCatalog(t.Context())
	require.NoError(t, err)
	head := f.node.Store.GetHead()
	batches, err := f.node.Store.ReadBatches(c.head.Index, 1<<20) // The barrier of the request IDs follows the snapshot.
	require.NoError(t, err)
	j := scriptedJournal{f, head.NewBuilder(head.ClusterID, head.Position, head.Epoch)}
	j.storeBatches(batches...)
	return j
}

func (j scriptedJournal) storeBatches(batches ...batch.Batch) {
	var content []byte
	for _, next := range batches {
		content = wire.AppendSized(content, next.PackWhole())
	}
	r, last := repository{j.objects}, batches[len(batches)-1]
	require.NoError(j.t, r.writeObject(j.t.Context(), journalObject{firstIndex: batches[0].GetIndex(), lastIndex: last.GetIndex()}.getName(), content))
	require.NoError(j.t, r.writeJSON(j.t.Context(), headName, head{ClusterID: last.GetClusterID().String(), Index: last.GetIndex()}))
}

// appendPut creates key with the request ID key.
func (j scriptedJournal) appendPut(key string) {
	cursor, value := j.GetCursor()+1, []byte("value of "+key)
	entry := batch.Entry{RequestResult: batch.RequestResult{Cursor: cursor}, RequestID: newRequestID(key), IsRetained: true}
	metadata := kv.Metadata{Version: cursor, CreateVersion: cursor, PutCount: 1, ValueHash: kv.HashValue(value)}
	j.AppendEntry(entry, []batch.Change{{Record: kv.Record{Key: []byte(key), Value: value, Metadata: metadata}}})
}

func newRequestID(key string) (id batch.RequestID) {
	copy(id[:], key)
	return id
}

func (j scriptedJournal) sealBatch(writerTime time.Time) batch.Batch {
	j.AdvanceTime(time.Second, writerTime)
	sealed := j.Seal(nil)
	require.NoError(j.t, j.node.Store.Apply(sealed))
	return sealed
}

func TestRestoreEndsWithinABatch(t *testing.T) {
	j := newScriptedJournal(t)
	j.ChangeState(lease.Lease{ID: 1, TTL: 1000, MaxDeadline: 9000}.EncodeRow())
	first := j.sealBatch(time.Now())
	j.ChangeState(lease.Lease{ID: 2, TTL: 1000, MaxDeadline: 9000}.EncodeRow())
	keys, baseCursor := []string{"a", "b", "c"}, j.GetCursor()
	for _, key := range keys {
		j.appendPut(key)
	}
	j.ChangeState(lease.Lease{ID: 1, TTL: 1000}.EncodeRow(), lease.NewRemoval(1))
	j.storeBatches(first, j.sealBatch(time.Now()))

	for count, expectedLeaseIDs := range [][]int64{{1}, {1, 2}, {1, 2}, {2}} {
		cursor := baseCursor + uint64(count)
		restored := j.requireRestored(Target{Cursor: cursor}, cursor)
		history := readDirectory(t, restored.historyDirectory)
		for index, key := range keys {
			_, hasRequestID := restored.RetainedRequests.Lookup(newRequestID(key))
			require.Equal(t, index < count, hasRequestID, "request ID %s at cursor %d", key, cursor)
			require.Equal(t, index < count, bytes.Contains([]byte(history), []byte("value of "+key)), "history of %s at cursor %d", key, cursor)
		}
		var leaseIDs []int64
		for granted := range lease.ListGranted(restored.Cluster.State) {
			require.True(t, granted.IsActive())
			leaseIDs = append(leaseIDs, granted.ID)
		}
		require.Equal(t, expectedLeaseIDs, leaseIDs, "cursor %d", cursor)
	}
}

func TestRestoreToATimeEndsBeforeTheFirstLaterBatch(t *testing.T) {
	j, start := newScriptedJournal(t), time.Now().Add(time.Hour)
	row, baseCursor := clusterstate.Change{Table: clusterstate.Settings, Key: "setting", Value: "later"}, j.GetCursor()
	j.appendPut("a")
	first := j.sealBatch(start)
	j.ChangeState(row)
	second := j.sealBatch(start.Add(2 * time.Second))
	j.appendPut("b")
	j.storeBatches(first, second)
	j.storeBatches(second, j.sealBatch(start.Add(2500*time.Millisecond))) // The objects overlap.
	j.appendPut("c")
	j.storeBatches(j.sealBatch(start.Add(3 * time.Second)))

	j.requireRestored(Target{Time: start.Add(-time.Nanosecond)}, baseCursor)
	require.Empty(t, j.requireRestored(Target{Time: start.Add(time.Second)}, baseCursor+1).Cluster.State.GetRow(row.Table, row.Key).Value)
	require.Equal(t, row, j.requireRestored(Target{Time: start.Add(2 * time.Second)}, baseCursor+1).Cluster.State.GetRow(row.Table, row.Key))
	j.requireRestored(Target{Time: start.Add(3 * time.Second)}, baseCursor+3)
	_, err := j.replayBackup(Target{Time: start.Add(4 * time.Second)})
	require.ErrorContains(t, err, "after the end")
}

func TestRestoreRefusesATimeThatTheWritersClockPassedTwice(t *testing.T) {
	j, start := newScriptedJournal(t), time.Now().Add(time.Hour)
	baseCursor := j.GetCursor()
	j.appendPut("a")
	j.storeBatches(j.sealBatch(start))
	j.storeBatches(j.sealBatch(start.Add(time.Hour))) // The clock is ahead for one heartbeat.
	aheadSnapshot := manifest{ClusterID: j.node.Store.GetHead().ClusterID.String(), Position: j.node.Store.GetHead().Position, Time: start.Add(time.Hour), UploadTime: start}
	for index, key := range []string{"b", "c", "d"} {
		j.appendPut(key)
		j.storeBatches(j.sealBatch(start.Add(time.Duration(index+1) * time.Second)))
	}
	requireAmbiguous := func() {
		t.Helper()
		_, err := j.replayBackup(Target{Time: start.Add(2 * time.Second)})
		require.ErrorContains(t, err, fmt.Sprintf("first at cursor %d, and last at cursor %d", baseCursor+1, baseCursor+3))
	}
	requireAmbiguous()
	j.requireRestored(Target{Time: start}, baseCursor+1)
	j.requireRestored(Target{Cursor: baseCursor + 3}, baseCursor+3)

	r := repository{j.objects}
	require.NoError(t, r.writeJSON(t.Context(), aheadSnapshot.getName(), aheadSnapshot))
	requireAmbiguous()

	// After a gap in the journal, only a manifest shows the step.
	afterGap := aheadSnapshot
	afterGap.Position, afterGap.Time = batch.Position{Index: 1000, Cursor: 500}, start.Add(time.Minute)
	require.NoError(t, r.writeJSON(t.Context(), afterGap.getName(), afterGap))
	_, err := j.replayBackup(Target{Time: afterGap.Time})
	require.ErrorContains(t, err, "last at cursor 500")
}

func TestEveryDamagedObjectGivesAnError(t *testing.T) {
	j := newScriptedJournal(t)
	for _, key := range []string{"a", "b", "c"} {
		j.appendPut(key)
		j.storeBatches(j.sealBatch(time.Now()))
	}
	paths := j.listPaths("*")
	require.Len(t, paths, 7)
	for index, path := range paths {
		intact, err := os.ReadFile(path)
		require.NoError(t, err)
		neighbor, err := os.ReadFile(paths[(index+1)%len(paths)])
		require.NoError(t, err)
		damaged := [][]byte{nil, intact[:len(intact)/2], intact[:len(intact)-1], neighbor, append(slices.Clone(intact), 0)}
		for _, offset := range []int{0, 30, len(intact) / 2, len(intact) - 1} {
			damaged = append(damaged, slices.Clone(intact))
			damaged[len(damaged)-1][offset] ^= 1
		}
		for _, data := range damaged {
			require.NoError(t, os.WriteFile(path, data, 0o600))
			_, err := j.replayBackup(Target{})
			require.ErrorContains(t, err, filepath.Base(path)+" is corrupt")
		}
		require.NoError(t, os.Remove(path))
		_, err = j.replayBackup(Target{})
		require.Error(t, err, "without %s", path)
		require.NoError(t, os.WriteFile(path, intact, 0o600))
	}
	lastCursor := j.GetCursor()
	j.requireRestored(Target{}, lastCursor)

	lastPath := j.listPaths("journal-*")[3]
	require.NoError(t, os.WriteFile(lastPath, nil, 0o600))
	j.requireRestored(Target{Cursor: lastCursor - 1}, lastCursor-1)
	require.NoError(t, os.Remove(lastPath))
	_, err := j.replayBackup(Target{})
	require.ErrorContains(t, err, fmt.Sprint("--to-cursor ", lastCursor-1))
	require.NoError(t, os.Remove(filepath.Join(j.directory, headName)))
	_, err = j.replayBackup(Target{})
	require.ErrorIs(t, err, fs.ErrNotExist)
	j.requireRestored(Target{Cursor: lastCursor - 1}, lastCursor-1)
}

func TestForeignObjectsGiveAnError(t *testing.T) {
	j, start := newScriptedJournal(t), time.Now().Add(time.Hour)
	base := j.node.Store.GetHead()
	j.appendPut("a")
	own := j.sealBatch(start)
	j.appendPut("b")
	second := j.sealBatch(start.Add(time.Second))
	j.storeBatches(second)
	r := repository{j.objects}
	replaceFirstBatch := func(clusterID batch.ClusterID) {
		other := scriptedJournal{j.fixture, base.NewBuilder(clusterID, base.Position, base.Epoch+1)}
		other.appendPut("other")
		other.AdvanceTime(time.Second, start)
		name := journalObject{firstIndex: own.GetIndex(), lastIndex: own.GetIndex()}.getName()
		require.NoError(t, r.writeObject(t.Context(), name, wire.AppendSized(nil, other.Seal(nil).PackWhole())))
	}
	replaceFirstBatch(batch.ClusterID{0xee})
	_, err := j.replayBackup(Target{})
	require.ErrorContains(t, err, "belongs to cluster ee")

	replaceFirstBatch(base.ClusterID) // A forced quorum can fork the journal.
	for _, target := range []Target{{}, {Cursor: own.GetPosition().Cursor}, {Time: start}} {
		_, err = j.replayBackup(target)
		require.ErrorIs(t, err, batch.ErrChainMismatch)
	}

	j.storeBatches(own, second)
	foreign := manifest{ClusterID: "ee", Position: batch.Position{Index: 1000}}
	require.NoError(t, r.writeJSON(t.Context(), foreign.getName(), foreign))
	_, err = j.replayBackup(Target{Cursor: base.Cursor})
	require.ErrorContains(t, err, "belongs to cluster ee")
}
