package chunk

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/store/index"
	"github.com/dosmark/tidemark/internal/store/requests"
)

var (
	sampleRevision = index.Revision{
		Version: 5, CreateVersion: 3, PutCount: 2, ValueHash: kv.HashValue([]byte("value")),
		Location:  index.Location{Segment: 7, Offset: 100},
		ValueSize: 5,
	}
	sampleRequest = requests.Entry{ID: batch.RequestID{1}, RequestResult: batch.RequestResult{Cursor: 5, Fingerprint: 9}}
)

// encodeSample returns a snapshot of keys, whose header has the digest of digestKeys.
func encodeSample(keys, digestKeys []string) []byte {
	header := Header{Position: batch.Position{Index: 2, Cursor: 5}, Membership: &batch.Membership{Voters: []batch.Voter{{Name: "a"}}}}
	state := new(clusterstate.State).ApplyChanges(clusterstate.Change{Table: clusterstate.Roster, Key: "r", Value: "1"})
	header.Cluster, header.Position.Digest = batch.Cluster{FormatVersion: batch.LatestFormatVersion, State: state}, state.GetDigest()
	for _, key := range digestKeys {
		header.Position.Digest += kv.HashRecord([]byte(key), sampleRevision.GetMetadata(0))
	}
	encoder := NewEncoder(header)
	for _, key := range keys {
		encoder.AppendKey([]byte(key), sampleRevision, 0)
	}
	encoder.AppendRequest(&sampleRequest, nil, requests.Retention{})
	encoder.AppendEnd(4, 0)
	return encoder.SealChunk()
}

func decodeSnapshot(data []byte) (Snapshot, error) {
	decoder := NewDecoder(10, 1, func(uint32) bool { return true })
	_ = decoder.AddChunk(data) // GetSnapshot repeats the error.
	return decoder.GetSnapshot()
}

func TestRoundTrip(t *testing.T) {
	keys := []string{"a", "ab", "ac", "b"}
	snapshot, err := decodeSnapshot(encodeSample(keys, keys))
	require.NoError(t, err)
	for _, key := range keys {
		require.Equal(t, sampleRevision, snapshot.Index.Get([]byte(key), 5))
	}
	result, _ := snapshot.Requests.Lookup(sampleRequest.ID)
	require.Equal(t, sampleRequest.RequestResult, result)
	require.EqualValues(t, 4, snapshot.Requests.GetEvictedCursor())
	require.Equal(t, "a", snapshot.Membership.GetWriter().Name)
}

func TestDecoderRejectsInconsistentKeys(t *testing.T) {
	_, err := decodeSnapshot(encodeSample([]string{"a"}, []string{"a", "b"}))
	require.ErrorContains(t, err, "digest")
	for _, keys := range [][]string{{"b", "a"}, {"a", "a"}, {"ab", "a"}, {""}} {
		_, err = decodeSnapshot(encodeSample(keys, keys))
		require.ErrorContains(t, err, "not greater")
	}
}

// encodeKeyChunks returns a snapshot with one chunk for each list of keys. With sharesPrefixes, a
// chunk's first key is encoded against the last of the previous one, as earlier releases do.
func encodeKeyChunks(keyLists [][]string, sharesPrefixes bool) (chunks [][]byte) {
	header := Header{Position: batch.Position{Index: 2, Cursor: 5}, Cluster: batch.Cluster{FormatVersion: batch.FormatVersion3}}
	for _, key := range slices.Concat(keyLists...) {
		header.Position.Digest += kv.HashRecord([]byte(key), sampleRevision.GetMetadata(7))
	}
	encoder := NewEncoder(header)
	for _, keys := range keyLists {
		previousKey := encoder.previousKey
		chunks = append(chunks, encoder.SealChunk())
		if sharesPrefixes {
			encoder.previousKey = previousKey
		}
		for _, key := range keys {
			encoder.AppendKey([]byte(key), sampleRevision, 7)
		}
	}
	encoder.AppendEnd(4, 0)
	return append(chunks, encoder.SealChunk())
}

func decodeInParallel(chunks [][]byte) (Snapshot, error) {
	decoder := NewDecoder(10, 4, func(uint32) bool { return true })
	_ = decoder.AddChunks(chunks) // GetSnapshot repeats the error.
	return decoder.GetSnapshot()
}

func TestParallelDecodingYieldsEveryKeyInOrder(t *testing.T) {
	var keys []string
	for number := range 20_000 {
		keys = append(keys, fmt.Sprintf("key/%05d", number))
	}
	for _, chunkLength := range []int{1, 100, 3000} {
		for _, sharesPrefixes := range []bool{false, true} {
			snapshot, err := decodeInParallel(encodeKeyChunks(slices.Collect(slices.Chunk(keys, chunkLength)), sharesPrefixes))
			require.NoError(t, err)
			var scanned []string
			snapshot.Index.Scan(&index.Interval{}, 5, false, len(keys), func(key []byte, revision *index.Revision) {
				if *revision == snapshot.Index.Get(key, 5) && snapshot.Index.GetLease(key, revision) == 7 {
					scanned = append(scanned, string(key))
				}
			})
			require.Equal(t, keys, scanned)
			require.EqualValues(t, len(keys), snapshot.Index.GetTotals().Live.Count)
			require.Equal(t, snapshot.Index.GetTotals().Live, snapshot.Index.GetSegmentUsage(sampleRevision.Location.Segment).Usage)
		}
	}
}

func TestParallelDecodingRejectsChunksWhoseKeysOverlap(t *testing.T) {
	for _, keyLists := range [][][]string{{{"a", "c"}, {"b", "d"}}, {{"a", "b"}, {"b"}}, {{"b"}, {}, {"a"}}} {
		_, err := decodeInParallel(encodeKeyChunks(keyLists, false))
		require.ErrorContains(t, err, "not greater")
	}
}

func TestNewerFormatVersionIsNotCorruption(t *testing.T) {
	encoder := NewEncoder(Header{Cluster: batch.Cluster{FormatVersion: 99}})
	_, err := decodeSnapshot(encoder.SealChunk())
	require.ErrorContains(t, err, "format version 99")
	require.NotErrorIs(t, err, ErrCorrupt)
}

// FuzzDecoder seals its input with a valid checksum, so that it reaches the item parser.
func FuzzDecoder(f *testing.F) {
	keys := []string{"a", "ab", "b"}
	f.Add(encodeSample(keys, keys)[frameHeaderSize:])
	f.Fuzz(func(t *testing.T, items []byte) {
		if first, rest, err := Split(items); err == nil {
			require.Equal(t, items, slices.Concat(first, rest))
		}
		encoder := Encoder{Items: Items{buffer: append(make([]byte, frameHeaderSize), items...)}}
		snapshot, err := decodeSnapshot(encoder.SealChunk())
		if err != nil {
			require.True(t, errors.Is(err, ErrCorrupt) || errors.Is(err, wire.ErrUnsupported), err)
			return
		}
		digest := snapshot.Cluster.State.GetDigest()
		snapshot.Index.Scan(&index.Interval{}, snapshot.Position.Cursor, false, len(items), func(key []byte, revision *index.Revision) {
			require.Equal(t, *revision, snapshot.Index.Get(key, snapshot.Position.Cursor))
			digest += kv.HashRecord(key, revision.GetMetadata(0))
		})
		require.Equal(t, snapshot.Position.Digest, digest)
	})
}
