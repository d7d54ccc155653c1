package store_test

import (
	"errors"
	"io"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
)

// fixture is a store on a disk in memory that follows a model. Its limits are so
// small that tens of batches cause trimming, compaction and checkpoints.
type fixture struct {
	*store.Store
	t       require.TestingT
	model   *model
	disk    *faultfs.Memory
	clock   *clock.Manual
	options store.Options
}

func newFixture(t require.TestingT, m *model, configure ...func(*store.Options)) *fixture {
	f := &fixture{t: t, model: m, disk: faultfs.NewMemory(m.random.Uint64()), clock: new(clock.Manual)}
	f.options = store.Options{
		FS: f.disk, Directory: "store", Clock: f.clock,
		Retention:     store.Retention{MinAge: time.Millisecond, MaxChanges: 40},
		TrackRequests: true, RequestWindow: 30, WorkerCount: 2,
		SegmentSize: 8 << 10, CheckpointInterval: 16 << 10, PurgeInterval: 30 * time.Millisecond,
	}
	for _, apply := range configure {
		apply(&f.options)
	}
	f.reopenStore()
	return f
}

// reopenStore abandons the store, as the crash of a process does, and recovers.
func (f *fixture) reopenStore() {
	var err error
	f.Store, err = store.Open(f.options)
	require.NoError(f.t, err)
}

func (f *fixture) cutPower() {
	f.disk.Heal()
	require.NoError(f.t, f.disk.CutPower(faultfs.OutcomeRandom))
	f.reopenStore()
}

// applyThrough applies the model's batches up to lastIndex.
func (f *fixture) applyThrough(lastIndex uint64) {
	for _, b := range f.model.batches[f.GetHead().Index:lastIndex] {
		require.NoError(f.t, f.Apply(b))
	}
}

func (f *fixture) applyAll() { f.applyThrough(f.model.getLastIndex()) }

func (f *fixture) maintainOnce() (more bool) {
	f.clock.Advance(time.Millisecond)
	more, err := f.Maintain()
	require.NoError(f.t, err)
	return more
}

func (f *fixture) maintainUntilIdle() {
	for stepCount := 0; f.maintainOnce(); stepCount++ {
		require.Less(f.t, stepCount, 10_000, "maintenance does not terminate")
	}
}

// runRandomLoad appends and applies batchCount batches, with full maintenance after each.
func (f *fixture) runRandomLoad(batchCount int) {
	for range batchCount {
		f.model.appendRandomBatches(1)
		f.applyAll()
		f.maintainUntilIdle()
	}
}

// syncStore returns the index that Sync made durable.
func (f *fixture) syncStore() uint64 {
	position, err := f.Sync()
	require.NoError(f.t, err)
	require.Equal(f.t, f.GetHead().Position, position)
	return position.Index
}

func (f *fixture) verifyStore() { f.model.verifyStore(f.t, f.Reader) }

// verifyHeldValues checks the head of a store that may lack values, and returns
// the version of each key whose value it holds.
func (f *fixture) verifyHeldValues() map[string]uint64 {
	f.model.verifyHead(f.t, f.GetHead())
	versions := map[string]uint64{}
	for key, expected := range f.model.states[f.GetHead().Cursor] {
		if record, err := f.Get([]byte(key), store.HeadCursor, nil); !errors.Is(err, store.ErrValueMissing) {
			require.NoError(f.t, err)
			requireEqualRecords(f.t, []kv.Record{expected}, []kv.Record{record})
			versions[key] = record.Version
		}
	}
	require.Len(f.t, versions, int(f.GetHead().KeyCount-f.GetHead().MissingCount))
	return versions
}

func (f *fixture) startExport() *store.Export {
	export, err := f.ExportSnapshot(f.options.TrackRequests)
	require.NoError(f.t, err)
	return export
}

// receiveSnapshot reads the rest of export into an install that is not committed yet.
func (f *fixture) receiveSnapshot(export *store.Export) *store.Install {
	install := f.BeginInstall()
	for _, chunk := range readChunks(f.t, export) {
		require.NoError(f.t, install.AddChunk(chunk))
	}
	return install
}

func (f *fixture) installFrom(source *fixture) {
	export := source.startExport()
	defer export.Close()
	require.NoError(f.t, f.receiveSnapshot(export).Commit())
}

// fillFrom copies up to maxCount of the missing values that source holds.
func (f *fixture) fillFrom(source *fixture, maxCount int) {
	missing := f.ListMissingValues()
	require.NoError(f.t, f.FillValues(readRecords(source.Reader, missing.GetRefs(0, min(maxCount, missing.GetLength())))))
}

func (f *fixture) listFiles(extension string) (paths []string) {
	for _, path := range f.disk.ListFiles() {
		if strings.HasSuffix(path, extension) {
			paths = append(paths, path)
		}
	}
	return paths
}

func readChunks(t require.TestingT, export *store.Export) (chunks [][]byte) {
	for {
		chunk, err := export.ReadChunk()
		if errors.Is(err, io.EOF) {
			return chunks
		}
		require.NoError(t, err)
		chunks = append(chunks, chunk)
	}
}

func readRecords(source *store.Reader, refs []store.ValueRef) (records []kv.Record) {
	for i, value := range source.ReadValues(refs) {
		if value != nil {
			records = append(records, kv.Record{Key: refs[i].Key, Value: value, Metadata: kv.Metadata{Version: refs[i].Version}})
		}
	}
	return records
}
