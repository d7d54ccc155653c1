package delta

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func generateBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func TestSizeFollowsTheEdit(t *testing.T) {
	base, inserted := generateBytes(1, 1<<20), generateBytes(2, 100)
	for name, test := range map[string]struct {
		value   []byte
		maxSize int
	}{
		"unchanged":   {base, 5},
		"replacement": {slices.Concat(base[:5001], inserted, base[5101:]), 112},
		"insertion":   {slices.Concat(base[:5001], inserted, base[5001:]), 112},
		"deletion":    {slices.Concat(base[:5001], base[700_000:]), 12},
		"move":        {slices.Concat(base[9003:], base[:9003]), 16},
		"suffix":      {slices.Concat(base, inserted), 112},
		"empty":       {[]byte{}, 0},
	} {
		encoded, isEncoded := AppendEncoded([]byte("prefix"), base, test.value, len(base)/8)
		require.True(t, isEncoded, name)
		encoded = bytes.TrimPrefix(encoded, []byte("prefix"))
		require.LessOrEqual(t, len(encoded), test.maxSize, name)
		decoded, err := AppendDecoded([]byte("prefix"), base, encoded, len(test.value))
		require.NoError(t, err, name)
		require.True(t, bytes.Equal(slices.Concat([]byte("prefix"), test.value), decoded), name)
	}
}

func TestRewriteIsNotEncoded(t *testing.T) {
	output, isEncoded := AppendEncoded([]byte("prefix"), generateBytes(1, 16<<10), generateBytes(2, 16<<10), 2<<10)
	require.False(t, isEncoded)
	require.Equal(t, "prefix", string(output))
}

// docs/deltas.md has this example, which decoders in other languages test against.
func TestDocumentedExample(t *testing.T) {
	encoded := []byte{0, 11, 0, 4, 'd', 'e', 'n', 'y', 2, 10}
	decoded, err := AppendDecoded(nil, []byte(`{"effect":"allow"}`), encoded, 17)
	require.NoError(t, err)
	require.Equal(t, `{"effect":"deny"}`, string(decoded))
}

func TestCorruptDeltaIsRefused(t *testing.T) {
	for name, encoded := range map[string][]byte{
		"short value":          {0, 3, 0},
		"long value":           {0, 4, 0, 0, 1, 0},
		"truncated literal":    {4, 'a'},
		"truncated copy":       {0, 4},
		"copy before the base": {0, 4, 1},
		"copy after the base":  {0, 4, 10},
		"overflowing integer":  bytes.Repeat([]byte{0xff}, 11),
	} {
		_, err := AppendDecoded(nil, []byte("12345678"), encoded, 4)
		require.ErrorIs(t, err, ErrCorrupt, name)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(`{"effect":"allow"}`), []byte{0, 11, 0, 4, 'd', 'e', 'n', 'y', 2, 10}, int16(17))
	f.Fuzz(func(t *testing.T, base, encoded []byte, size int16) {
		decoded, err := AppendDecoded(nil, base, encoded, int(size))
		if err == nil {
			require.Len(t, decoded, int(size))
		} else {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}

func FuzzRoundTrip(f *testing.F) {
	f.Add(generateBytes(1, 300), []byte("edit"), uint16(100), uint16(110), uint16(200))
	f.Add(bytes.Repeat([]byte("ab"), 200), []byte("a"), uint16(399), uint16(7), uint16(2000))
	f.Fuzz(func(t *testing.T, base, inserted []byte, prefixEnd, suffixStart, maxSize uint16) {
		value := slices.Concat(base[:min(int(prefixEnd), len(base))], inserted, base[min(int(suffixStart), len(base)):])
		encoded, isEncoded := AppendEncoded(nil, base, value, int(maxSize))
		require.LessOrEqual(t, len(encoded), int(maxSize))
		if isEncoded {
			decoded, err := AppendDecoded(nil, base, encoded, len(value))
			require.NoError(t, err)
			require.Equal(t, string(value), string(decoded))
		}
	})
}
