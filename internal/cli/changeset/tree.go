package changeset

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/filetree"
	"github.com/dosmark/tidemark/internal/model/kv"
)

// maxExcludedKeyCount bounds the ranges that the writer scans for one push.
const maxExcludedKeyCount = 100

// ignoredKey is an existing key that TreeOptions.Filter ignores.
type ignoredKey struct {
	client.ExcludedKey
	version uint64
}

// selectExcludedKeys returns, in key order, the most recently changed of keys, which it reorders.
func selectExcludedKeys(keys []ignoredKey) (excludedKeys []client.ExcludedKey) {
	slices.SortFunc(keys, func(a, b ignoredKey) int { return cmp.Compare(b.version, a.version) })
	for _, key := range keys[:min(len(keys), maxExcludedKeyCount)] {
		excludedKeys = append(excludedKeys, key.ExcludedKey)
	}
	slices.SortFunc(excludedKeys, func(a, b client.ExcludedKey) int { return cmp.Compare(a.Index, b.Index) })
	return excludedKeys
}

// TreeOptions says how a tree is compared with a prefix.
type TreeOptions struct {
	Prefix string
	// Filter is that of the tree. A key that it ignores is never deleted, since its file may exist.
	Filter filetree.Filter
	// Prunes deletes the keys that have no file.
	Prunes bool
	// KeepsPrevious sets Change.Previous.
	KeepsPrevious bool
}

// TreePlan makes a prefix equal to a tree.
type TreePlan struct {
	Plan
	// ExtraKeys have no file, and stay.
	ExtraKeys []string
	// TemporaryKeys have a file, and a TTL or a lease that the plan removes.
	TemporaryKeys []string
	// ManagedKeyCount is the number of existing keys that TreeOptions.Filter does not ignore.
	ManagedKeyCount int
}

// PlanTree compares tree with pages, which list the prefix at one cursor. It keeps only the values that differ.
func PlanTree(ctx context.Context, tree filetree.Tree, pages iter.Seq2[client.Page, error], options TreeOptions) (TreePlan, error) {
	plan := TreePlan{Plan: Plan{Base: client.PrefixState{Prefix: options.Prefix}}}
	unmatchedPaths := maps.Clone(tree.Paths)
	var ignoredKeys []ignoredKey
	for page, err := range pages {
		if err != nil {
			return TreePlan{}, err
		}
		plan.Base.Cursor = page.Cursor
		for _, record := range page.Records {
			plan.Base.KeyCount++
			name := strings.TrimPrefix(record.Key, options.Prefix)
			filePath, hasFile := unmatchedPaths[name]
			delete(unmatchedPaths, name)
			if !hasFile && options.Filter.IsIgnored(name) {
				plan.ExtraKeys = append(plan.ExtraKeys, record.Key)
				if len(record.Key) < kv.MaxKeySize { // The range after it starts with one more byte.
					ignoredKeys = append(ignoredKeys, ignoredKey{client.ExcludedKey{Key: record.Key, Index: plan.Base.KeyCount - 1}, record.Version})
				}
				continue
			}
			plan.ManagedKeyCount++
			switch {
			case hasFile:
				err = plan.addFile(filePath, record, options)
			case options.Prunes:
				plan.addChange(client.NewDelete(record.Key), record, options)
			default:
				plan.ExtraKeys = append(plan.ExtraKeys, record.Key)
			}
			if err != nil {
				return TreePlan{}, err
			}
		}
	}
	for name, filePath := range unmatchedPaths {
		if ctx.Err() != nil {
			return TreePlan{}, context.Cause(ctx)
		}
		if err := plan.addFile(filePath, client.Record{Key: options.Prefix + name}, options); err != nil {
			return TreePlan{}, err
		}
	}
	plan.sortChanges()
	plan.ExcludedKeys = selectExcludedKeys(ignoredKeys)
	// If the tree stands for every key that is not ignored, two runs must not mix.
	plan.GuardsPrefix = !slices.ContainsFunc(plan.ExtraKeys, func(key string) bool { return !options.Filter.IsIgnored(strings.TrimPrefix(key, options.Prefix)) })
	return plan, nil
}

func (p *TreePlan) addFile(filePath string, record client.Record, options TreeOptions) error {
	if err := kv.ValidateKey([]byte(record.Key)); err != nil {
		return fmt.Errorf("%q: %w", filePath, err)
	}
	value, err := filetree.ReadValue(filePath)
	if err != nil {
		return err
	}
	if record.HasLease {
		p.TemporaryKeys = append(p.TemporaryKeys, record.Key)
	}
	p.addChange(client.NewPermanentPut(record.Key, value), record, options)
	return nil
}

func (p *TreePlan) addChange(operation client.Operation, record client.Record, options TreeOptions) {
	change := Change{Operation: operation, Version: record.Version}
	if change.isMadeIn(record) {
		return
	}
	if options.KeepsPrevious {
		change.Previous = new(record)
	}
	p.Changes = append(p.Changes, change)
}
