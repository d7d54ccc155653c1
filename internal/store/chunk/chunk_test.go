package chunk

import (
	"errors"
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
	decoder := NewDecoder(10, func(uint32) bool { return true })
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
		encoder := Encoder{buffer: append(make([]byte, frameHeaderSize), items...)}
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
