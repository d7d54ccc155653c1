package mirror

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrefixSetEqualsALinearSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawString := func(minLength int) string {
		letters := make([]byte, minLength+random.IntN(12))
		for index := range letters {
			letters[index] = "ab"[random.IntN(2)]
		}
		return string(letters)
	}
	hashedCounts := map[bool]int{}
	for round := range 200 {
		prefixes := make([]string, 1+random.IntN(30))
		for index := range prefixes {
			prefixes[index] = drawString(round % 5)
		}
		set := newPrefixSet(prefixes)
		hashedCounts[set.elements != nil]++
		for range 100 {
			key := drawString(0)
			require.Equal(t, slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }), set.containsKey(key))
		}
	}
	require.Len(t, hashedCounts, 2)
}
