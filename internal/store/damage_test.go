package store_test

import (
	"bytes"
	"math"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
)

func configureVoter(options *store.Options) { options.MayHoldLastCopy = true }

func (f *fixture) corruptText(path, text string) {
	data, err := vfs.ReadFile(f.disk, path)
	require.NoError(f.t, err)
	require.Contains(f.t, string(data), text)
	require.NoError(f.t, f.disk.FlipBit(path, 8*uint64(bytes.Index(data, []byte(text)))))
}

func (f *fixture) truncateFile(path string) {
	file, err := f.disk.OpenFile(path, vfs.ModeWrite)
	require.NoError(f.t, err)
	require.NoError(f.t, file.Truncate(0))
	require.NoError(f.t, file.Sync())
	require.NoError(f.t, file.Close())
}

// newFixtureWithCompactedMarker returns a voter's store that has a checkpoint, and the values file that holds markerValue.
func newFixtureWithCompactedMarker(t *testing.T) (f *fixture, path string) {
	f = newFixtureWithMarker(t, configureVoter)
	f.runRandomLoad(200)
	f.syncStore()
	paths := f.disk.FindText(markerValue)
	path = paths[len(paths)-1]
	require.True(t, strings.HasSuffix(path, ".values"), path)
	return f, path
}

func TestRecoveryNeedsNoFileWhoseDamageWasFound(t *testing.T) {
	readValue := func(f *fixture) {
		_, err := f.Get([]byte("marker"), store.HeadCursor, nil)
		require.ErrorIs(f.t, err, store.ErrValueMissing)
	}
	scrub := func(f *fixture) { f.ScrubValues(t.Context(), rate.Inf) }
	verifyFiles := func(f *fixture) {
		_, err := f.VerifyFiles(t.Context())
		require.NoError(f.t, err)
	}
	for name, test := range map[string]struct {
		corruptText string
		findDamage  func(*fixture)
	}{
		"read of a current value":              {markerValue, readValue},
		"scrub of a current value":             {markerValue, scrub},
		"verification of a current value":      {markerValue, verifyFiles},
		"scrub of an overwritten value":        {"overwritten", scrub},
		"verification of an overwritten value": {"overwritten", verifyFiles},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(1)
			f, peer := newFixture(t, m), newFixture(t, m)
			m.appendPut("marker", "overwritten")
			m.appendPut("marker", markerValue)
			m.appendPut("same file", "value")
			f.applyAll()
			f.syncStore()
			m.appendPut("next file", "value")
			f.applyAll()
			f.syncStore()
			peer.applyAll()

			f.corruptText(f.listFiles(".log")[0], test.corruptText)
			test.findDamage(f)
			f.fillFrom(peer, math.MaxInt)
			require.NoError(t, f.Close())
			f.cutPower()
			require.Equal(t, m.getLastIndex(), f.GetHead().Index)
			m.verifyState(t, f.Reader, f.GetHead().Cursor)
		})
	}
}

func TestVerificationReplacesCorruptCheckpoint(t *testing.T) {
	f, _ := newFixtureWithCompactedMarker(t)
	checkpoints := f.listFiles(".checkpoint")
	missingCount, err := f.VerifyFiles(t.Context())
	require.NoError(t, err)
	require.Zero(t, missingCount)
	require.Equal(t, checkpoints, f.listFiles(".checkpoint"), "an intact checkpoint stays")

	f.corruptText(checkpoints[0], "marker")
	_, err = f.VerifyFiles(t.Context())
	require.NoError(t, err)
	f.cutPower()
	require.Equal(t, f.model.getLastIndex(), f.GetHead().Index)
	f.verifyStore()
}

func TestVerificationFindsCorruptFooterOfCopiedValues(t *testing.T) {
	peer := newFixtureWithMarker(t)
	f := newFixture(t, peer.model, configureVoter)
	f.installFrom(peer)
	f.syncStore()
	f.fillFrom(peer, math.MaxInt)
	f.syncStore()
	checkpoints := f.listFiles(".checkpoint")
	_, err := f.VerifyFiles(t.Context())
	require.NoError(t, err)
	require.Equal(t, checkpoints, f.listFiles(".checkpoint"), "an intact footer needs no checkpoint")

	path := f.disk.FindText(markerValue)[0]
	data, err := vfs.ReadFile(f.disk, path)
	require.NoError(t, err)
	require.NoError(t, f.disk.FlipBit(path, 8*uint64(bytes.LastIndex(data, []byte("marker")))))
	missingCount, err := f.VerifyFiles(t.Context())
	require.NoError(t, err)
	require.Zero(t, missingCount)
	f.cutPower()
	require.True(t, f.GetHead().IsComplete())
}

func TestReadThroughTheMappingDoesNotCancelARepair(t *testing.T) {
	f, path := newFixtureWithCompactedMarker(t)
	readMarker := func() {
		_, err := f.Get([]byte("marker"), store.HeadCursor, nil)
		require.NoError(t, err)
	}
	readMarker()
	require.NoError(t, f.disk.Remove(path))
	missingCount, err := f.VerifyFiles(t.Context())
	require.NoError(t, err)
	require.Positive(t, missingCount)
	readMarker()
	require.EqualValues(t, missingCount, f.GetHead().MissingCount)
}

func TestVoterVerifiesItsValuesInRecovery(t *testing.T) {
	for name, damageFile := range map[string]func(*fixture, string){
		"truncated":  (*fixture).truncateFile,
		"corrupt":    func(f *fixture, path string) { f.corruptText(path, markerValue) },
		"unreadable": func(f *fixture, path string) { f.disk.SetUnreadable(path, 0, syscall.EIO) },
	} {
		t.Run(name, func(t *testing.T) {
			f, path := newFixtureWithCompactedMarker(t)
			f.reopenStore()
			require.True(t, f.GetHead().IsComplete())
			damageFile(f, path)
			f.reopenStore()
			require.False(t, f.GetHead().IsComplete())
		})
	}
}

func TestSnapshotDoesNotHideCorruptValue(t *testing.T) {
	f, peer := newFixtureWithMarker(t), newFixtureWithMarker(t)
	corruptMarker(f)
	f.ScrubValues(t.Context(), rate.Inf)
	f.installFrom(peer)
	require.Equal(t, int64(1), f.GetHead().MissingCount)
}

func TestReadErrorInRecoveryRemovesNoFile(t *testing.T) {
	for _, extension := range []string{".checkpoint", ".log"} {
		t.Run(extension, func(t *testing.T) {
			f, _ := newFixtureWithCompactedMarker(t)
			paths, candidates := f.disk.ListFiles(), f.listFiles(extension)
			f.disk.SetUnreadable(candidates[len(candidates)-1], 0, syscall.EIO)
			f.reopenStore()
			require.Less(t, f.GetHead().Index, f.model.getLastIndex())
			f.clock.Advance(2 * time.Hour)
			f.maintainUntilIdle()
			require.Equal(t, paths, f.disk.ListFiles())
			require.ErrorIs(t, f.RetryRecovery(), syscall.EIO)

			f.disk.Heal()
			require.NoError(t, f.RetryRecovery())
			require.Equal(t, f.model.getLastIndex(), f.GetHead().Index)
			f.verifyStore()
			f.runRandomLoad(100)
			require.Positive(t, f.GetStats().CheckpointCount)
			f.syncStore()
			f.cutPower()
			require.Equal(t, f.model.getLastIndex(), f.GetHead().Index)
			f.verifyStore()
		})
	}
}

func TestBatchesOfAnotherStoreAreNeverReturned(t *testing.T) {
	m := newModel(1)
	f := newFixture(t, m)
	for _, value := range []string{"a", "b", "c", "d"} {
		require.NoError(t, f.Apply(m.appendPut("key", value)))
		f.syncStore()
	}
	require.Equal(t, m.batches[1].GetSize(), m.batches[2].GetSize())
	paths := f.listFiles(".log")
	require.NoError(t, f.disk.Rename(paths[2], paths[1]))
	_, err := f.ReadBatches(1, math.MaxInt)
	require.ErrorIs(t, err, store.ErrTrimmed)
}

func TestBatchesOfTruncatedOrLostFileAreTrimmed(t *testing.T) {
	for name, damageFile := range map[string]func(*fixture, string){
		"truncated": (*fixture).truncateFile,
		"lost":      func(f *fixture, path string) { require.NoError(f.t, f.disk.Remove(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureWithMarker(t)
			damageFile(f, f.listFiles(".log")[0])
			_, err := f.ReadBatches(0, math.MaxInt)
			require.ErrorIs(t, err, store.ErrTrimmed)
			f.maintainUntilIdle()
			require.Equal(t, uint64(1), f.GetHead().TrimIndex)
		})
	}
}

func TestStoreOpensOnDiskThatFailsEveryChange(t *testing.T) {
	f := newFixtureWithMarker(t)
	const unfinishedPath = "store/0000000003.log.tmp"
	require.NoError(t, vfs.ReplaceFile(f.disk, unfinishedPath, []byte("unfinished")))
	f.disk.SetHook(func(faultfs.Operation, string) error { return syscall.EIO })
	f.reopenStore()
	f.verifyStore()
	_, err := f.Sync()
	require.ErrorIs(t, err, syscall.EIO)

	f.disk.Heal()
	f.syncStore()
	require.NotContains(t, f.disk.ListFiles(), unfinishedPath)
}
