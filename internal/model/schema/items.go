package schema

import (
	"strconv"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/santhosh-tekuri/jsonschema/v6/kind"
)

// The library keeps an error of about 300 bytes for each item that fails a subschema, and an array can have 500,000 items.
// These extensions keep one. The compiler has recorded which items a subschema evaluates, so "unevaluatedItems" is unaffected.

// replaceItemKeywords moves the keywords of s that apply one subschema to many items into extensions.
func replaceItemKeywords(s *jsonschema.Schema) {
	if s.Items2020 != nil {
		s.Items2020, s.Extensions = nil, append(s.Extensions, remainingItems{s.Items2020, len(s.PrefixItems)})
	}
	tuple, _ := s.Items.([]*jsonschema.Schema)
	for _, field := range []*any{&s.Items, &s.AdditionalItems} {
		if subschema, isSubschema := (*field).(*jsonschema.Schema); isSubschema {
			*field, s.Extensions = nil, append(s.Extensions, remainingItems{subschema, len(tuple)})
		}
	}
	if s.Contains != nil {
		s.Contains, s.Extensions = nil, append(s.Extensions, containedItems{s.Contains, s})
	}
}

// remainingItems applies subschema to the items from firstIndex on, up to the first that fails it.
type remainingItems struct {
	subschema  *jsonschema.Schema
	firstIndex int
}

func (r remainingItems) Validate(context *jsonschema.ValidatorContext, value any) {
	items, _ := value.([]any)
	for index := r.firstIndex; index < len(items); index++ {
		if err := context.Validate(r.subschema, items[index], []string{strconv.Itoa(index)}); err != nil {
			context.AddErr(err)
			return
		}
	}
}

// containedItems checks "contains", with the "minContains" and "maxContains" of parent.
type containedItems struct{ subschema, parent *jsonschema.Schema }

func (c containedItems) Validate(context *jsonschema.ValidatorContext, value any) {
	items, isArray := value.([]any)
	var matchedIndexes []int
	for index, item := range items {
		if context.Validate(c.subschema, item, []string{strconv.Itoa(index)}) == nil {
			matchedIndexes = append(matchedIndexes, index)
			if c.parent.DraftVersion >= 2020 {
				context.EvaluatedItem(index)
			}
		}
	}
	switch minimum, maximum := c.parent.MinContains, c.parent.MaxContains; {
	case !isArray:
	case minimum == nil && len(matchedIndexes) == 0:
		context.AddError(&kind.Contains{})
	case minimum != nil && len(matchedIndexes) < *minimum:
		context.AddError(&kind.MinContains{Got: matchedIndexes, Want: *minimum})
	case maximum != nil && len(matchedIndexes) > *maximum:
		context.AddError(&kind.MaxContains{Got: matchedIndexes, Want: *maximum})
	}
}
