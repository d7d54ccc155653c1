package batch_test

import (
	"bytes"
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
		packed := expected.Pack()
		require.Equal(t, test.isCompressed, len(packed) < expected.GetSize(), test.authors)
		size, err := batch.ReadSize(packed)
		require.NoError(t, err)
		require.Len(t, packed, size)
		received := bytes.Clone(packed)
		actual, err := batch.Unpack(received, nil)
		require.NoError(t, err)
		clear(received)
		require.Equal(t, expected.GetBytes(), actual.GetBytes())
		relayed, err := batch.UnpackForRelay(packed, nil)
		require.NoError(t, err)
		require.Equal(t, expected.GetBytes(), relayed.GetBytes())
		require.Same(t, &packed[0], &relayed.Pack()[0], "a relayed batch must not be compressed again")
		require.Same(t, &packed[0], &expected.Pack()[0], "a batch must be compressed once")
		_, err = batch.Unpack(packed[:size-1], nil)
		require.ErrorIs(t, err, batch.ErrCorrupt)
	}
}
