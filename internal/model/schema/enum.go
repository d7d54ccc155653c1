package schema

import (
	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/santhosh-tekuri/jsonschema/v6/kind"
)

// constantSet checks an "enum" or a "const" with one lookup. The library compares the value with each constant, as exact fractions.
type constantSet struct {
	validator *validator
	constants []any
	encodings map[string]bool
	// hasContainer is false if no array or object needs to be encoded.
	hasContainer, isConst bool
}

// moveCostlyConstants replaces a large "enum" or "const" of s with a constantSet.
func (v *validator) moveCostlyConstants(s *jsonschema.Schema) {
	if s.Const != nil && measureComparison(*s.Const) > maxInlineEnumCost {
		s.Const, s.Extensions = nil, append(s.Extensions, v.newConstantSet([]any{*s.Const}, true))
	}
	if s.Enum != nil && measureComparison(s.Enum.Values) > maxInlineEnumCost {
		s.Enum, s.Extensions = nil, append(s.Extensions, v.newConstantSet(s.Enum.Values, false))
	}
}

func (v *validator) newConstantSet(constants []any, isConst bool) *constantSet {
	set := &constantSet{validator: v, constants: constants, encodings: map[string]bool{}, isConst: isConst}
	for _, constant := range constants {
		set.encodings[string(appendCanonicalEncoding(nil, constant))] = true
		set.hasContainer = set.hasContainer || isContainer(constant)
	}
	return set
}

func isContainer(value any) bool {
	switch value.(type) {
	case []any, map[string]any:
		return true
	}
	return false
}

func (c *constantSet) Validate(context *jsonschema.ValidatorContext, value any) {
	if c.hasContainer || !isContainer(value) {
		c.validator.addCost(measureComparison(value))
		if c.encodings[string(appendCanonicalEncoding(nil, value))] {
			return
		}
	}
	if c.isConst {
		context.AddError(&kind.Const{Got: value, Want: c.constants[0]})
	} else {
		context.AddError(&kind.Enum{Got: value, Want: c.constants})
	}
}
