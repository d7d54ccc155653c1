package wal

import (
	"bytes"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/vfs"
)

const (
	testSegmentSize  = 5 * vfs.BlockSize // The last block only names the next segment.
	firstSegmentPath = "wal/00000000.wal"
	identityPath     = "wal/identity"
)

var initialState = []byte("formatted")

func getOptions(fs vfs.FS) Options {
	return Options{FS: fs, Directory: "wal", Identity: Identity{"cluster", "a"}, Salt: 1, SegmentSize: testSegmentSize}
}

// openLog uses another salt than createLog, as a caller with a random salt would.
func openLog(t testing.TB, fs vfs.FS) (*Log, Recovered) {
	t.Helper()
	options := getOptions(fs)
	options.DiscardsUnreadable = true
	options.Salt++
	inspected, inspectErr := Inspect(options)
	l, recovered, err := Open(options)
	require.NoError(t, err)
	if inspectErr == nil {
		require.Equal(t, inspected, recovered)
	}
	require.Equal(t, l.getDiskID(), recovered.Disk)
	recovered.Disk = 0 // Callers compare the content.
	return l, recovered
}

func createLog(t testing.TB, seed uint64) (*faultfs.Memory, *Log) {
	t.Helper()
	disk := faultfs.NewMemory(seed)
	require.NoError(t, Format(getOptions(disk), initialState))
	l, _ := openLog(t, disk)
	return disk, l
}

// buildBatches returns count batches after previous, each with one put of value.
func buildBatches(previous batch.Position, epoch uint64, count int, value []byte) []batch.Batch {
	builder := batch.NewBuilder(batchtest.ClusterID, previous, epoch)
	var batches []batch.Batch
	for range count {
		version := builder.GetCursor() + 1
		record := kv.Record{Key: fmt.Append(nil, version), Value: value, Metadata: kv.Metadata{}.ApplyPut(version, value)}
		builder.AppendEntry(batch.Entry{RequestResult: batch.RequestResult{Cursor: version}}, []batch.Change{{Record: record}})
		batches = append(batches, builder.Seal(nil))
	}
	return batches
}

func appendConfirmed(t testing.TB, l *Log, count int) []batch.Batch {
	t.Helper()
	batches := buildBatches(l.GetSynced(), max(l.GetSynced().Epoch, 1), count, bytes.Repeat([]byte("v"), 2000))
	require.NoError(t, l.Append(batches))
	require.NoError(t, l.Append(nil))
	return batches
}

func runWithEachOutcome(t *testing.T, test func(t *testing.T, outcome faultfs.Outcome)) {
	for outcome := faultfs.OutcomePersist; outcome <= faultfs.OutcomeVolatile; outcome++ {
		t.Run(fmt.Sprint("outcome ", outcome), func(t *testing.T) { test(t, outcome) })
	}
}

func TestRecoveryReturnsOnlyConfirmedBatches(t *testing.T) {
	options := getOptions(vfs.OS{})
	options.Directory = t.TempDir() + "/data/wal"
	require.NoError(t, Format(options, initialState))
	l, _, err := Open(options)
	require.NoError(t, err)

	batches := buildBatches(batch.Genesis, 1, 20, make([]byte, 3000))
	for i := range batches {
		require.NoError(t, l.Append(batches[i:i+1]))
	}
	require.Equal(t, batches[19].GetPosition(), l.GetSynced())
	require.Equal(t, batches[18].GetPosition(), l.GetConfirmed())
	require.NoError(t, l.Close())

	l, recovered, err := Open(options)
	require.NoError(t, err)
	require.Equal(t, Recovered{Disk: l.getDiskID(), State: initialState, Base: batch.Genesis, Batches: batches[:19]}, recovered)
	require.NoError(t, l.Close())
}

func TestInvalidCallsChangeNothing(t *testing.T) {
	disk, l := createLog(t, 1)
	batches := appendConfirmed(t, l, 3)
	require.ErrorIs(t, l.Append(batches[1:]), batch.ErrChainMismatch)
	require.ErrorContains(t, l.Truncate(4), "outside the log's range [0, 3]")
	require.ErrorContains(t, l.SaveState(make([]byte, MaxStateSize+1)), "the limit is 320")
	require.ErrorIs(t, Format(getOptions(disk), nil), ErrFormatted)

	foreign := getOptions(disk)
	foreign.Identity.Cluster = "other"
	_, _, err := Open(foreign)
	require.ErrorIs(t, err, ErrForeign)
	require.ErrorIs(t, Format(foreign, nil), ErrForeign)

	require.NoError(t, l.Append(nil))
	_, recovered := openLog(t, disk)
	require.Equal(t, Recovered{State: initialState, Base: batch.Genesis, Batches: batches}, recovered)
}

func TestBlankMarkPersistsUntilStateIsSaved(t *testing.T) {
	disk := faultfs.NewMemory(1)
	openLog(t, disk)
	l, recovered := openLog(t, disk)
	require.True(t, recovered.Blank)

	state := bytes.Repeat([]byte("s"), MaxStateSize)
	require.NoError(t, l.SaveState(state))
	_, recovered = openLog(t, disk)
	require.Equal(t, Recovered{State: state, Base: batch.Genesis}, recovered)
}

func TestSteadyStateChangesNoFileMetadata(t *testing.T) {
	disk, l := createLog(t, 1)
	appendAndTrim := func() (totalSize int) {
		for range 100 {
			appendConfirmed(t, l, 2)
			l.Trim(l.GetSynced().Index - 2)
		}
		for _, path := range disk.ListFiles() {
			data, err := vfs.ReadFile(disk, path)
			require.NoError(t, err)
			totalSize += len(data)
		}
		return totalSize
	}
	expectedSize := appendAndTrim()
	disk.SetHook(func(operation faultfs.Operation, _ string) error {
		require.Contains(t, []faultfs.Operation{faultfs.OperationWrite, faultfs.OperationSync}, operation)
		return nil
	})
	require.Equal(t, expectedSize, appendAndTrim())
}

func TestTrimRemovesExcessSegments(t *testing.T) {
	disk, l := createLog(t, 1)
	for range 100 {
		appendConfirmed(t, l, 4)
	}
	require.Greater(t, len(disk.ListFiles()), 3*maxSpareCount)
	l.Trim(l.GetSynced().Index)
	for range 100 {
		require.NoError(t, l.Append(nil))
	}
	require.Len(t, disk.ListFiles(), maxSpareCount+2, "the spare segments, the active one and the identity")
}

func TestValueCannotForgeHeader(t *testing.T) {
	disk, l := createLog(t, 1)
	forged := make([]byte, vfs.BlockSize)
	encodeHeader(forged, &header{sequence: 1 << 40, state: []byte("forged")}, 0)
	// A first batch shows at which offset in a block a value starts.
	probe := buildBatches(batch.Genesis, 1, 1, forged)[0]
	valueOffset := payloadOffset + probe.GetSize() - len(forged)
	batches := buildBatches(batch.Genesis, 1, 1, append(make([]byte, vfs.BlockSize-valueOffset), forged...))
	require.NoError(t, l.Append(batches))
	require.NoError(t, l.Append(nil))
	_, recovered := openLog(t, disk)
	require.Equal(t, initialState, recovered.State)
	require.Len(t, recovered.Batches, len(batches))
}

// largeValueSize makes a frame span many blocks.
const largeValueSize = 32 << 10

func TestDamageInALargeFrameIsDetected(t *testing.T) {
	disk, l := createLog(t, 1)
	batches := buildBatches(batch.Genesis, 1, 9, drawValue(1<<20))
	require.NoError(t, l.Append(batches))
	require.NoError(t, l.Append(nil))
	_, recovered := openLog(t, disk)
	require.Equal(t, batches, recovered.Batches)

	require.NoError(t, disk.FlipBit("wal/00000001.wal", 8*(payloadOffset+20)))
	_, recovered = openLog(t, disk)
	require.True(t, recovered.Damaged)
}

func TestHasDataChangeIgnoresHeartbeats(t *testing.T) {
	disk, l := createLog(t, 1)
	disk.FailNextSync(faultfs.OutcomePersist, func(_ string, data []byte) bool { return HasDataChange(data) })
	require.NoError(t, l.Append([]batch.Batch{batch.BuildControl(batchtest.ClusterID, batch.Genesis, 1, nil)}))
	require.ErrorIs(t, l.Append(buildBatches(l.GetSynced(), 1, 1, nil)), syscall.EIO)
}

func TestLogOfALaterReleaseIsRefusedAndUnchanged(t *testing.T) {
	const laterVersion = batch.LatestFormatVersion + 1
	for name, writeLaterVersion := range map[string]func(*Log) error{
		"identity": func(l *Log) error { return l.SetFormatVersion(laterVersion) },
		"batch": func(l *Log) error {
			return l.Append([]batch.Batch{batch.Cluster{FormatVersion: laterVersion}.NewBuilder(batchtest.ClusterID, l.GetSynced(), 1).Seal(nil)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk, l := createLog(t, 1)
			appendConfirmed(t, l, 1)
			require.NoError(t, writeLaterVersion(l))
			require.NoError(t, l.Append(nil))
			disk.SetHook(func(operation faultfs.Operation, _ string) error {
				require.NotEqual(t, faultfs.OperationWrite, operation)
				return nil
			})
			_, _, err := Open(getOptions(disk))
			require.ErrorContains(t, err, fmt.Sprint("format version ", laterVersion))
		})
	}
}
