package kv

import (
	"bytes"
	"fmt"
)

// Range selects keys by etcd's convention. An empty End selects Key alone, an
// End of one zero byte selects every key from Key on, and any other End
// selects [Key, End).
type Range struct {
	Key []byte
	End []byte
}

const unboundedEnd = "\x00"

// NewPrefixRange returns the range of all keys that start with prefix.
func NewPrefixRange(prefix []byte) Range {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] != 0xff {
			end := bytes.Clone(prefix[:i+1])
			end[i]++
			return Range{Key: prefix, End: end}
		}
	}
	return Range{Key: prefix, End: []byte(unboundedEnd)}
}

// IsSingleKey reports whether the range selects Key alone.
func (r Range) IsSingleKey() bool { return len(r.End) == 0 }

// IsUnbounded reports whether the range has no upper bound.
func (r Range) IsUnbounded() bool { return string(r.End) == unboundedEnd }

// ContainsKey reports whether the range selects key.
func (r Range) ContainsKey(key []byte) bool {
	if r.IsSingleKey() {
		return bytes.Equal(key, r.Key)
	}
	return bytes.Compare(key, r.Key) >= 0 && (r.IsUnbounded() || bytes.Compare(key, r.End) < 0)
}

// ContainsRange reports whether r, which is not a single key, selects every key of inner.
func (r Range) ContainsRange(inner Range) bool {
	return r.ContainsKey(inner.Key) &&
		(inner.IsSingleKey() || r.IsUnbounded() || !inner.IsUnbounded() && bytes.Compare(inner.End, r.End) <= 0)
}

func (r Range) String() string {
	switch {
	case r.IsSingleKey():
		return fmt.Sprintf("key %q", r.Key)
	case r.IsUnbounded():
		return fmt.Sprintf("keys from %q on", r.Key)
	default:
		return fmt.Sprintf("keys in [%q, %q)", r.Key, r.End)
	}
}

// Validate returns an error if a bound is too long, or a single key is invalid.
// A bound may have one byte more than a key, so that it can exclude the longest key.
func (r Range) Validate() error {
	if r.IsSingleKey() {
		return ValidateKey(r.Key)
	}
	return validateSize("range bound", max(len(r.Key), len(r.End)), MaxKeySize+1)
}
