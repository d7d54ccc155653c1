package batch

import "fmt"

// DeltaReplacer returns the Data of a compression.StoredValue for each of mutations, or nil where the delta is to stay.
// Each mutation holds a delta from the element of baseVersions that has its index.
type DeltaReplacer func(mutations []Mutation, baseVersions []uint64) [][]byte

// ReplaceDeltas returns packed, a result of Pack, with whole values instead of some of its deltas, for a receiver that lacks their bases.
// The result is packed itself if replace keeps every delta. Otherwise it is compressed only if isCompressing is set.
func ReplaceDeltas(packed []byte, isCompressing bool, replace DeltaReplacer) ([]byte, error) {
	data, err := decompressPacked(packed)
	if err != nil || !isDeltaBatch(data) {
		return packed, err
	}
	b := Batch{data: data}
	mutations, _, err := b.listDeltaMutations()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	baseVersions := make([]uint64, len(mutations))
	for i := range mutations {
		baseVersions[i] = decodeStoredDelta(mutations[i].Value.Data).BaseVersion
	}
	var replacements []replacement
	size := len(data)
	for i, stored := range replace(mutations, baseVersions) {
		if stored != nil {
			replacements, size = append(replacements, replacement{mutations[i].ValueOffset, stored}), size+len(stored)
		}
	}
	if len(replacements) == 0 {
		return packed, nil
	}
	mixed := Batch{data: b.replaceValues(b.GetFormatVersion(), replacements, size)}
	if isCompressing {
		return mixed.compress(), nil
	}
	return mixed.data, nil
}
