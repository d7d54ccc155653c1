package batch_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/kv"
)

var membership = &batch.Membership{Voters: []batch.Voter{{Name: "a", Region: "east", Address: "a:1"}}}

func buildSampleBatch() (*batchtest.Journal, batch.Batch) {
	journal := batchtest.NewJournal()
	journal.AppendTransaction(
		batch.Entry{Origin: batch.Origin{Session: 7, Sequence: 300}, RequestID: batch.RequestID{1}, RequestResult: batch.RequestResult{Fingerprint: 9}},
		batchtest.Write{Key: "a", Value: []byte("one")}, batchtest.Write{Key: "b", Value: []byte{}})
	journal.AppendTransaction(batch.Entry{CompactCursor: 2})
	journal.AppendTransaction(batch.Entry{}, batchtest.Write{Key: "a"})
	return journal, journal.Seal(membership)
}

func TestParseReturnsWhatWasBuilt(t *testing.T) {
	journal, built := buildSampleBatch()
	parsed, err := batch.Parse(append(bytes.Clone(built.GetBytes()), "next batch"...))
	require.NoError(t, err)
	require.NoError(t, parsed.CheckFollows(batch.Genesis))
	require.Equal(t, batchtest.ClusterID, parsed.GetClusterID())
	require.Equal(t, membership, parsed.GetMembership())
	require.Equal(t, uint64(3), parsed.GetPosition().Cursor)
	require.Equal(t, kv.HashRecord([]byte("b"), journal.Records["b"].Metadata), parsed.GetPosition().Digest)

	entries := slices.Collect(parsed.GetEntries())
	require.Len(t, entries, 3)
	require.Equal(t, batch.Origin{Session: 7, Sequence: 300}, entries[0].Origin)
	require.Equal(t, batch.RequestResult{Cursor: 2, Fingerprint: 9}, entries[0].RequestResult)
	require.Equal(t, batch.RequestID{1}, entries[0].RequestID)
	puts := slices.Collect(entries[0].GetMutations())
	require.Equal(t, []byte("one"), parsed.GetBytes()[puts[0].ValueOffset:][:3])
	require.Equal(t, journal.Records["b"], kv.Record{Key: puts[1].Key, Value: puts[1].Value.Data, Metadata: puts[1].Metadata})
	require.False(t, entries[1].HasMutations())
	require.Equal(t, uint64(2), entries[1].CompactCursor)
	require.False(t, slices.Collect(entries[2].GetMutations())[0].Exists())
}

func TestParseRejectsEveryFlippedBitAndTruncation(t *testing.T) {
	_, built := buildSampleBatch()
	for bit := range built.GetSize() * 8 {
		data := bytes.Clone(built.GetBytes())
		data[bit/8] ^= 1 << (bit % 8)
		_, err := batch.Parse(data)
		require.ErrorIs(t, err, batch.ErrCorrupt, "bit %d", bit)
		_, err = batch.Parse(built.GetBytes()[:bit/8])
		require.ErrorIs(t, err, batch.ErrCorrupt, "size %d", bit/8)
	}
}

func TestParseNamesAnUnknownFormatVersion(t *testing.T) {
	_, built := buildSampleBatch()
	data := bytes.Clone(built.GetBytes())
	data[20] = 99
	_, err := batch.Parse(repairHeader(data))
	require.ErrorContains(t, err, "format version 99")
}

func TestParseNamesAnUnknownFlagOrOutcome(t *testing.T) {
	for _, test := range []struct {
		formatVersion  uint32
		outcome, flags byte
		expected       string
	}{
		{batch.FormatVersion1, 0, 0x80, "entry flag 0x80"},
		{batch.FormatVersion2, 0, 0x80, "entry flag 0x80"},
		{batch.FormatVersion1, byte(batch.OutcomeInvalid), 0, "outcome 11"},
		{batch.FormatVersion2, 200, 0, "outcome 200"},
	} {
		builder := batch.Cluster{FormatVersion: test.formatVersion}.NewBuilder(batchtest.ClusterID, batch.Genesis, 1)
		entryOffset := builder.Seal(nil).GetSize()
		builder.AppendEntry(batch.Entry{}, nil)
		data := builder.Seal(nil).GetBytes()
		data[entryOffset], data[entryOffset+1] = test.outcome, test.flags
		_, err := batch.Parse(repairHeader(data))
		require.ErrorContains(t, err, test.expected)
		require.NotErrorIs(t, err, batch.ErrCorrupt)
	}
}

func TestCheckFollowsRejectsAnotherHistory(t *testing.T) {
	journal, other := batchtest.NewJournal(), batchtest.NewJournal()
	first := journal.BuildBatch(batchtest.Write{Key: "k", Value: []byte("1")})
	otherFirst := other.BuildBatch(batchtest.Write{Key: "k", Value: []byte("2")})
	second := journal.BuildBatch()
	require.NoError(t, second.CheckFollows(first.GetPosition()))
	require.ErrorIs(t, second.CheckFollows(otherFirst.GetPosition()), batch.ErrChainMismatch)
	require.ErrorIs(t, second.CheckFollows(batch.Genesis), batch.ErrChainMismatch)
}

// repairHeader makes the size and hash match data, so that Parse reaches the body.
func repairHeader(data []byte) []byte {
	if len(data) >= batch.HeaderSize {
		binary.LittleEndian.PutUint32(data[16:], uint32(len(data)))
		hash := xxh3.Hash128(data[16:]).Bytes()
		copy(data, hash[:])
	}
	return data
}

func FuzzParse(f *testing.F) {
	_, built := buildSampleBatch()
	f.Add(built.GetBytes())
	f.Add(batchtest.NewJournal().BuildBatch(batchtest.Write{Key: "k", Value: []byte("v")}).GetBytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := batch.Parse(repairHeader(bytes.Clone(data)))
		if err != nil {
			return
		}
		if parsedMembership := parsed.GetMembership(); parsedMembership != nil {
			require.Contains(t, parsedMembership.Voters, parsedMembership.GetWriter())
		}
		for entry := range parsed.GetEntries() {
			for mutation := range entry.GetMutations() {
				require.NoError(t, kv.ValidateKey(mutation.Key))
				require.True(t, bytes.HasPrefix(parsed.GetBytes()[mutation.ValueOffset:], mutation.Value.Data))
			}
		}
	})
}
