package archive

import (
	cryptorand "crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/compression"
)

const documentSize = 8 << 10

// putDocument returns an incompressible value that starts with text.
func (f *fixture) putDocument(text string) []byte {
	value := make([]byte, documentSize)
	_, _ = cryptorand.Read(value)
	copy(value, text)
	f.put("document", string(value))
	return value
}

// putEdit saves value as a delta from the current version.
func (f *fixture) putEdit(value []byte) {
	f.appendTransaction("publisher", batchtest.Write{Key: "document", Value: value, Base: f.journal.Records["document"]})
	f.sealBatch()
	f.runMaintenance()
}

func (f *fixture) requireAllChanges() {
	page, err := f.archive.ReadPage(Query{Keys: allKeys, Start: Position{Cursor: f.changes[0].Cursor}, End: NewPositionAfter(f.journal.GetCursor())})
	require.NoError(f.t, err)
	require.Equal(f.t, f.changes, page.Changes)
}

func TestEditsAreArchivedAsBoundedChainsOfDeltas(t *testing.T) {
	const editCount = 2*(maxChainLength+1) - 1
	f := newFixture(t, 1, Options{})
	value := f.putDocument("")
	for i := range editCount {
		value = slices.Insert(slices.Clone(value), 100*i, fmt.Append(nil, "edit ", i)...)
		f.putEdit(value)
	}
	require.NoError(t, f.archive.flushFile())
	require.InDelta(t, 2.5*documentSize, f.archive.files[0].getBodySize(), documentSize/2)
	f.requireAllChanges()
	require.Zero(t, f.archive.VerifyFiles(t.Context()))

	f.putEdit(append(slices.Clone(value), "edit"...))
	require.NoError(t, f.archive.flushFile())
	require.Greater(t, f.archive.files[1].getBodySize(), uint64(documentSize), "a base must be in the same file")
	f.requireAllChanges()
}

func TestCorruptDeltaOrBaseIsFoundAndGivesNoValue(t *testing.T) {
	for _, corrupted := range []string{"text of the base", "text of the edit"} {
		f := newFixture(t, 1, Options{})
		f.putEdit(append(f.putDocument("text of the base"), "text of the edit"...))
		require.NoError(t, f.archive.flushFile())
		f.corruptValue(corrupted)
		_, err := f.archive.ReadPage(Query{Keys: allKeys, Start: Position{Cursor: f.journal.GetCursor()}, End: NewPositionAfter(f.journal.GetCursor())})
		require.True(t, isDamage(err), "%s: %v", corrupted, err)
		require.Equal(t, 1, f.archive.VerifyFiles(t.Context()), corrupted)
	}
}

func TestPatchedValueIsArchivedWithoutItsOrigin(t *testing.T) {
	const removedText = "TEXT-OF-THE-ORIGIN"
	f, document := newFixture(t, 1, Options{}), strings.Repeat("compressible ", 500)
	origin := []byte(removedText + document)
	f.put("document", string(origin))
	require.NoError(t, f.archive.flushFile())
	f.appendTransaction("publisher", batchtest.Write{Key: "document", Value: []byte(document), Base: f.journal.Records["document"]})
	patched, err := batch.Unpack(f.journal.Seal(nil).Pack(), func(base *compression.Base, _ []byte, _ uint64) error {
		*base = compression.Base{StoredValue: compression.StoredValue{Data: compression.CompressValue(origin), Size: len(origin)}}
		return nil
	})
	require.NoError(t, err)
	require.Contains(t, string(patched.GetBytes()), removedText)
	require.NoError(t, f.store.Apply(patched))
	f.runMaintenance()
	require.NoError(t, f.archive.flushFile())
	f.requireAllChanges()
	require.NotContains(t, strings.Join(f.fs.FindText(removedText), " "), f.archive.files[1].name.String())
}
