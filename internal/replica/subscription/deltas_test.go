package subscription

import (
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	documentKey  = "document"
	documentSize = 15 << 10
	// maxDeltaBatchSize bounds a batch with one small edit.
	maxDeltaBatchSize = 300
)

// writeDocument gives source an edit of base, or a new document if base is absent. It returns the bytes that the feed applied.
func (f *fixture) writeDocument(source *store.Store, base kv.Record) uint64 {
	if len(base.Value) == 0 {
		return f.applyWrite(source, newDocument(documentKey))
	}
	return f.applyWrite(source, newEdit(base))
}

func TestSubscriberThatLacksTheBaseReceivesTheWholeValue(t *testing.T) {
	for _, isPushed := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			source := f.backup
			if isPushed {
				source = f.parent
			}
			f.writeDocument(source, kv.Record{})
			require.Less(t, f.writeDocument(source, f.journal.Records[documentKey]), uint64(maxDeltaBatchSize))
			require.NotNil(t, f.feed.Store.GetPackedDeltas(f.feed.Store.GetHead().Index), "a relay passes the delta on")

			absent := f.journal.Records[documentKey]
			absent.Version = 1
			require.Greater(t, f.writeDocument(source, absent), uint64(documentSize))
		})
	}
}

// startJoiner replaces the fixture's feed by one whose store has the index of source, and no value. missingFrom is the first version that it reports as missing.
func (f *fixture) startJoiner(source *store.Store, address string, missingFrom *atomic.Uint64) {
	f.feed = NewFeed(openJoinerStore(f.t, source), liveness.NewTracker(&clock.Manual{}), transport.NewPool(transport.Network{Dialer: f}), "")
	f.feed.GetMissingRanges = func() []*peerpb.VersionRange {
		return []*peerpb.VersionRange{{First: missingFrom.Load(), Last: math.MaxUint64}}
	}
	f.t.Cleanup(f.feed.Wait)
	f.feed.Subscribe(f.t.Context(), transport.Target{Address: address}, address == "backup", func(err error) { f.failures <- err })
}

// applyWrite gives source a batch with write, and returns the bytes that the feed applied.
func (f *fixture) applyWrite(source *store.Store, write batchtest.Write) uint64 {
	appliedBytes := f.feed.GetAppliedBytes()
	require.NoError(f.t, source.Apply(f.journal.BuildBatch(write)))
	time.Sleep(4 * MaxPullDelay)
	actual, err := f.feed.Store.Get([]byte(write.Key), store.HeadCursor, nil)
	require.NoError(f.t, err)
	require.Equal(f.t, f.journal.Records[write.Key], actual)
	require.Empty(f.t, f.failures)
	return f.feed.GetAppliedBytes() - appliedBytes
}

func TestJoinerReceivesWholeOnlyTheValuesThatItLacks(t *testing.T) {
	for _, address := range []string{"parent", "backup"} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			source := map[string]*store.Store{"parent": f.parent, "backup": f.backup}[address]
			for _, key := range []string{"copied", "edited", "untouched"} {
				f.applyWrite(source, newDocument(key))
			}
			var missingFrom atomic.Uint64
			f.startJoiner(source, address, &missingFrom)
			applyEdit := func(key string) uint64 { return f.applyWrite(source, newEdit(f.journal.Records[key])) }
			require.Greater(t, applyEdit("edited"), uint64(documentSize))
			require.Less(t, applyEdit("edited"), uint64(maxDeltaBatchSize))

			require.NoError(t, f.feed.Store.FillValues([]kv.Record{f.journal.Records["copied"]}))
			missingFrom.Store(f.journal.Records["untouched"].Version)
			time.Sleep(updateInterval)
			require.Less(t, applyEdit("edited"), uint64(maxDeltaBatchSize))
			require.Less(t, applyEdit("copied"), uint64(maxDeltaBatchSize))

			missingFrom.Store(math.MaxUint64) // The report is wrong, as after the corruption of a value.
			time.Sleep(updateInterval)
			require.Less(t, applyEdit("edited"), uint64(maxDeltaBatchSize))
			require.Greater(t, applyEdit("untouched"), uint64(documentSize))
		})
	}
}

// releasedServer ignores missing_values, as bde1430 does.
type releasedServer struct {
	unimplementedServer
	server *Server
}

func (s releasedServer) Subscribe(request *peerpb.SubscribeRequest, stream peerpb.Replication_SubscribeServer) error {
	request.MissingValues = nil
	return s.server.Subscribe(request, stream)
}

func TestJoinerBelowAnEarlierReleaseReceivesWholeValuesUntilItHasEveryBase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.serveReplication("released", releasedServer{server: &Server{Reader: f.parent.Reader}})
		f.applyWrite(f.parent, newDocument("other"))
		f.applyWrite(f.parent, newDocument(documentKey))
		f.startJoiner(f.parent, "released", new(atomic.Uint64))
		for range 2 {
			require.Greater(t, f.writeDocument(f.parent, f.journal.Records[documentKey]), uint64(documentSize))
			time.Sleep(updateInterval)
		}
		require.NoError(t, f.feed.Store.FillValues([]kv.Record{f.journal.Records["other"]}))
		f.writeBatches(supersededBatchCount, f.parent)
		require.Less(t, f.writeDocument(f.parent, f.journal.Records[documentKey]), uint64(maxDeltaBatchSize))
	})
}

func TestJoinerThatIsCompleteStillReceivesEditsOfSkippedVersionsWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.applyWrite(f.parent, newDocument(documentKey))
		skipped := f.journal.Records[documentKey]
		f.startJoiner(f.parent, "parent", new(atomic.Uint64))
		for range 3 {
			require.Greater(t, f.writeDocument(f.parent, skipped), uint64(documentSize))
			require.True(t, f.feed.Store.GetHead().IsComplete())
		}
		require.Less(t, f.writeDocument(f.parent, f.journal.Records[documentKey]), uint64(maxDeltaBatchSize), "no base was missing, so deltas are not suspended")
	})
}

// K1026. The joiner reads one group while ten times the retention is written. New values cost more than a snapshot (K1266).
func TestSourceRetainsAJoinersBacklogWhileItsDiskHasSpace(t *testing.T) {
	const retainedSize = 256 << 10
	for _, test := range []struct {
		spareSize            int64
		hasEdits, isRetained bool
	}{{1 << 30, true, true}, {retainedSize, true, false}, {1 << 30, false, false}} {
		manualClock, journal := new(clock.Manual), batchtest.NewJournal()
		source, err := store.Open(store.Options{
			FS: faultfs.NewMemory(0), Directory: "store", Clock: manualClock, Retention: store.Retention{MaxBytes: retainedSize},
			GetSpareDiskSize: func() int64 { return test.spareSize },
		})
		require.NoError(t, err)
		require.NoError(t, source.Apply(journal.BuildBatch(newDocument(documentKey))))
		joiner := openJoinerStore(t, source)
		for range 10 * retainedSize / documentSize {
			write := newDocument(documentKey)
			if test.hasEdits {
				write = newEdit(journal.Records[documentKey])
			}
			require.NoError(t, source.Apply(journal.BuildBatch(write)))
		}
		missing := &peerpb.MissingValues{Cursor: joiner.GetHead().Cursor, Ranges: []*peerpb.VersionRange{{Last: math.MaxUint64}}}
		manualClock.Advance(10 * time.Second)
		_, err = (&Server{Reader: source.Reader}).ReadDecodableGroup(joiner.GetHead().Index+1, false, missing)
		require.NoError(t, err)
		_, err = source.Maintain()
		require.NoError(t, err)
		require.Equal(t, test.isRetained, source.GetHead().TrimIndex <= joiner.GetHead().Index, "%+v", test)

		manualClock.Advance(time.Minute)
		_, err = source.Maintain()
		require.NoError(t, err)
		require.Greater(t, source.GetHead().TrimIndex, joiner.GetHead().Index, "the joiner has stopped reading")
	}
}

func TestJoinerBehindTheTrimPointContinuesWithoutABase(t *testing.T) {
	manualClock, journal := new(clock.Manual), batchtest.NewJournal()
	source, err := store.Open(store.Options{FS: faultfs.NewMemory(0), Directory: "store", Clock: manualClock, Retention: store.Retention{MaxChanges: 4}})
	require.NoError(t, err)
	require.NoError(t, source.Apply(journal.BuildBatch(newDocument(documentKey))))
	joiner := openJoinerStore(t, source)
	for range 10 {
		require.NoError(t, source.Apply(journal.BuildBatch(newEdit(journal.Records[documentKey]))))
	}
	manualClock.Advance(10 * time.Second)
	_, err = source.Maintain()
	require.NoError(t, err)
	require.Greater(t, source.GetHead().TrimIndex, joiner.GetHead().Index)

	missing := &peerpb.MissingValues{Cursor: joiner.GetHead().Cursor, Ranges: []*peerpb.VersionRange{{Last: math.MaxUint64}}}
	group, err := (&Server{Reader: source.Reader}).ReadDecodableGroup(joiner.GetHead().Index+1, false, missing)
	require.NoError(t, err)
	_, err = batch.Unpack(group.Batches[0], joiner.ReadBase)
	knownbug.ExpectFailure(t, "K1026", err, "the base of a delta is not available")
}
