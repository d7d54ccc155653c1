package faultfs

import (
	"bytes"
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/platform/vfs"
)

// testDisk is either kind of disk. observer reads it, also after a power loss.
type testDisk struct {
	*FS
	t         *testing.T
	observer  vfs.FS
	directory string
}

func newMemoryDisk(t *testing.T, seed uint64) (testDisk, *Memory) {
	memory := NewMemory(seed)
	return testDisk{memory.FS, t, memory, "."}, memory
}

func runOnBothDisks(t *testing.T, test func(t *testing.T, disk testDisk)) {
	t.Run("memory", func(t *testing.T) {
		disk, _ := newMemoryDisk(t, 1)
		test(t, disk)
	})
	t.Run("os", func(t *testing.T) { test(t, testDisk{NewOS(1), t, vfs.OS{}, t.TempDir()}) })
}

// buildBlocks returns one block for each character of pattern, filled with it.
func buildBlocks(pattern string) []byte {
	data := vfs.AllocateAligned(len(pattern) * vfs.BlockSize)
	for i := range data {
		data[i] = pattern[i/vfs.BlockSize]
	}
	return data
}

func (d testDisk) getPath(name string) string { return filepath.Join(d.directory, name) }

func (d testDisk) createSyncedFile(name string, mode vfs.Mode, pattern string) vfs.File {
	file, err := d.OpenFile(d.getPath(name), vfs.ModeCreate|mode)
	require.NoError(d.t, err)
	d.t.Cleanup(func() { require.NoError(d.t, file.Close()) })
	d.writeBlocks(file, 0, pattern)
	require.NoError(d.t, file.Sync())
	require.NoError(d.t, d.SyncDirectory(d.directory))
	return file
}

func (d testDisk) writeBlocks(file vfs.File, blockIndex int64, pattern string) {
	_, err := file.WriteAt(buildBlocks(pattern), blockIndex*vfs.BlockSize)
	require.NoError(d.t, err)
}

func (d testDisk) readFile(name string) []byte {
	data, err := vfs.ReadFile(d.observer, d.getPath(name))
	require.NoError(d.t, err)
	return data
}

func (d testDisk) requireBlocks(name, expectedPattern string) {
	d.t.Helper()
	require.True(d.t, bytes.Equal(buildBlocks(expectedPattern), d.readFile(name)), "expected blocks %q", expectedPattern)
}

func TestPowerLossDropsUnsyncedBytes(t *testing.T) {
	for outcome, expected := range map[Outcome]string{OutcomeVanish: "ab", OutcomePersist: "axy"} {
		for _, mode := range []vfs.Mode{0, vfs.ModeDirect} {
			runOnBothDisks(t, func(t *testing.T, disk testDisk) {
				disk.writeBlocks(disk.createSyncedFile("file", mode, "ab"), 1, "xy")
				disk.requireBlocks("file", "axy")
				require.NoError(t, disk.CutPower(outcome))
				disk.requireBlocks("file", expected)
			})
		}
	}
}

func TestPowerLossDropsUnsyncedNames(t *testing.T) {
	runOnBothDisks(t, func(t *testing.T, disk testDisk) {
		require.NoError(t, vfs.ReplaceFile(disk, disk.getPath("kept"), buildBlocks("a")))
		disk.FailNextDirectorySync()
		require.ErrorIs(t, vfs.ReplaceFile(disk, disk.getPath("lost"), buildBlocks("b")), syscall.EIO)
		disk.requireBlocks("lost", "b")

		require.NoError(t, disk.CutPower(OutcomeVanish))
		names, err := disk.observer.ListDirectory(disk.directory)
		require.NoError(t, err)
		require.Equal(t, []string{"kept"}, names)
	})
}

func TestFailedSyncOfDirectWrite(t *testing.T) {
	for outcome, expected := range map[Outcome]struct{ isReadable, isDurable bool }{
		OutcomePersist: {true, true}, OutcomeVanish: {false, false}, OutcomeVolatile: {true, false},
	} {
		runOnBothDisks(t, func(t *testing.T, disk testDisk) {
			file := disk.createSyncedFile("file", vfs.ModeDirect, "a")
			disk.writeBlocks(file, 0, "x")
			disk.FailNextSync(outcome, nil)
			require.ErrorIs(t, file.Sync(), syscall.EIO)

			block := buildBlocks("?")
			_, err := file.ReadAt(block, 0)
			require.NoError(t, err)
			require.Equal(t, expected.isReadable, block[0] == 'x')
			require.NoError(t, disk.CutPower(OutcomeVanish))
			require.Equal(t, expected.isDurable, disk.readFile("file")[0] == 'x')
		})
	}
}

func TestRetriedSyncSucceedsAndLeavesHole(t *testing.T) {
	disk, memory := newMemoryDisk(t, 1)
	file := disk.createSyncedFile("file", 0, "a")
	disk.writeBlocks(file, 1, "b")
	disk.FailNextSync(OutcomeVanish, nil)
	require.Error(t, file.Sync())
	disk.writeBlocks(file, 2, "c")
	require.NoError(t, file.Sync())

	disk.requireBlocks("file", "abc")
	memory.EvictCache()
	disk.requireBlocks("file", "a\x00c")
}

func TestTearIsPartialAndSeeded(t *testing.T) {
	tearFile := func(seed uint64) []byte {
		disk, _ := newMemoryDisk(t, seed)
		disk.writeBlocks(disk.createSyncedFile("file", 0, "aaaa"), 0, "xxxx")
		require.NoError(t, disk.CutPower(OutcomeTear))
		return disk.readFile("file")
	}
	torn := tearFile(1)
	require.True(t, bytes.ContainsRune(torn, 'a') && bytes.ContainsRune(torn, 'x'))
	require.Equal(t, torn, tearFile(1))
	require.NotEqual(t, torn, tearFile(2))
}

func TestFilterSelectsTheSyncThatFails(t *testing.T) {
	runOnBothDisks(t, func(t *testing.T, disk testDisk) {
		disk.FailNextSync(OutcomePersist, func(_ string, data []byte) bool { return data[0] == 'x' })
		selected, other := disk.createSyncedFile("selected", 0, "a"), disk.createSyncedFile("other", 0, "a")
		disk.writeBlocks(selected, 1, "x")
		require.NoError(t, other.Sync())
		require.ErrorIs(t, selected.Sync(), syscall.EIO)
		require.NoError(t, selected.Sync())
	})
}

func TestFullAndSlowDiskEndWithHeal(t *testing.T) {
	runOnBothDisks(t, func(t *testing.T, disk testDisk) {
		const delay = 20 * time.Millisecond
		file := disk.createSyncedFile("file", 0, "a")
		disk.SetFull(true)
		disk.SetDelay(delay)
		start := time.Now()
		_, err := file.WriteAt([]byte("x"), 0)
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.GreaterOrEqual(t, time.Since(start), delay)

		disk.Heal()
		disk.writeBlocks(file, 1, "b")
		disk.requireBlocks("file", "ab")
	})
}

func TestFlippedBitSurvivesPowerLoss(t *testing.T) {
	runOnBothDisks(t, func(t *testing.T, disk testDisk) {
		disk.createSyncedFile("file", 0, "a")
		require.NoError(t, disk.FlipBit(disk.getPath("file"), 8*vfs.BlockSize+9))
		require.NoError(t, disk.CutPower(OutcomeVanish))
		require.Equal(t, "aca", string(disk.readFile("file")[:3]))
	})
}

func TestMemoryBehavesLikeRealFileSystem(t *testing.T) {
	runOnBothDisks(t, func(t *testing.T, disk testDisk) {
		_, err := disk.OpenFile(disk.getPath("missing/file"), vfs.ModeCreate)
		require.ErrorIs(t, err, fs.ErrNotExist)

		file := disk.createSyncedFile("file", 0, "a")
		mapping, unmap, err := file.Map(2 * vfs.BlockSize)
		require.NoError(t, err)
		require.NoError(t, disk.Remove(disk.getPath("file")))
		disk.writeBlocks(file, 2, "cccccccc")
		disk.writeBlocks(file, 1, "b")
		require.Equal(t, buildBlocks("ab"), mapping)
		require.NoError(t, unmap())
	})
}

func TestMemoryRejectsUnalignedDirectWrite(t *testing.T) {
	disk, _ := newMemoryDisk(t, 1)
	_, err := disk.createSyncedFile("file", vfs.ModeDirect, "a").WriteAt(buildBlocks("b"), 1)
	require.ErrorIs(t, err, syscall.EINVAL)
}
