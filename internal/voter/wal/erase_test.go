package wal

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
)

// TestTrimmedPayloadsAreErasedAndOthersKept ends a random workload with the heartbeats
// of an idle cluster, which reuse few of the segments.
func TestTrimmedPayloadsAreErasedAndOthersKept(t *testing.T) {
	const secret = "hunter2-"
	rapid.Check(t, func(r *rapid.T) {
		disk, l := createLog(t, rapid.Uint64().Draw(r, "seed"))
		var expected []batch.Batch
		appendValue := func(value []byte) {
			batches := buildBatches(l.GetSynced(), 1, 1, value)
			require.NoError(r, l.AppendShipped(batches))
			expected = append(expected, batches...)
		}
		recoverLog := func(*rapid.T) {
			require.NoError(r, disk.CutPower(faultfs.OutcomeRandom))
			var recovered Recovered
			l, recovered = openLog(t, disk)
			require.False(r, recovered.Damaged)
			require.Equal(r, append([]batch.Batch{}, expected[recovered.Base.Index:]...), append([]batch.Batch{}, recovered.Batches...))
		}
		r.Repeat(map[string]func(*rapid.T){
			"appendAndTrim": func(r *rapid.T) {
				for range rapid.IntRange(1, 2*eraseDelay).Draw(r, "count") {
					appendValue(bytes.Repeat([]byte(secret), rapid.IntRange(1, 1200).Draw(r, "repeatCount")))
					l.Trim(l.GetBase().Index + rapid.Uint64Range(0, 2).Draw(r, "trimLength"))
				}
			},
			"confirm":  func(r *rapid.T) { require.NoError(r, l.Append(nil)) },
			"cutPower": recoverLog,
		})
		for range eraseDelay + 2*len(l.segments.eraser.extents) + 2 {
			appendValue(nil)
			l.Trim(l.GetSynced().Index)
		}
		require.Empty(r, disk.FindText(secret))
		recoverLog(r)
	})
}

// An idle voter writes 600 frames between two trims. The burst and the frames are both a 32nd of the largest case.
func TestBurstIsErasedWithinFourTrims(t *testing.T) {
	const secret, scale = "hunter2-", 32
	disk := faultfs.NewMemory(1)
	options := getOptions(disk)
	options.SegmentSize = DefaultSegmentSize
	l, _, err := Open(options)
	require.NoError(t, err)
	require.NoError(t, l.Append(buildBatches(l.GetSynced(), 1, maxSpareCount, drawValue(DefaultSegmentSize/scale))))
	require.NoError(t, l.Append(buildBatches(l.GetSynced(), 1, 1, []byte(secret))))
	require.NotEmpty(t, disk.FindText(secret))
	for range 4 {
		for range 600 / scale {
			require.NoError(t, l.Append(buildBatches(l.GetSynced(), 1, 1, nil)))
		}
		l.Trim(l.GetSynced().Index)
	}
	require.Empty(t, disk.FindText(secret))
}
