package batch_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
)

const checksumSize, sizeFieldEnd = 16, 20

// resealBytes corrects the size and the checksum of data, as a forger would.
func resealBytes(data []byte) []byte {
	binary.LittleEndian.PutUint32(data[checksumSize:], uint32(len(data)))
	checksum := xxh3.Hash128(data[checksumSize:]).Bytes()
	copy(data, checksum[:])
	return data
}

func TestSecureHashDetectsAValueWithTheSameChecksum(t *testing.T) {
	genuineValue, forgedValue := batchtest.NewCollidingValues(1000)
	genuine, forged := sealChanges("author", newPutChange("k", genuineValue, nil)), sealChanges("author", newPutChange("k", forgedValue, nil))
	require.Equal(t, genuine.GetPosition(), forged.GetPosition())
	require.NotEqual(t, genuine.GetSecureHash(), forged.GetSecureHash())
}

func TestSecureHashIsIndependentOfEncodings(t *testing.T) {
	value := bytes.Repeat([]byte("policy "), 100)
	plain, compressed := sealChanges("author", newPutChange("k", value, nil)), sealChanges("author", newPutChange("k", value, compression.CompressValue(value)))
	require.Equal(t, plain.GetSecureHash(), compressed.GetSecureHash())
	require.Equal(t, []kv.SecureHash{kv.ComputeSecureHash(value)}, compressed.GetValueHashes())

	undecodable := sealChanges("author", newPutChange("k", value, []byte{1, 2, 3}))
	require.NotEqual(t, plain.GetSecureHash(), undecodable.GetSecureHash())
	require.Equal(t, []kv.SecureHash{{}}, undecodable.GetValueHashes())

	edits, bases := buildEdits(100, 15<<10)
	for _, packed := range [][]byte{edits.Pack(), edits.PackWhole()} {
		unpacked, err := batch.Unpack(packed, newBaseReader(bases))
		require.NoError(t, err)
		var readers sync.WaitGroup
		for range 4 {
			readers.Go(func() { assert.Equal(t, edits.GetSecureHash(), unpacked.GetSecureHash()) })
		}
		readers.Wait()
		for i, change := range unpacked.GetChangeSet().Changes {
			require.Equal(t, kv.ComputeSecureHash(change.Value.Data), unpacked.GetValueHashes()[i])
		}
	}
}

func TestSecureHashCoversEveryByteInEveryFormatVersion(t *testing.T) {
	for version := uint32(batch.FormatVersion1); version <= batch.LatestFormatVersion; version++ {
		journal := batchtest.NewVersion1Journal()
		journal.Upgrade(version)
		journal.BuildBatch(batchtest.Write{Key: "deleted", Value: []byte("x")})
		if version >= batch.FormatVersion2 {
			journal.ChangeState(clusterstate.Change{Table: clusterstate.Settings, Key: "setting", Value: "on"})
		}
		entry := batch.Entry{RequestID: batch.RequestID{1}, CompactCursor: 1, Author: []byte("author"), Reason: []byte("reason")}
		journal.AppendTransaction(entry, batchtest.Write{Key: "deleted"}, batchtest.Write{Key: "empty", Value: []byte{}}, batchtest.Write{Key: "k", Value: []byte("value")})
		journal.AppendTransaction(entry)
		genuine := journal.Seal(&batch.Membership{Voters: []batch.Voter{{Name: "voter"}}})
		forgeries := map[[32]byte]string{genuine.GetSecureHash(): "no change"}
		for bitIndex := 8 * sizeFieldEnd; bitIndex < 8*genuine.GetSize(); bitIndex++ {
			data := bytes.Clone(genuine.GetBytes())
			data[bitIndex/8] ^= 1 << (bitIndex % 8)
			if forged, err := batch.Parse(resealBytes(data)); err == nil {
				require.Empty(t, forgeries[forged.GetSecureHash()], "version %d, bit %d", version, bitIndex)
				forgeries[forged.GetSecureHash()] = fmt.Sprint("bit ", bitIndex)
			}
		}
		require.Greater(t, len(forgeries), 1000)
	}
}

func TestDeltaWithAPaddedSizeIsRefused(t *testing.T) {
	edits, bases := buildEdits(1, 200)
	packed := edits.Pack()
	var deltaOffset int
	require.NoError(t, batch.VisitDeltas(packed, func(mutation *batch.Mutation, _ batch.Delta) { deltaOffset = mutation.ValueOffset }))
	padded := slices.Insert(bytes.Clone(packed), deltaOffset, 0)
	padded[deltaOffset-1] |= 0x80
	padded[bytes.Index(padded, []byte("key0/deleted"))-5]++ // The size of the entry's mutations precedes that of the first key.
	_, err := batch.Unpack(resealBytes(padded), newBaseReader(bases))
	require.ErrorContains(t, err, "padded")
}

func TestDeltasOfFormatVersion4KeepTheirVersion(t *testing.T) {
	journal := batchtest.NewVersion1Journal()
	journal.Upgrade(batch.FormatVersion4)
	value, _ := batchtest.NewCollidingValues(4 << 10)
	journal.BuildBatch(batchtest.Write{Key: "k", Value: value})
	base := journal.Records["k"]
	edit := journal.BuildBatch(batchtest.Write{Key: "k", Value: slices.Concat(value, []byte("edit")), Base: base})
	require.Equal(t, uint32(batch.FormatVersion4|1<<30), binary.LittleEndian.Uint32(edit.Pack()[sizeFieldEnd:]))
	unpacked, err := batch.Unpack(edit.Pack(), newBaseReader(map[string]kv.Record{"k": base}))
	require.NoError(t, err)
	require.Equal(t, edit.GetBytes(), unpacked.GetBytes())
	require.Nil(t, unpacked.GetValueHashes())
}
