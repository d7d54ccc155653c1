package store_test

import (
	"errors"
	"io"
	"math"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/store"
)

// TestSnapshotPlusTailEqualsReplayAtEveryCut cuts a snapshot after every batch of
// a random journal (I8). While each is in transfer, the source applies, trims,
// compacts and checkpoints. Between cuts it loses power at arbitrary steps of
// that maintenance. The receiver is empty, or has fallen behind.
func TestSnapshotPlusTailEqualsReplayAtEveryCut(t *testing.T) {
	const cutCount, tailLength = 60, 3
	var counters store.Counters
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(rapid.Uint64().Draw(t, "seed"))
		m.appendRandomBatches(cutCount + tailLength)
		// One source for each residue, because a source is tailLength ahead after a transfer.
		for firstCut := range uint64(tailLength) {
			source := newFixture(t, m, func(options *store.Options) {
				options.SegmentSize = rapid.SampledFrom([]int64{256, 8 << 10}).Draw(t, "segmentSize")
				options.Retention.MaxChanges = 25 // Twice this covers any tail.
			})
			lagging := newFixture(t, m)
			for cut := firstCut; cut < cutCount; cut += tailLength {
				if m.random.IntN(5) == 0 {
					counters.CheckpointCount += source.GetStats().CheckpointCount
					counters.CompactedBytes += source.GetStats().CompactedBytes
					source.cutPower()
					source.verifyStore()
				}
				source.applyThrough(cut)
				receiver := lagging
				if m.random.IntN(4) > 0 {
					receiver = newFixture(t, m)
				}
				bootstrapWhileSourceAdvances(source, receiver, cut+tailLength)
				require.Equal(t, cut, receiver.GetHead().TrimIndex)
				receiver.verifyStore()
			}
		}
	})
	require.Positive(t, counters.CheckpointCount)
	require.Positive(t, counters.CompactedBytes)
}

// bootstrapWhileSourceAdvances takes receiver to lastIndex, through a snapshot
// at the source's head and the tail that the source retains.
func bootstrapWhileSourceAdvances(source, receiver *fixture, lastIndex uint64) {
	t := source.t
	export, install := source.startExport(), receiver.BeginInstall()
	defer export.Close()
	for {
		source.applyThrough(min(lastIndex, source.GetHead().Index+1))
		source.maintainOnce()
		chunk, err := export.ReadChunk()
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		require.NoError(t, install.AddChunk(chunk))
	}
	require.NoError(t, install.Commit())
	source.applyThrough(lastIndex)
	source.maintainOnce()
	receiver.fillFrom(source, math.MaxInt)
	require.True(t, receiver.GetHead().IsComplete())
	for receiver.GetHead().Index < lastIndex {
		tail, err := source.ReadBatches(receiver.GetHead().Index, math.MaxInt)
		require.NoError(t, err)
		require.NotEmpty(t, tail)
		for _, b := range tail {
			require.NoError(t, receiver.Apply(b))
		}
	}
}

// TestStoreMatchesModel interleaves applies, maintenance, syncs, disk errors and crashes.
func TestStoreMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(rapid.Uint64().Draw(t, "seed"))
		f := newFixture(t, m)
		var syncedIndex uint64
		t.Repeat(map[string]func(*rapid.T){
			"apply": func(t *rapid.T) {
				m.appendRandomBatches(rapid.IntRange(1, 20).Draw(t, "batchCount"))
				f.applyAll()
			},
			"maintain": func(t *rapid.T) {
				for range rapid.IntRange(1, 8).Draw(t, "stepCount") {
					f.maintainOnce()
				}
			},
			"failOneDiskOperation": func(t *rapid.T) {
				failOperations(f.disk, rapid.IntRange(0, 20).Draw(t, "skippedCount"), 1)
				for range 8 {
					f.clock.Advance(time.Millisecond)
					if _, err := f.Maintain(); err != nil {
						require.ErrorIs(t, err, syscall.EIO)
					}
				}
				f.disk.Heal()
			},
			"sync":         func(*rapid.T) { syncedIndex = f.syncStore() },
			"crashProcess": func(*rapid.T) { f.reopenStore() },
			"cutPower":     func(*rapid.T) { f.cutPower() },
			"": func(t *rapid.T) {
				require.GreaterOrEqual(t, f.GetHead().Index, syncedIndex)
				f.verifyStore()
			},
		})
	})
}

// TestJoinerMatchesModel interleaves installs and partial fills with applies,
// maintenance and power losses. A value that was held at a Sync is never lost.
func TestJoinerMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(rapid.Uint64().Draw(t, "seed"))
		joiner, peer := newFixture(t, m), newFixture(t, m)
		var syncedIndex uint64
		var syncedVersions map[string]uint64
		advancePeer := func() {
			m.appendRandomBatches(m.random.IntN(12))
			peer.applyAll()
		}
		t.Repeat(map[string]func(*rapid.T){
			"apply":   func(*rapid.T) { advancePeer(); joiner.applyAll() },
			"install": func(*rapid.T) { advancePeer(); joiner.installFrom(peer) },
			"fill":    func(*rapid.T) { joiner.fillFrom(peer, m.random.IntN(8)) },
			"maintain": func(t *rapid.T) {
				for range rapid.IntRange(1, 3).Draw(t, "stepCount") {
					joiner.maintainOnce()
				}
			},
			"sync":     func(*rapid.T) { syncedIndex, syncedVersions = joiner.syncStore(), joiner.verifyHeldValues() },
			"cutPower": func(*rapid.T) { joiner.cutPower() },
			"": func(t *rapid.T) {
				head, heldVersions := joiner.GetHead(), joiner.verifyHeldValues()
				require.GreaterOrEqual(t, head.Index, syncedIndex)
				for key, version := range syncedVersions {
					require.True(t, m.states[head.Cursor][key].Version != version || heldVersions[key] == version, "lost the value of %s", key)
				}
			},
		})
	})
}

// failOperations lets skippedCount disk operations succeed and fails the next
// failedCount. The result reports whether any has failed.
func failOperations(disk *faultfs.Memory, skippedCount, failedCount int) (hasFailed func() bool) {
	var operationCount atomic.Int64 // A backlog is flushed on several goroutines.
	disk.SetHook(func(faultfs.Operation, string) error {
		if count := int(operationCount.Add(1)); count > skippedCount && count-skippedCount <= failedCount {
			return syscall.EIO
		}
		return nil
	})
	return func() bool { return int(operationCount.Load()) > skippedCount }
}

// TestPowerLossAtEveryDiskOperation repeats one workload, which flushes, compacts,
// checkpoints and removes files, with a power loss before each of its disk operations.
func TestPowerLossAtEveryDiskOperation(t *testing.T) {
	m := newModel(1)
	m.appendRandomBatches(120)
	for skippedCount := 0; ; skippedCount++ {
		f := newFixture(t, m)
		hasFailed := failOperations(f.disk, skippedCount, math.MaxInt)
		syncedIndex := runUntilDiskFails(f)
		if !hasFailed() {
			require.Greater(t, f.GetStats().CheckpointCount, int64(2))
			require.Positive(t, f.GetStats().CompactedBytes)
			t.Logf("covered %d disk operations", skippedCount)
			return
		}
		f.cutPower()
		require.GreaterOrEqual(t, f.GetHead().Index, syncedIndex)
		f.verifyStore()

		f.applyAll()
		f.maintainUntilIdle()
		f.syncStore()
		f.cutPower()
		require.Equal(t, m.getLastIndex(), f.GetHead().Index)
		m.verifyState(t, f.Reader, f.GetHead().Cursor)
	}
}

func runUntilDiskFails(f *fixture) (syncedIndex uint64) {
	for i := range f.model.getLastIndex() {
		f.applyThrough(i + 1)
		f.clock.Advance(time.Millisecond)
		if _, err := f.Maintain(); err != nil {
			break
		}
		if i%25 == 24 {
			position, err := f.Sync()
			if err != nil {
				break
			}
			syncedIndex = position.Index
		}
	}
	return syncedIndex
}

// TestPowerLossAtEveryDiskOperationOfInstall expects either the state before the
// snapshot or the one after it, and a complete store once Sync has succeeded.
func TestPowerLossAtEveryDiskOperationOfInstall(t *testing.T) {
	const laggingIndex, cutIndex = 20, 60
	m := newModel(2)
	m.appendRandomBatches(cutIndex + 10)
	source := newFixture(t, m)
	source.applyThrough(cutIndex)
	for skippedCount, isSynced := 0, false; !isSynced; skippedCount++ {
		f := newFixture(t, m)
		f.applyThrough(laggingIndex)
		f.syncStore()
		f.installFrom(source)
		failOperations(f.disk, skippedCount, math.MaxInt)
		missing := f.ListMissingValues()
		fillErr := f.FillValues(readRecords(source.Reader, missing.GetRefs(0, missing.GetLength())))
		f.applyAll()
		_, syncErr := f.Sync()
		isSynced = fillErr == nil && syncErr == nil

		f.cutPower()
		head := f.GetHead()
		require.True(t, head.Index == laggingIndex || head.Index >= cutIndex, "recovered index %d", head.Index)
		require.True(t, !isSynced || (head.Index == m.getLastIndex() && head.IsComplete()))
		f.fillFrom(source, math.MaxInt)
		m.verifyState(t, f.Reader, head.Cursor)
	}
}
