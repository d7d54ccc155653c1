package batch_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
)

func TestPackCompressesEqualValuesOnlyOfOneAuthor(t *testing.T) {
	value := make([]byte, 1000)
	rand.Read(value)
	var packer batch.Packer // All batches have the same index.
	for _, test := range []struct {
		journal      *batchtest.Journal
		authors      []string
		isCompressed bool
	}{
		{batchtest.NewJournal(), []string{"a", "b", "a"}, true},
		{batchtest.NewJournal(), []string{"a", "b", "c"}, false},
		{batchtest.NewJournal(), nil, false},
		{batchtest.NewVersion1Journal(), []string{"a", "a", "a"}, false},
	} {
		for number, author := range test.authors {
			test.journal.AppendTransaction(batch.Entry{Author: []byte(author)}, batchtest.Write{Key: fmt.Sprint(number), Value: value})
		}
		expected := test.journal.Seal(nil)
		packed := packer.Pack(expected)
		require.Equal(t, test.isCompressed, len(packed) < expected.GetSize(), test.authors)
		size, err := batch.ReadSize(packed)
		require.NoError(t, err)
		require.Len(t, packed, size)
		actual, err := batch.Unpack(packed)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		_, err = batch.Unpack(packed[:size-1])
		require.ErrorIs(t, err, batch.ErrCorrupt)
	}
}
