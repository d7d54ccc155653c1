package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/store/index"
)

func TestValueCacheKeepsTwoGenerationsAndVerifiesHashes(t *testing.T) {
	const generationLength = cacheGenerationSize / kv.MaxValueSize
	var cache valueCache
	key, value := []byte("key"), make([]byte, kv.MaxValueSize)
	for version := range uint64(3 * generationLength) {
		cache.addValue(key, version, value)
	}
	for version := range uint64(3 * generationLength) {
		revision := index.Revision{Version: version, ValueHash: kv.HashValue(value)}
		_, found := cache.findValue(key, &revision)
		require.Equal(t, version >= generationLength, found, "version %d", version)
		revision.ValueHash++
		_, found = cache.findValue(key, &revision)
		require.False(t, found)
	}
}
