package compression

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func buildPolicy(number int) []byte {
	random := rand.New(rand.NewPCG(uint64(number), 0))
	return fmt.Appendf(nil, `{"kind":"AccessPolicy","id":"%016x","principal":"spiffe://example.org/service-%d","effect":"allow","methods":["GET","HEAD"]}`,
		random.Uint64(), random.IntN(1000))
}

func TestNormalizeValueKeepsTheValue(t *testing.T) {
	dictionaries := Dictionaries{buildPolicy(1)}
	for _, value := range [][]byte{buildPolicy(2), bytes.Repeat(buildPolicy(2), 3)} {
		stored := StoredValue{Data: dictionaries.CompressValue(value), Size: len(value)}
		_, err := Dictionaries(nil).NormalizeValue(stored)
		require.ErrorIs(t, err, ErrCorrupt)

		stored.Data, err = dictionaries.NormalizeValue(stored)
		require.NoError(t, err)
		decoded, err := Dictionaries(nil).DecodeValue(stored)
		require.NoError(t, err)
		require.Equal(t, value, decoded)
	}
}

func TestOnlyValuesWithinTheSizeLimitsAreCompressed(t *testing.T) {
	for size, isCompressed := range map[int]bool{0: false, minValueSize - 1: false, minValueSize: true, MaxValueSize: true, MaxValueSize + 1: false} {
		compressed := CompressValue(make([]byte, size))
		require.Equal(t, isCompressed, compressed != nil, "size %d", size)
		if isCompressed {
			require.NoError(t, ValidateSizes(size, len(compressed)))
		}
	}
}

func FuzzAppendDecoded(f *testing.F) {
	dictionaries := Dictionaries{buildPolicy(1)}
	f.Add(dictionaries.CompressValue(buildPolicy(2)), uint16(len(buildPolicy(2))))
	f.Add([]byte{2, 0x10, 'x'}, uint16(1))
	f.Fuzz(func(t *testing.T, data []byte, size uint16) {
		buffer := bytes.Repeat([]byte{0xff}, int(size)+64)
		decoded, err := dictionaries.AppendDecoded(buffer[:0], StoredValue{Data: data, Size: int(size)})
		require.Equal(t, bytes.Repeat([]byte{0xff}, 64), buffer[size:], "the decoder wrote past the value")
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		} else {
			require.Len(t, decoded, int(size))
		}
	})
}
