package voter

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

func TestDiskStaysClosedWhileTheStoreLacksDataOfAnUnreadFile(t *testing.T) {
	for name, regainBatch := range map[string]func(*faultfs.Memory, *store.Store, batch.Batch) error{
		"the error passes":          func(fs *faultfs.Memory, _ *store.Store, _ batch.Batch) error { fs.Heal(); return nil },
		"a peer supplies the batch": func(_ *faultfs.Memory, s *store.Store, saved batch.Batch) error { return s.Apply(saved) },
	} {
		t.Run(name, func(t *testing.T) {
			fs := faultfs.NewMemory(1)
			options := newDiskOptions(t, fs, fs)
			saved := saveBatchesToStore(t, options, 1)
			fs.SetUnreadable("/store/0000000001.log", 0, syscall.EIO)
			options.Store = openVoterStore(t, fs)
			_, _, err := OpenDisk(options)
			require.ErrorIs(t, err, syscall.EIO)

			require.NoError(t, regainBatch(fs, options.Store, saved))
			disk, recovered, err := OpenDisk(options)
			require.NoError(t, err)
			require.NoError(t, disk.Close())
			require.False(t, recovered.State.LostData)
			require.Equal(t, recovered.Base, options.Store.GetHead().Position)
			require.NoError(t, options.Store.RetryRecovery())
		})
	}
}

func TestUnreadableLogDoesNotReleaseTheStoresUnreadFiles(t *testing.T) {
	logFS, storeFS := faultfs.NewMemory(1), faultfs.NewMemory(2)
	options := newDiskOptions(t, logFS, storeFS)
	saveBatchesToStore(t, options, 2)
	storeFS.SetUnreadable("/store/0000000002.log", 0, syscall.EIO)
	options.Store = openVoterStore(t, storeFS)
	for _, path := range logFS.ListFiles() {
		for blockIndex := range int64(8) {
			logFS.SetUnreadable(path, blockIndex*vfs.BlockSize, syscall.EIO)
			require.ErrorIs(t, completeStoreRecovery(options), syscall.EIO, "block %d of %s", blockIndex, path)
		}
	}
}

func openVoterStore(t *testing.T, fs vfs.FS) *store.Store {
	opened, err := store.Open(store.Options{FS: fs, Directory: "/store", Clock: &clock.Manual{}, MayHoldLastCopy: true})
	require.NoError(t, err)
	return opened
}

// newDiskOptions describes a formatted disk with an empty store.
func newDiskOptions(t *testing.T, logFS, storeFS vfs.FS) DiskOptions {
	options := DiskOptions{FS: logFS, Store: openVoterStore(t, storeFS), Config: &config.Voter{Cluster: "test", Common: config.Common{Name: "a", DataDirectory: "/data"}}}
	require.NoError(t, FormatDisk(options))
	return options
}

// saveBatchesToStore writes batchCount batches, each to a store file of its own, and makes the log begin after them.
func saveBatchesToStore(t *testing.T, options DiskOptions, batchCount int) (last batch.Batch) {
	disk, _, err := OpenDisk(options)
	require.NoError(t, err)
	journal := batchtest.NewJournal()
	for range batchCount {
		last = journal.BuildBatch(batchtest.Write{Key: "key", Value: []byte("value")})
		require.NoError(t, options.Store.Apply(last))
		require.NoError(t, disk.Execute(&consensus.DiskTask{SyncStore: true, Reset: new(last.GetPosition())}))
	}
	require.NoError(t, disk.Close())
	return last
}
