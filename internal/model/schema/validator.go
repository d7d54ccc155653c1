package schema

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/big"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

const (
	// documentURL is the base of relative references. Nothing is loaded from it.
	documentURL = "tidemark:///schema"
	// maxNodeCount bounds the JSON values in a schema, because the time of a compilation is quadratic in its subschemas.
	maxNodeCount = 10_000
	// maxProgramSize bounds the instructions of all patterns in a schema.
	maxProgramSize = 100_000
	// maxChainLength bounds the subschemas that apply each other to the same JSON value.
	maxChainLength = 32
)

// validator is a compiled schema. It validates one value at a time, because it counts the cost of that.
type validator struct {
	root     *jsonschema.Schema
	rootPlan *plan
	scanner  scanner
	// chainLengths has each subschema that root can reach.
	chainLengths  map[*jsonschema.Schema]int
	programSizes  map[string]int
	programSize   int
	remainingCost int
	// remainingErrorCount starts at maxErrorCount in each run of the library.
	maxErrorCount, remainingErrorCount int
	// countsPatternStates selects the exact cost of patterns, which doubles their time, instead of an upper bound.
	countsPatternStates bool
}

type refusingLoader struct{}

func (refusingLoader) Load(string) (any, error) {
	return nil, errors.New(`a schema cannot load a file or a URL; copy the definition into "$defs"`)
}

func compileValidator(document []byte) (*validator, error) {
	parsed, err := parseJSON(document, 0)
	if err != nil {
		return nil, fmt.Errorf("the schema is not JSON: %w", err)
	}
	if parsed.nodeCount > maxNodeCount {
		return nil, fmt.Errorf("the schema has %d JSON values; the limit is %d", parsed.nodeCount, maxNodeCount)
	}
	if err := checkCountKeywords("", parsed.root); err != nil {
		return nil, err
	}
	v := &validator{chainLengths: map[*jsonschema.Schema]int{}, programSizes: map[string]int{}}
	compiler := jsonschema.NewCompiler()
	compiler.DefaultDraft(jsonschema.Draft2020)
	compiler.UseLoader(refusingLoader{})
	compiler.UseRegexpEngine(v.compilePattern)
	registerInternationalFormats(compiler)
	if err := compiler.AddResource(documentURL, parsed.root); err != nil {
		return nil, err
	}
	v.root, err = compiler.Compile(documentURL)
	if err != nil {
		return nil, fmt.Errorf("the schema is invalid: %.2000s", strings.ReplaceAll(err.Error(), documentURL, ""))
	}
	if err := v.collectSubschemas(); err != nil {
		return nil, err
	}
	v.rootPlan, v.scanner.validator = planner{map[*jsonschema.Schema]*plan{}}.getPlan(v.root), v
	for subschema := range v.chainLengths {
		v.installCostCounter(subschema)
	}
	return v, nil
}

// countKeywords have a number that the library converts to an int, without a check for overflow.
var countKeywords = []string{"minLength", "maxLength", "minItems", "maxItems", "minProperties", "maxProperties", "minContains", "maxContains"}

// checkCountKeywords returns an error if value, which is the member name of an object, has one of countKeywords that exceeds an int.
func checkCountKeywords(name string, value any) (err error) {
	switch value := value.(type) {
	case json.Number:
		if !slices.Contains(countKeywords, name) {
			return nil
		}
		count, _ := new(big.Rat).SetString(value.String()) // parseJSON has accepted it.
		if count.Cmp(big.NewRat(math.MaxInt, 1)) > 0 {
			return fmt.Errorf("%q is %s, expected at most %d", name, value, math.MaxInt)
		}
	case []any:
		for _, item := range value {
			err = cmp.Or(err, checkCountKeywords("", item))
		}
	case map[string]any:
		for memberName, member := range value {
			err = cmp.Or(err, checkCountKeywords(memberName, member))
		}
	}
	return err
}

func (v *validator) compilePattern(pattern string) (jsonschema.Regexp, error) {
	if _, isKnown := v.programSizes[pattern]; !isKnown && v.programSize <= maxProgramSize {
		tree, err := syntax.Parse(pattern, syntax.Perl)
		if err != nil {
			return nil, err
		}
		v.programSizes[pattern] = estimateProgramSize(tree)
	}
	v.programSize += v.programSizes[pattern]
	if v.programSize > maxProgramSize {
		return nil, errors.New("the schema's patterns are too large; use minLength and maxLength instead of large repetition counts")
	}
	compiled, err := regexp.Compile(pattern)
	return &countedPattern{Regexp: compiled, validator: v, programSize: v.programSizes[pattern]}, err
}

func estimateProgramSize(tree *syntax.Regexp) int {
	size := 1
	if tree.Op == syntax.OpLiteral {
		size = len(tree.Rune)
	}
	for _, child := range tree.Sub {
		size += estimateProgramSize(child) * max(1, tree.Min, tree.Max)
	}
	return size
}

// collectSubschemas fills chainLengths, and refuses a schema whose cost could not be counted.
func (v *validator) collectSubschemas() error {
	for queue := []*jsonschema.Schema{v.root}; len(queue) > 0; queue = queue[1:] {
		if _, err := v.measureChain(queue[0], 1, &queue); err != nil {
			return err
		}
	}
	return nil
}

// measureChain returns the length of the longest chain that starts at subschema, and appends the subschemas for elements to queue.
func (v *validator) measureChain(subschema *jsonschema.Schema, depth int, queue *[]*jsonschema.Schema) (int, error) {
	length, isMeasured := v.chainLengths[subschema]
	switch {
	case depth+length-1 > maxChainLength || depth > maxChainLength:
		return 0, fmt.Errorf("the subschema %q refers to itself without descending into the value, or is in a chain of over %d references", getRuleName(subschema.Location), maxChainLength)
	case isMeasured:
		return length, nil
	case subschema.DynamicRef != nil || subschema.RecursiveRef != nil:
		return 0, fmt.Errorf(`the subschema %q has "$dynamicRef" or "$recursiveRef"; use "$ref"`, getRuleName(subschema.Location))
	}
	if subschema.Ref != nil && subschema.DraftVersion < 2019 {
		subschema.Const = nil // These drafts ignore every keyword beside "$ref", but the library checks this one.
	}
	for _, child := range listInPlaceSubschemas(subschema) {
		childLength, err := v.measureChain(child, depth+1, queue)
		if err != nil {
			return 0, err
		}
		length = max(length, childLength)
	}
	v.chainLengths[subschema] = length + 1
	*queue = append(*queue, listElementSubschemas(subschema)...)
	return length + 1, nil
}

// listInPlaceSubschemas returns the subschemas that s applies to its own value.
func listInPlaceSubschemas(s *jsonschema.Schema) []*jsonschema.Schema {
	fields := []any{s.Ref, s.Not, s.If, s.Then, s.Else, s.AllOf, s.AnyOf, s.OneOf, slices.Collect(maps.Values(s.DependentSchemas))}
	return flattenSubschemas(slices.AppendSeq(fields, maps.Values(s.Dependencies)))
}

// listElementSubschemas returns the subschemas that s applies to the members, names or items of its value.
func listElementSubschemas(s *jsonschema.Schema) []*jsonschema.Schema {
	return flattenSubschemas([]any{
		slices.Collect(maps.Values(s.Properties)), slices.Collect(maps.Values(s.PatternProperties)), s.AdditionalProperties, s.UnevaluatedProperties, s.PropertyNames,
		s.Items, s.AdditionalItems, s.PrefixItems, s.Items2020, s.UnevaluatedItems, s.Contains,
	})
}

func flattenSubschemas(fields []any) (subschemas []*jsonschema.Schema) {
	for _, field := range fields {
		switch field := field.(type) {
		case *jsonschema.Schema:
			subschemas = append(subschemas, field)
		case []*jsonschema.Schema:
			subschemas = append(subschemas, field...)
		}
	}
	return slices.DeleteFunc(subschemas, func(s *jsonschema.Schema) bool { return s == nil })
}

// getRuleName returns the JSON pointer in a location of the library, with its "#".
func getRuleName(location string) string { return strings.TrimPrefix(location, documentURL) }
