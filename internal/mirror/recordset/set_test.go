package recordset

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func listKeys(set Set, prefix string) (keys []string) {
	set.ScanPrefix(prefix, func(record *Record) bool {
		keys = append(keys, record.Key)
		return true
	})
	return keys
}

func TestEveryVersionEqualsItsMap(t *testing.T) {
	const keyCount = 2000
	random := rand.New(rand.NewPCG(1, 1))
	sets, models := []Set{{}}, []map[string]*Record{{}}
	for round := range 60 {
		baseIndex := max(0, len(sets)-1-random.IntN(2)) // A mirror discards the edits of a stream that ends.
		builder, model := NewBuilder(sets[baseIndex]), maps.Clone(models[baseIndex])
		for range 1 << random.IntN(13) {
			key := fmt.Sprint("k", random.IntN(keyCount))
			if random.IntN(10) < round%11 {
				builder.DeleteRecord(key)
				delete(model, key)
			} else {
				model[key] = &Record{Key: key, Value: make([]byte, random.IntN(9)), Version: random.Uint64(), Checksum: random.Uint32()}
				builder.PutRecord(model[key])
			}
		}
		sets, models = append(sets, builder.Build()), append(models, model)
		builder.PutRecord(&Record{Key: "k1-after-build"})
	}

	for index, set := range sets {
		model, otherIndex := models[index], max(0, index-1-random.IntN(3))
		var expectedSize int64
		var expectedChecksum uint32
		expectedChanges := map[string]*Record{}
		for keyIndex := range keyCount {
			key := fmt.Sprint("k", keyIndex)
			require.Same(t, model[key], set.GetRecord(key))
			if model[key] != models[otherIndex][key] {
				expectedChanges[key] = model[key]
			}
			if model[key] != nil {
				expectedSize, expectedChecksum = expectedSize+model[key].getSize(), expectedChecksum+model[key].Checksum
			}
		}
		expectedKeys := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(key string) bool { return !strings.HasPrefix(key, "k1") })
		require.True(t, slices.Equal(expectedKeys, listKeys(set, "k1")))
		require.Equal(t, expectedChanges, maps.Collect(set.ListChanges(&sets[otherIndex])))
		require.Equal(t, expectedSize, set.Size)
		require.Equal(t, expectedChecksum, set.Checksum)
		require.EqualValues(t, len(model), set.Count)
	}
}

func TestKeysWithOneHashShareALeaf(t *testing.T) {
	const hash = 42
	var root trieNode
	var records []*Record
	for index := range 3 * maxLeafLength {
		records = append(records, &Record{Key: strings.Repeat("\x00", 2*index)}) // Some are longer than Record.keyCopy.
		root = root.putEntry(1, 0, newTrieEntry(hash, records[index]))
	}
	for _, record := range records {
		require.Same(t, record, root.findRecord(hash, record.Key))
		root = root.deleteEntry(2, 0, trieEntry{hash, record})
	}
	require.True(t, root.isEmpty())
}

func getAllocatedBytes() uint64 {
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return statistics.TotalAlloc
}

func TestOneChangeCopiesOnlyItsPath(t *testing.T) {
	builder := NewBuilder(Set{})
	for index := range 100_000 {
		builder.PutRecord(&Record{Key: fmt.Sprint("key/", index), Version: 1})
	}
	base, startBytes := builder.Build(), getAllocatedBytes()
	builder.PutRecord(&Record{Key: "key/new", Version: 2})
	next := builder.Build()
	require.Less(t, getAllocatedBytes()-startBytes, uint64(32<<10))

	visitCount := 0
	countVisit := func(*Record) bool {
		visitCount++
		return true
	}
	visitDifferences(next.root, base.root, countVisit, countVisit)
	require.LessOrEqual(t, visitCount, 2*maxLeafLength+1)
}
