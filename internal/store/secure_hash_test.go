package store_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/chunk"
	"github.com/dosmark/tidemark/internal/store/index"
	"github.com/dosmark/tidemark/internal/store/requests"
)

func (m *model) appendUpgrade(formatVersion uint32) {
	m.journal.Upgrade(formatVersion)
	m.appendBatch()
}

func newModelOfVersion(formatVersion uint32) *model {
	m := newModel(1)
	m.appendUpgrade(formatVersion)
	return m
}

func (f *fixture) computeHeadHash() [32]byte {
	hash, err := f.ComputeSnapshotHash(context.Background(), f.GetHead().Index)
	require.NoError(f.t, err)
	return hash
}

// TestSnapshotHashIsEqualAcrossHistories upgrades three stores that apply, trim, install, fill and lose power independently.
func TestSnapshotHashIsEqualAcrossHistories(t *testing.T) {
	var comparisonCount int
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(rapid.Uint64().Draw(t, "seed"))
		m.appendRandomBatches(rapid.IntRange(0, 40).Draw(t, "oldBatchCount"))
		m.appendUpgrade(batch.FormatVersion4)
		m.appendRandomBatches(10)
		m.appendUpgrade(batch.FormatVersion5)
		stores := []*fixture{newFixture(t, m), newFixture(t, m), newFixture(t, m, func(options *store.Options) { options.WorkerCount = 1 })}
		drawStore := func() *fixture { return stores[m.random.IntN(len(stores))] }
		hashes := map[uint64][32]byte{}
		compareHash := func(batchIndex uint64, hash [32]byte) {
			if expected, isKnown := hashes[batchIndex]; isKnown {
				require.Equal(t, expected, hash, "index %d", batchIndex)
				comparisonCount++
			}
			hashes[batchIndex] = hash
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(*rapid.T) {
				m.journal.ChangeState(clusterstate.Change{Table: clusterstate.Settings, Key: m.drawKey(), Value: string(m.drawBytes(m.random.IntN(2)))})
				m.appendBatch()
				m.appendRandomBatches(m.random.IntN(8))
			},
			"apply": func(*rapid.T) {
				f := drawStore()
				f.applyThrough(min(m.getLastIndex(), f.GetHead().Index+m.random.Uint64N(80)))
			},
			"maintain": func(*rapid.T) { drawStore().maintainUntilIdle() },
			"cutPower": func(*rapid.T) { drawStore().cutPower() },
			"fill":     func(*rapid.T) { drawStore().fillFrom(drawStore(), m.random.IntN(20)) },
			"install": func(t *rapid.T) {
				source, receiver := drawStore(), drawStore()
				head := source.GetHead()
				if head.Index <= receiver.GetHead().Index || head.UnhashedValueCount > 0 {
					return
				}
				export := source.startExport()
				defer export.Close()
				install := receiver.receiveSnapshot(export)
				if head.HasSecureHashes() {
					hash, err := install.ComputeSnapshotHash()
					require.NoError(t, err)
					compareHash(head.Index, hash)
				}
				require.NoError(t, install.Commit())
			},
			"": func(t *rapid.T) {
				for _, f := range stores {
					head := f.GetHead()
					for _, batchIndex := range []uint64{head.Index, head.TrimIndex + m.random.Uint64N(head.Index-head.TrimIndex+1)} {
						hash, err := f.ComputeSnapshotHash(context.Background(), batchIndex)
						if batchIndex == head.Index && head.HasSecureHashes() {
							require.Equal(t, head.UnhashedValueCount > 0, err != nil)
						}
						if !errors.Is(err, store.ErrValuesUnhashed) {
							require.NoError(t, err)
							compareHash(batchIndex, hash)
						}
					}
				}
			},
		})
	})
	require.Greater(t, comparisonCount, 100)
}

func TestSnapshotHashOfAPastBatchRebuildsItsClusterState(t *testing.T) {
	m := newModelOfVersion(batch.FormatVersion5)
	f := newFixture(t, m)
	hashes := map[uint64][32]byte{}
	for i := range 600 {
		m.journal.ChangeState(clusterstate.Change{Table: clusterstate.Settings, Key: fmt.Sprint(i % 7), Value: fmt.Sprint(i)})
		m.appendBatch()
		f.applyAll()
		hashes[m.getLastIndex()] = f.computeHeadHash()
	}
	for _, batchIndex := range []uint64{2, 256, 257, 258, 600} {
		hash, err := f.ComputeSnapshotHash(t.Context(), batchIndex)
		require.NoError(t, err)
		require.Equal(t, hashes[batchIndex], hash)
	}
	_, err := f.ComputeSnapshotHash(t.Context(), m.getLastIndex()+1)
	require.ErrorIs(t, err, store.ErrFutureCursor)
	f.maintainUntilIdle()
	_, err = f.ComputeSnapshotHash(t.Context(), 2)
	require.ErrorIs(t, err, store.ErrTrimmed)
}

func TestBackfillAndSnapshotHashRunBesideApplyAndCompaction(t *testing.T) {
	m := newModelOfVersion(batch.FormatVersion4)
	m.appendRandomBatches(100)
	m.appendUpgrade(batch.FormatVersion5)
	upgradeIndex := m.getLastIndex()
	m.appendRandomBatches(300)
	reference, f := newFixture(t, m), newFixture(t, m)
	reference.applyThrough(upgradeIndex)
	reference.maintainUntilIdle()
	reference.applyAll()
	f.applyThrough(upgradeIndex)
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(f.applyAll)
	workers.Go(func() {
		for f.GetHead().Index < m.getLastIndex() {
			f.maintainOnce()
		}
		f.maintainUntilIdle()
	})
	for batchIndex, err := uint64(0), error(nil); batchIndex < m.getLastIndex() || err != nil; {
		var hash [32]byte
		batchIndex = f.GetHead().Index
		if hash, err = f.ComputeSnapshotHash(t.Context(), batchIndex); !errors.Is(err, store.ErrTrimmed) && !errors.Is(err, store.ErrValuesUnhashed) {
			require.NoError(t, err)
			expected, err := reference.ComputeSnapshotHash(t.Context(), batchIndex)
			require.NoError(t, err)
			require.Equal(t, expected, hash, "index %d", batchIndex)
		}
	}
}

func TestRestoredStoreHasTheHashOfItsOrigin(t *testing.T) {
	m := newModelOfVersion(batch.FormatVersion5)
	var writes []batchtest.Write
	for i := range 20_000 { // Several intervals of keys.
		writes = append(writes, batchtest.Write{Key: fmt.Sprint("key/", i), Value: []byte(fmt.Sprint(i))})
	}
	m.appendBatch(writes)
	source, restored := newFixture(t, m), newFixture(t, m, func(options *store.Options) { options.WorkerCount = 1 })
	source.applyAll()
	head := source.GetHead()
	require.NoError(t, store.Restore(restored.options, store.Content{
		Cursor: head.Cursor, Cluster: head.Cluster, Origin: &store.Origin{ClusterID: head.ClusterID, Position: head.Position},
		Records: func(yield func(kv.Record, error) bool) {
			for _, record := range m.listRecords(allKeys, head.Cursor) {
				yield(record, nil)
			}
		},
	}))
	restored.reopenStore()
	require.Equal(t, source.computeHeadHash(), restored.computeHeadHash())
}

// forgedSnapshot is the content of a snapshot with one key, which a test can edit.
type forgedSnapshot struct {
	header   chunk.Header
	key      []byte
	revision index.Revision
	leaseID  int64
	requests []requests.Entry
}

func (s forgedSnapshot) receive(receiver *fixture) *store.Install {
	encoder := chunk.NewEncoder(s.header)
	encoder.AppendKey(s.key, s.revision, s.leaseID)
	for i := range s.requests {
		encoder.AppendRequest(&s.requests[i], nil, requests.Retention{Expiry: time.Hour})
	}
	encoder.AppendEnd(0, 0)
	install := receiver.BeginInstall()
	_, isKnown := install.GetCut()
	require.False(receiver.t, isKnown)
	require.NoError(receiver.t, install.AddChunk(encoder.SealChunk()))
	cut, isKnown := install.GetCut()
	require.True(receiver.t, isKnown)
	require.Equal(receiver.t, s.header.Position, cut)
	return install
}

// newSourceWithValue returns a store of format version 5 with one key, and the content of its snapshot.
func newSourceWithValue(t *testing.T, value []byte) (*fixture, forgedSnapshot) {
	m := newModelOfVersion(batch.FormatVersion5)
	m.appendPut("rule", string(value))
	source := newFixture(t, m)
	source.applyAll()
	head, revision := source.GetHead(), index.NewRevision(m.journal.Records["rule"].Metadata)
	revision.ValueSize, revision.SecureHash = uint32(len(value)), kv.ComputeSecureHash(value)
	return source, forgedSnapshot{header: chunk.Header{ClusterID: head.ClusterID, Position: head.Position, Cluster: head.Cluster}, key: []byte("rule"), revision: revision}
}

func TestSnapshotHashDetectsForgeries(t *testing.T) {
	genuineValue, forgedValue := batchtest.NewCollidingValues(1000)
	source, genuine := newSourceWithValue(t, genuineValue)
	receiver := newFixture(t, source.model, func(options *store.Options) { options.TrackRequests = false })
	for name, forge := range map[string]func(*forgedSnapshot){
		"value":          func(s *forgedSnapshot) { s.revision.SecureHash = kv.ComputeSecureHash(forgedValue) },
		"size":           func(s *forgedSnapshot) { s.revision.ValueSize++ },
		"cluster ID":     func(s *forgedSnapshot) { s.header.ClusterID[0]++ },
		"chain hash":     func(s *forgedSnapshot) { s.header.Position.Hash[0]++ },
		"uptime":         func(s *forgedSnapshot) { s.header.Cluster.Uptime++ },
		"change time":    func(s *forgedSnapshot) { s.header.Cluster.MaxChangeTime++ },
		"compact cursor": func(s *forgedSnapshot) { s.header.CompactCursor++ },
		"dictionary":     func(s *forgedSnapshot) { s.header.Dictionaries = [][]byte{[]byte("text")} },
		"membership": func(s *forgedSnapshot) {
			s.header.Membership = &batch.Membership{Voters: []batch.Voter{{Address: "forger"}}}
		},
	} {
		forged := genuine
		forge(&forged)
		hash, err := forged.receive(receiver).ComputeSnapshotHash()
		require.NoError(t, err, name)
		require.NotEqual(t, source.computeHeadHash(), hash, name)
	}

	unhashed := genuine
	unhashed.revision.SecureHash = kv.SecureHash{}
	_, err := unhashed.receive(receiver).ComputeSnapshotHash()
	require.ErrorIs(t, err, store.ErrValuesUnhashed)

	// What the hash omits has no effect.
	harmless := genuine
	harmless.revision.Location, harmless.revision.CompressedSize = index.Location{Segment: 1, Offset: 1}, 1
	harmless.requests = slices.Repeat([]requests.Entry{{ID: batch.RequestID{1}}}, 2)
	install := harmless.receive(receiver)
	hash, err := install.ComputeSnapshotHash()
	require.NoError(t, err)
	require.Equal(t, source.computeHeadHash(), hash)
	require.NoError(t, install.Commit())
	_, isFound := receiver.LookupRequest(batch.RequestID{1})
	require.False(t, isFound)
	require.False(t, receiver.GetHead().IsComplete())
	receiver.fillFrom(source, math.MaxInt)
	source.model.appendBatch()
	receiver.applyAll()
	require.Equal(t, source.GetHead().LiveBytes, receiver.GetHead().LiveBytes)
	source.model.verifyState(t, receiver.Reader, source.GetHead().Cursor)
}

func TestFetchedValueWithTheSameChecksumIsRefused(t *testing.T) {
	genuineValue, forgedValue := batchtest.NewCollidingValues(1000)
	source, snapshot := newSourceWithValue(t, genuineValue)
	joiner := newFixture(t, source.model)
	joiner.installFrom(source)
	forged := []kv.Record{{Key: snapshot.key, Value: forgedValue, Metadata: kv.Metadata{Version: snapshot.revision.Version}}}
	for range 2 {
		require.ErrorIs(t, joiner.FillValues(forged), store.ErrValueMismatch)
		require.ErrorIs(t, joiner.CacheValues(forged), store.ErrValueMismatch)
		joiner.syncStore()
		joiner.cutPower() // The checkpoint has the hash too.
	}
	joiner.fillFrom(source, math.MaxInt)
	joiner.verifyStore()
}

func TestInstallDropsAHeldValueWithAnotherSecureHash(t *testing.T) {
	genuineValue, forgedValue := batchtest.NewCollidingValues(1000)
	source, _ := newSourceWithValue(t, genuineValue)
	deceived, _ := newSourceWithValue(t, forgedValue)
	deceived.installFrom(source)
	require.False(t, deceived.GetHead().IsComplete())
}

func TestBackfillResumesAfterRestartsAndIsSaved(t *testing.T) {
	const keyCount = 30
	m := newModelOfVersion(batch.FormatVersion4)
	for i := range keyCount {
		m.appendPut(fmt.Sprint("key/", i), string(m.drawBytes(2000)))
	}
	m.appendPut("empty", "")
	f := newFixture(t, m, func(options *store.Options) {
		options.Retention = store.Retention{MinAge: time.Minute, MaxAge: time.Minute}
		options.CheckpointInterval, options.PurgeInterval = 1<<30, 24*time.Hour
	})
	f.applyAll()
	f.maintainUntilIdle()
	require.Zero(t, f.GetHead().UnhashedValueCount, "format version 4 needs no hashes")
	m.appendUpgrade(batch.FormatVersion5)
	m.appendPut("key/0", "new")
	f.applyAll()
	f.syncStore()
	require.EqualValues(t, keyCount-1, f.GetHead().UnhashedValueCount)
	_, err := f.ExportSnapshot(false)
	require.ErrorIs(t, err, store.ErrValuesUnhashed)

	for f.GetHead().UnhashedValueCount == keyCount-1 {
		require.True(t, f.maintainOnce())
	}
	require.Positive(t, f.GetHead().UnhashedValueCount, "a step is bounded")
	f.cutPower()
	f.maintainUntilIdle()
	expected := f.computeHeadHash()

	f.clock.Advance(2 * time.Minute) // The trim point passes the upgrade.
	f.maintainUntilIdle()
	f.cutPower()
	require.Equal(t, expected, f.computeHeadHash())
	f.verifyStore()
}

func TestFillRecordsTheHashOfAValueThatWasMissingAtTheUpgrade(t *testing.T) {
	m := newModelOfVersion(batch.FormatVersion4)
	m.appendPut("rule", "deny")
	source, joiner := newFixture(t, m), newFixture(t, m)
	source.applyAll()
	joiner.installFrom(source)
	m.appendUpgrade(batch.FormatVersion5)
	for _, f := range []*fixture{source, joiner} {
		f.applyAll()
		f.maintainUntilIdle()
	}
	require.EqualValues(t, 1, joiner.GetHead().UnhashedValueCount)
	_, err := joiner.ExportSnapshot(false)
	require.ErrorContains(t, err, `lacks the value of key "rule"`)
	joiner.fillFrom(source, math.MaxInt)
	require.Equal(t, source.computeHeadHash(), joiner.computeHeadHash())
}
