package compression

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/delta"
)

func buildDocument(policyCount int) (document []byte) {
	for number := range policyCount {
		document = append(document, buildPolicy(number)...)
	}
	return document
}

func newBase(value []byte) Base {
	return Base{StoredValue: StoredValue{Data: AppendStored(nil, value), Size: len(value)}, Version: 7}
}

// patchBase returns the patched form of value, or no Data if it should be compressed instead.
func patchBase(t testing.TB, base Base, value []byte) StoredValue {
	previous, err := Dictionaries(nil).DecodeValue(base.StoredValue)
	require.NoError(t, err)
	edit, isEncoded := delta.AppendEncoded(nil, previous, value, len(value))
	require.True(t, isEncoded)
	data, _ := base.AppendPatched(nil, edit, len(value))
	return StoredValue{Data: data, Size: len(value)}
}

func TestEditsArePatchedUntilTheirDeltaIsLarge(t *testing.T) {
	value := buildDocument(100)
	base := newBase(value)
	originSize, editCount := len(base.Data), 0
	for ; ; editCount++ {
		value = slices.Insert(slices.Clone(value), 100*editCount, fmt.Append(nil, "edit ", editCount)...)
		patched := patchBase(t, base, value)
		if patched.Data == nil {
			break
		}
		require.EqualValues(t, 7, patched.GetOriginVersion())
		require.LessOrEqual(t, len(patched.Data), originSize+len(value)/maxPatchDivisor+8)
		decoded, err := Dictionaries(nil).DecodeValue(patched)
		require.NoError(t, err)
		require.Equal(t, value, decoded)
		base = Base{StoredValue: patched, Version: base.Version + 1}
	}
	require.Greater(t, editCount, 50)
}

func TestNormalizedValueLacksTheTextThatEditsRemoved(t *testing.T) {
	const secret = "THE-REMOVED-TEXT"
	value := buildDocument(100)
	patched := patchBase(t, newBase(append([]byte(secret), value...)), value)
	require.True(t, bytes.Contains(patched.Data, []byte(secret)))
	normalized, err := Dictionaries(nil).NormalizeValue(patched)
	require.NoError(t, err)
	require.Equal(t, CompressValue(value), normalized)
}

func TestUnsuitableBaseIsNotPatched(t *testing.T) {
	value := buildDocument(100)
	old := newBase(value)
	old.MinOriginVersion = old.Version + 1
	for name, base := range map[string]Base{
		"old version":  old,
		"old origin":   {StoredValue: patchBase(t, newBase(value), value), Version: 9, MinOriginVersion: 8},
		"uncompressed": {StoredValue: StoredValue{Data: value, Size: len(value)}},
		"much larger":  newBase(buildDocument(200)),
	} {
		require.Nil(t, patchBase(t, base, value).Data, name)
	}
}

func FuzzAppendPatched(f *testing.F) {
	value := buildDocument(10)
	f.Add(patchBase(f, newBase(value), value[1:]).Data, []byte{0, 0x80, 10, 2}, uint16(1280))
	f.Add(newBase(value).Data, []byte{0, 0x80, 10, 2}, uint16(1280))
	f.Fuzz(func(t *testing.T, data, edit []byte, size uint16) {
		base := Base{StoredValue: StoredValue{Data: data, Size: len(value)}}
		patched, isPatched := base.AppendPatched(nil, edit, int(size))
		if !isPatched {
			return
		}
		require.NoError(t, ValidateSizes(int(size), len(patched)))
		decoded, err := Dictionaries(nil).AppendDecoded(nil, StoredValue{Data: patched, Size: int(size)})
		if err == nil {
			require.Len(t, decoded, int(size))
		} else {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}
