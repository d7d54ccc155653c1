package voter

import (
	"crypto/rand"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/node/config"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/faultfs"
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
	require.Equal(t, encodeState(withoutProof), encodeState(withProof)[:sizeWithoutProof])
	for _, state := range []consensus.State{withoutProof, withProof} {
		decoded, isValid := decodeState(encodeState(state))
		require.True(t, isValid)
		require.Equal(t, state, decoded)
	}
}
