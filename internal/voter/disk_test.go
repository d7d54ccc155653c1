package voter

import (
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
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
	"github.com/dosmark/tidemark/internal/voter/wal"
)

func TestBlankAndDamagedDisksAreMarkedUntilFormatted(t *testing.T) {
	const valueSize = 1 << 20
	fs := faultfs.NewMemory(1)
	s, err := store.Open(store.Options{FS: fs, Directory: "/store", Clock: &clock.Manual{}, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	options := DiskOptions{FS: fs, Store: s, Config: &config.Voter{Cluster: "test", Common: config.Common{Name: "a", DataDirectory: "/data"}}}
	recoverState := func(tasks ...consensus.DiskTask) consensus.State {
		disk, recovered, err := OpenDisk(options)
		require.NoError(t, err)
		for _, task := range tasks {
			require.NoError(t, disk.Execute(&task))
		}
		require.NoError(t, disk.Close())
		return recovered.State
	}
	require.True(t, recoverState().LostData)
	require.True(t, recoverState().LostData, "the mark must survive a restart")
	require.NoError(t, FormatDisk(options))

	voted := consensus.State{Epoch: 1, Vote: batch.Incarnation{7}}
	incompressible := make([]byte, valueSize)
	rand.Read(incompressible)
	value := batchtest.NewJournal().BuildBatch(batchtest.Write{Key: "key", Value: incompressible})
	require.Zero(t, recoverState(consensus.DiskTask{State: &voted, Batches: []batch.Batch{value}}, consensus.DiskTask{}))
	require.Equal(t, voted, recoverState())

	for _, path := range fs.ListFiles() {
		if strings.HasSuffix(path, ".wal") {
			require.NoError(t, fs.FlipBit(path, 8*valueSize/2))
		}
	}
	require.True(t, recoverState().LostData)
	require.ErrorIs(t, FormatDisk(options), wal.ErrFormatted)
}

func TestAdmissionProofOnlyExtendsTheEncodedState(t *testing.T) {
	const sizeWithoutProof = 41
	withoutProof := consensus.State{Epoch: 3, Vote: batch.Incarnation{1}, Incarnation: batch.Incarnation{2}}
	withProof := withoutProof
	withProof.AdmissionProof = batch.Position{Epoch: 3, Index: 4, Cursor: 5, Digest: 6, Hash: batch.Hash{7}}
	for _, state := range []consensus.State{withoutProof, withProof} {
		for _, watermark := range []batch.Position{{}, {Epoch: 3, Index: 8, Cursor: 9, Digest: 10, Hash: batch.Hash{11}}} {
			encoded := encodeState(state, watermark)
			require.Equal(t, encodeState(withoutProof, batch.Position{}), encoded[:sizeWithoutProof])
			decoded, decodedWatermark, isValid := decodeState(encoded)
			require.True(t, isValid)
			require.Equal(t, state, decoded)
			require.Equal(t, watermark, decodedWatermark)
		}
	}
}

// Earlier releases refuse an identity file with another version than 1, or a batch of an unknown version in the store.
func TestPowerLossAtAnyStepOfAnUpgradeLeavesItsVersionWhereEarlierReleasesCheckIt(t *testing.T) {
	journal := batchtest.NewVersion1Journal()
	batches := []batch.Batch{journal.BuildBatch(batchtest.Write{Key: "before", Value: []byte("value")})}
	for _, version := range []uint32{batch.FormatVersion2, batch.FormatVersion3} {
		journal.Upgrade(version)
		batches = append(batches, journal.Seal(nil))
	}
	for failedCallIndex := 0; ; failedCallIndex++ {
		fs := faultfs.NewMemory(uint64(failedCallIndex))
		options := openOptions(t, fs)
		require.NoError(t, FormatDisk(options))
		disk, _, err := OpenDisk(options)
		require.NoError(t, err)
		var callCount atomic.Int64
		fs.SetHook(func(faultfs.Operation, string) error {
			if callCount.Add(1) > int64(failedCallIndex) {
				return syscall.EIO
			}
			return nil
		})
		for _, b := range batches {
			if err = errors.Join(err, disk.Execute(&consensus.DiskTask{Batches: []batch.Batch{b}, IsShipped: true})); err == nil {
				require.NoError(t, options.Store.Apply(b))
				err = disk.Execute(&consensus.DiskTask{})
			}
		}
		fs.SetHook(func(faultfs.Operation, string) error { return nil })
		require.NoError(t, fs.CutPower(faultfs.OutcomeRandom))
		if err == nil {
			require.EqualValues(t, wal.FormatVersion, readIdentityVersion(t, fs), "earlier builds of format version 3 must open the log after the upgrade")
		}

		options = openOptions(t, fs)
		checkedVersion := max(readIdentityVersion(t, fs), options.Store.GetHead().FormatVersion)
		_, recovered, openErr := OpenDisk(options)
		require.NoError(t, openErr)
		require.False(t, recovered.State.LostData)
		for _, b := range recovered.Batches {
			require.LessOrEqual(t, b.GetFormatVersion(), checkedVersion, "failed call %d", failedCallIndex)
			require.LessOrEqual(t, b.GetFormatVersion(), max(readIdentityVersion(t, fs), options.Store.GetHead().FormatVersion), "after the recovery")
		}
		if err == nil {
			require.Len(t, recovered.Batches, len(batches))
			return
		}
	}
}

func openOptions(t *testing.T, fs *faultfs.Memory) DiskOptions {
	s, err := store.Open(store.Options{FS: fs, Directory: "/store", Clock: &clock.Manual{}, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	return DiskOptions{FS: fs, Store: s, Config: &config.Voter{Cluster: "test", Common: config.Common{Name: "a", DataDirectory: "/data"}}}
}

func readIdentityVersion(t *testing.T, fs *faultfs.Memory) (version uint32) {
	data, err := vfs.ReadFile(fs, "/data/wal/identity")
	require.NoError(t, err)
	_, err = fmt.Sscanf(string(data), `{"format_version":%d,`, &version)
	require.NoError(t, err)
	return version
}

func TestIdentityHasTheVersionOfAnUnsavedUpgradeOnlyWhileTheLogHasItsBatch(t *testing.T) {
	journal := batchtest.NewVersion1Journal()
	saved := journal.BuildBatch(batchtest.Write{Key: "before", Value: []byte("value")})
	journal.Upgrade(batch.FormatVersion3)
	unsaved := []batch.Batch{journal.Seal(nil), journal.Seal(nil)}
	for name, task := range map[string]*consensus.DiskTask{
		"truncation": {TruncateAfter: new(saved.GetIndex())},
		"reset":      {Reset: new(saved.GetPosition())},
	} {
		fs := faultfs.NewMemory(0)
		options := openOptions(t, fs)
		require.NoError(t, FormatDisk(options))
		disk, _, err := OpenDisk(options)
		require.NoError(t, err)
		require.NoError(t, disk.Execute(&consensus.DiskTask{Batches: []batch.Batch{saved}}))
		require.NoError(t, options.Store.Apply(saved))
		require.NoError(t, disk.Execute(&consensus.DiskTask{}))
		require.NoError(t, disk.Execute(&consensus.DiskTask{Batches: unsaved}))
		require.NoError(t, disk.Execute(&consensus.DiskTask{TruncateAfter: new(unsaved[0].GetIndex())}))
		require.EqualValues(t, batch.FormatVersion3, readIdentityVersion(t, fs), name)
		require.NoError(t, disk.Execute(task))
		require.EqualValues(t, wal.FormatVersion, readIdentityVersion(t, fs), name)
	}
}
