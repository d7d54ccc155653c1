package schema

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
)

// Set is an immutable set of schemas. A value must meet every schema whose prefix its key has.
type Set struct {
	// rows is the table that the set was decoded from, or nil.
	rows     *clusterstate.Rows
	byPrefix map[string]*Schema
	// prefixSizes is sorted, and has no duplicate.
	prefixSizes []int
}

// NewSet returns the set of schemas, which must have distinct prefixes.
func NewSet(schemas ...*Schema) *Set {
	set := &Set{byPrefix: make(map[string]*Schema, len(schemas))}
	for _, s := range schemas {
		set.byPrefix[s.Prefix] = s
		set.prefixSizes = append(set.prefixSizes, len(s.Prefix))
	}
	slices.Sort(set.prefixSizes)
	set.prefixSizes = slices.Compact(set.prefixSizes)
	return set
}

// IsEmpty reports whether the set allows every value.
func (s *Set) IsEmpty() bool { return len(s.byPrefix) == 0 }

// GetVersion returns the version of the latest change of any schema, or 0.
func (s *Set) GetVersion() uint64 { return s.rows.GetLatestVersion() }

// ListApplicable iterates over the schemas that apply to key, from the shortest prefix on.
func (s *Set) ListApplicable(key []byte) iter.Seq[*Schema] {
	return func(yield func(*Schema) bool) {
		for _, size := range s.prefixSizes {
			if size > len(key) {
				return
			}
			if found := s.byPrefix[string(key[:size])]; found != nil && !yield(found) {
				return
			}
		}
	}
}

// HasNewerSchema reports whether a schema that applies to key was set after version.
func (s *Set) HasNewerSchema(key []byte, version uint64) bool {
	for applicable := range s.ListApplicable(key) {
		if applicable.version > version {
			return true
		}
	}
	return false
}

// ListOverlapping returns the schemas that apply to some key under prefix, in the order of their prefixes.
func (s *Set) ListOverlapping(prefix string) (overlapping []*Schema) {
	for _, candidate := range s.byPrefix {
		if strings.HasPrefix(prefix, candidate.Prefix) || strings.HasPrefix(candidate.Prefix, prefix) {
			overlapping = append(overlapping, candidate)
		}
	}
	slices.SortFunc(overlapping, func(a, b *Schema) int { return strings.Compare(a.Prefix, b.Prefix) })
	return overlapping
}

// CheckValue returns a *Violation unless value meets the schemas of key.
func (s *Set) CheckValue(key, value []byte) error {
	if _, violation, _ := s.findViolation(key, value, math.MaxInt); violation != nil {
		return violation
	}
	return nil
}

// findViolation has no result if needsMemory, which means that maxErrorCount is too low.
func (s *Set) findViolation(key, value []byte, maxErrorCount int) (cost int, _ *Violation, needsMemory bool) {
	for applicable := range s.ListApplicable(key) {
		schemaCost, err := applicable.validate(value, maxErrorCount)
		cost += schemaCost
		if errors.Is(err, errNeedsMemory) {
			return cost, nil, true
		}
		if err != nil {
			return cost, newViolation(key, applicable.Prefix, err), false
		}
	}
	return cost, nil, false
}

// Cache decodes the schemas of a state once, and keeps those that later states share. The zero value is ready for concurrent use.
type Cache struct{ latest atomic.Pointer[Set] }

var emptySet = NewSet()

// GetSet returns the schemas of state.
func (c *Cache) GetSet(state *clusterstate.State) *Set {
	rows, previous := state.GetRows(clusterstate.Schemas), c.latest.Load()
	if previous == nil {
		previous = emptySet
	}
	if previous.rows == rows {
		return previous
	}
	var schemas []*Schema
	for prefix, value := range rows.ListFrom("") {
		decoded, version := previous.byPrefix[prefix], rows.GetVersion(prefix)
		if decoded == nil || decoded.version != version {
			decoded = DecodeRow(clusterstate.Change{Key: prefix, Value: value, Version: version})
		}
		schemas = append(schemas, decoded)
	}
	set := NewSet(schemas...)
	set.rows = rows
	c.latest.Store(set)
	return set
}

// CheckLimits returns an error if the schemas of state exceed MaxCount, MaxTotalSize or MaxNestedCount.
func CheckLimits(state *clusterstate.State) error {
	rows, totalSize := state.GetRows(clusterstate.Schemas), 0
	var enclosing []string
	for prefix, value := range rows.ListFrom("") {
		totalSize += len(prefix) + len(value)
		enclosing = append(slices.DeleteFunc(enclosing, func(outer string) bool { return !strings.HasPrefix(prefix, outer) }), prefix)
		if len(enclosing) > MaxNestedCount {
			return fmt.Errorf("%d schemas would apply to prefix %.256q; the limit is %d", len(enclosing), prefix, MaxNestedCount)
		}
	}
	if rows.GetCount() > MaxCount || totalSize > MaxTotalSize {
		return fmt.Errorf("the cluster would have %d schemas with %d bytes; the limits are %d and %d", rows.GetCount(), totalSize, MaxCount, MaxTotalSize)
	}
	return nil
}
