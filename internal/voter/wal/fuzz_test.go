package wal

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/platform/vfs"
)

// FuzzRecovery overwrites part of a segment. With fixesChecksums it then makes
// every header valid again, so that arbitrary field values reach recovery.
func FuzzRecovery(f *testing.F) {
	disk, l := createLog(f, 1)
	for range 3 {
		appendConfirmed(f, l, 2)
	}
	require.NoError(f, l.Append(buildBatches(l.GetSynced(), 1, 2, make([]byte, largeValueSize))))
	require.NoError(f, l.Append(nil))
	paths := disk.ListFiles()
	for _, offset := range []uint16{0, 24, 80, 120, 136, 140, 141, payloadOffset + 16} {
		f.Add(uint8(0), 2*vfs.BlockSize+offset, []byte{0xff, 0xff, 0xff, 0xff}, true)
		f.Add(uint8(2), 2*vfs.BlockSize+offset, []byte{0xff, 0xff, 0xff, 0xff}, true)
		f.Add(uint8(2), offset, []byte{1}, offset%16 == 8)
	}
	f.Fuzz(func(t *testing.T, pathIndex uint8, offset uint16, patch []byte, fixesChecksums bool) {
		clone, path := disk.Clone(1), paths[int(pathIndex)%len(paths)]
		overwriteFile(t, clone, path, int(offset), patch)
		content, err := vfs.ReadFile(clone, path)
		require.NoError(t, err)
		for block := content; fixesChecksums && len(block) >= vfs.BlockSize; block = block[vfs.BlockSize:] {
			binary.LittleEndian.PutUint64(block[checksumOffset:], computeChecksum(block, l.salt))
		}
		overwriteFile(t, clone, path, 0, content)

		_, recovered := openLog(t, clone)
		grown, err := vfs.ReadFile(clone, path)
		require.NoError(t, err)
		require.LessOrEqual(t, len(grown), len(content)+2*vfs.BlockSize)
		last := recovered.Base
		for _, b := range recovered.Batches {
			require.NoError(t, b.CheckFollows(last))
			last = b.GetPosition()
		}
	})
}
