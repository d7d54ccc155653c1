package requests

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
)

func newEntry(cursor uint64) Entry {
	entry := Entry{RequestResult: batch.RequestResult{Cursor: cursor}}
	binary.LittleEndian.PutUint64(entry.ID[:], cursor)
	return entry
}

func TestTableKeepsNewestEntries(t *testing.T) {
	const capacity, addedCount = 3000, 10_000
	table := NewTable(capacity)
	for cursor := uint64(1); cursor <= addedCount; cursor++ {
		table.AddGroup([]Entry{newEntry(cursor)})
	}
	require.EqualValues(t, addedCount-capacity, table.GetEvictedCursor())
	for cursor := uint64(1); cursor <= addedCount; cursor++ {
		result, found := table.Lookup(newEntry(cursor).ID)
		require.Equal(t, cursor > addedCount-capacity, found)
		require.True(t, !found || result.Cursor == cursor)
	}

	var visited []uint64
	next := table.VisitEntries(0, table.GetEnd(), 2, func(entry *Entry) { visited = append(visited, entry.Cursor) })
	require.Equal(t, []uint64{7001, 7002}, visited)
	require.EqualValues(t, 7002, next)
}
