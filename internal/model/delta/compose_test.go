package delta

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// drawEdit returns base after a few insertions, deletions and moves.
func drawEdit(random *rand.Rand, base []byte) []byte {
	value := base
	for range random.IntN(5) {
		start := random.IntN(len(value) + 1)
		end := min(start+random.IntN(200), len(value))
		if random.IntN(3) == 0 {
			value = slices.Concat(value[start:end], value[:start], value[end:])
		} else {
			value = slices.Concat(value[:start], generateBytes(byte(random.Uint32()), random.IntN(200)), value[end:])
		}
	}
	return value
}

func TestComposedDeltasMakeTheLastVersion(t *testing.T) {
	for seed := range uint64(200) {
		random, origin := rand.New(rand.NewPCG(seed, 0)), generateBytes(byte(seed), 4000)
		composed, previous := appendInstruction(nil, nil, len(origin), 0), origin
		for range 20 {
			value := drawEdit(random, previous)
			edit, isEncoded := AppendEncoded(nil, previous, value, 1<<20)
			require.True(t, isEncoded)
			next, isComposed := AppendComposed(nil, composed, edit, 1<<20)
			require.True(t, isComposed)
			_, isComposed = AppendComposed(nil, composed, edit, len(next)-1)
			require.False(t, isComposed, "the result exceeds maxSize")
			decoded, err := AppendDecoded(nil, origin, next, len(value))
			require.NoError(t, err)
			require.True(t, bytes.Equal(value, decoded), "seed %d", seed)
			composed, previous = next, value
		}
	}
}

func TestComposedDeltaLacksTheLiteralsThatTheSecondRemoves(t *testing.T) {
	first := appendInstruction(nil, []byte("kept secret kept"), 100, 0)
	second := appendInstruction(appendInstruction(nil, nil, 5, 0), nil, 104, 7)
	composed, isComposed := AppendComposed(nil, first, second, 100)
	require.True(t, isComposed)
	require.Equal(t, appendInstruction(nil, []byte("kept kept"), 100, 0), composed)
}

// FuzzCompose compares a composition with two decodings.
func FuzzCompose(f *testing.F) {
	first := []byte{0, 11, 0, 4, 'd', 'e', 'n', 'y', 0, 0, 1, '"', 0, 2, 0, 1, 10}
	f.Add([]byte(`{"effect":"allow"}`), first, []byte{1, 'x', 15, 2, 0, 3, 9}, uint8(17), uint8(19))
	f.Fuzz(func(t *testing.T, origin, first, second []byte, middleSize, size uint8) {
		composed, isComposed := AppendComposed(nil, first, second, 1<<20)
		middle, firstErr := AppendDecoded(nil, origin, first, int(middleSize))
		expected, secondErr := AppendDecoded(nil, middle, second, int(size))
		if firstErr == nil && secondErr == nil {
			require.True(t, isComposed)
			actual, err := AppendDecoded(nil, origin, composed, int(size))
			require.NoError(t, err)
			require.Equal(t, string(expected), string(actual))
		}
	})
}
