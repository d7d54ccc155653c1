package store_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
)

// patchFixture is a replica that receives edits of one compressible document as deltas.
type patchFixture struct {
	*store.Store
	t       *testing.T
	disk    *faultfs.Memory
	clock   *clock.Manual
	journal *batchtest.Journal
}

func buildDocument(text string) []byte {
	document := []byte(text)
	for number := range 300 {
		document = fmt.Appendf(document, `{"rule":%d,"effect":"allow"}`, number)
	}
	return document
}

// newPatchFixture saves a document that has the secret.
func newPatchFixture(t *testing.T) *patchFixture {
	f := &patchFixture{t: t, disk: faultfs.NewMemory(1), clock: new(clock.Manual), journal: batchtest.NewJournal()}
	f.openStore()
	f.applyBatch(f.decodeEdit(""))
	f.applyBatch(f.decodeEdit(secret)) // The store compresses the first value that it makes of a delta.
	return f
}

func (f *patchFixture) openStore() {
	options := store.Options{FS: f.disk, Directory: "store", Clock: f.clock}
	useDefaultLimits(&options)
	var err error
	f.Store, err = store.Open(options)
	require.NoError(f.t, err)
}

// decodeEdit returns the batch, as this store decodes it, that replaces the document with that of text.
func (f *patchFixture) decodeEdit(text string) batch.Batch {
	sealed := f.journal.BuildBatch(batchtest.Write{Key: "key", Value: buildDocument(text), Base: f.journal.Records["key"]})
	decoded, err := batch.Unpack(sealed.Pack(), f.ReadBase)
	require.NoError(f.t, err)
	return decoded
}

func (f *patchFixture) applyBatch(b batch.Batch) {
	require.NoError(f.t, f.Apply(b))
	_, err := f.Sync()
	require.NoError(f.t, err)
}

// passTime applies heartbeats and runs maintenance for the time in which a small store purges its files.
func (f *patchFixture) passTime() {
	for range 10 {
		f.journal.AdvanceTime(20*time.Second, time.Time{})
		f.applyBatch(f.journal.Seal(nil))
		f.clock.Advance(20 * time.Second)
		for hasMore := true; hasMore; {
			var err error
			hasMore, err = f.Maintain()
			require.NoError(f.t, err)
		}
	}
}

func (f *patchFixture) requireDocument(text string) {
	record, err := f.Get([]byte("key"), store.HeadCursor, nil)
	require.NoError(f.t, err)
	require.Equal(f.t, buildDocument(text), record.Value)
}

func hasSecret(b batch.Batch) bool { return bytes.Contains(b.GetBytes(), []byte(secret)) }

func TestPurgeErasesTheOriginsOfPatchedValues(t *testing.T) {
	for name, purgeAndEdit := range map[string]func(f *patchFixture, purgeCursor uint64){
		"an edit precedes the purge": func(f *patchFixture, purgeCursor uint64) {
			f.applyBatch(f.decodeEdit("last"))
			f.journal.ChangeState(store.NewPurgeRow(purgeCursor))
			f.applyBatch(f.journal.Seal(nil))
		},
		"an edit is decoded before the purge is applied": func(f *patchFixture, purgeCursor uint64) {
			f.journal.ChangeState(store.NewPurgeRow(purgeCursor))
			purge, edit := f.journal.Seal(nil), f.decodeEdit("last")
			require.True(f.t, hasSecret(edit))
			f.applyBatch(purge)
			f.applyBatch(edit)
		},
		"an edit follows the purge": func(f *patchFixture, purgeCursor uint64) {
			f.journal.ChangeState(store.NewPurgeRow(purgeCursor))
			f.applyBatch(f.journal.Seal(nil))
			edit := f.decodeEdit("last")
			require.False(f.t, hasSecret(edit))
			f.applyBatch(edit)
		},
	} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, restarted %v", name, isRestarted), func(t *testing.T) {
				f := newPatchFixture(t)
				f.applyBatch(f.decodeEdit("removed"))
				purgeAndEdit(f, f.journal.GetCursor())
				if isRestarted {
					require.NoError(t, f.Close())
					f.openStore()
				}
				f.requireDocument("last")
				require.NotEmpty(t, f.disk.FindText(secret))
				f.passTime()
				require.Empty(t, f.disk.FindText(secret))
				f.requireDocument("last")
			})
		}
	}
}

func TestOnlyARecentVersionIsAnOrigin(t *testing.T) {
	f := newPatchFixture(t)
	edit := f.decodeEdit("removed")
	require.True(t, hasSecret(edit))
	f.applyBatch(edit)
	for range 2 {
		f.journal.AdvanceTime(5*time.Second, time.Time{})
		f.applyBatch(f.journal.BuildBatch(batchtest.Write{Key: "other", Value: []byte("value")}))
	}
	require.False(t, hasSecret(f.decodeEdit("last")))
}

func TestCopyOfAPatchedValueLacksItsOrigin(t *testing.T) {
	f := newPatchFixture(t)
	f.applyBatch(f.decodeEdit("removed"))
	forPeer := f.ReadValues([]store.ValueRef{{Key: []byte("key"), Version: f.journal.GetCursor()}})[0]
	require.Contains(t, string(forPeer), "removed")
	require.NotContains(t, string(forPeer), secret)
	forArchive, err := f.GetStoredValue([]byte("key"), store.HeadCursor, nil)
	require.NoError(t, err)
	require.Equal(t, forPeer, forArchive.Data)
}
