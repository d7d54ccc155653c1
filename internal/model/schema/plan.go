package schema

import (
	"cmp"
	"math"
	"math/big"
	"reflect"
	"slices"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

// plan is a subschema in the form that a scanner checks while it reads the tokens of a value.
type plan struct {
	subschema *jsonschema.Schema
	// isDelegated is true if subschema has a keyword that the other fields cannot express.
	isDelegated bool
	// deniedTypes has the JSON types that "type" and "enum" exclude. An integer is both a "number" and an "integer".
	deniedTypes struct{ object, array, text, number, integer, boolean, null bool }

	properties    map[string]propertyPlan
	requiredCount int
	// additional is nil if the object may have no other property.
	additional, items *plan

	propertyCount, itemCount, length, integer integerRange
	hasNumberBounds                           bool
	enum                                      map[string]bool
	pattern                                   *countedPattern
}

type propertyPlan struct {
	// plan is nil for a property that the object must not have.
	*plan
	isRequired bool
}

// plannedFields are the fields of jsonschema.Schema that a plan expresses, or that do not affect validation.
// A subschema with any other field, such as one of a later version of the library, is delegated.
var plannedFields = []string{
	"DraftVersion", "Location", "ID", "Anchor", "Title", "Description", "Default", "Comment", "ReadOnly", "WriteOnly", "Examples", "Deprecated",
	"Types", "Enum", "Properties", "Required", "AdditionalProperties", "MinProperties", "MaxProperties",
	"Items", "Items2020", "MinItems", "MaxItems", "MinLength", "MaxLength", "Pattern", "Minimum", "Maximum",
}

const annotationFieldCount = 12

// hasOnlyFields reports whether each exported field of s is zero or in names.
func hasOnlyFields(s *jsonschema.Schema, names ...string) bool {
	for field, value := range reflect.ValueOf(s).Elem().Fields() {
		if field.IsExported() && !value.IsZero() && !slices.Contains(names, field.Name) {
			return false
		}
	}
	return true
}

// planner must run before installCostCounter changes the subschemas.
type planner struct {
	plans map[*jsonschema.Schema]*plan
}

// unconstrained stands for an absent subschema.
var unconstrained = &jsonschema.Schema{}

func (p planner) getPlan(s *jsonschema.Schema) *plan {
	switch {
	case s == nil || s.Bool != nil && *s.Bool:
		s = unconstrained
	case s.Ref != nil && hasOnlyFields(s, append([]string{"Ref"}, plannedFields[:annotationFieldCount]...)...):
		return p.getPlan(s.Ref) // collectSubschemas has refused a cycle.
	}
	if known := p.plans[s]; known != nil {
		return known
	}
	_, isTuple := s.Items.([]*jsonschema.Schema)
	result := &plan{subschema: s, isDelegated: isTuple || !hasOnlyFields(s, plannedFields...)}
	p.plans[s] = result
	if !result.isDelegated {
		p.planScalars(result)
		p.planContainers(result)
	}
	return result
}

func (p planner) planScalars(result *plan) {
	s, denied := result.subschema, &result.deniedTypes
	isDenied := func(name string) bool {
		return s.Types != nil && !slices.Contains(s.Types.ToStrings(), name) || s.Enum != nil && name != "string"
	}
	denied.object, denied.array, denied.text = isDenied("object"), isDenied("array"), isDenied("string")
	denied.number, denied.integer = isDenied("number"), isDenied("number") && isDenied("integer")
	denied.boolean, denied.null = isDenied("boolean"), isDenied("null")
	if s.Enum != nil {
		result.enum = map[string]bool{}
		for _, value := range s.Enum.Values {
			text, isText := value.(string)
			result.enum[text], result.isDelegated = true, result.isDelegated || !isText
		}
	}
	if s.Pattern != nil {
		result.pattern = s.Pattern.(*countedPattern)
	}
	result.length = newCountRange(s.MinLength, s.MaxLength)
	first, isFirstExact := convertBound(s.Minimum, math.MinInt64)
	last, isLastExact := convertBound(s.Maximum, math.MaxInt64)
	result.integer, result.hasNumberBounds = integerRange{first, last}, s.Minimum != nil || s.Maximum != nil
	result.isDelegated = result.isDelegated || !isFirstExact || !isLastExact
}

func (p planner) planContainers(result *plan) {
	s := result.subschema
	result.propertyCount, result.itemCount = newCountRange(s.MinProperties, s.MaxProperties), newCountRange(s.MinItems, s.MaxItems)
	items, _ := s.Items.(*jsonschema.Schema)
	result.items = p.getPlan(cmp.Or(items, s.Items2020))
	if s.AdditionalProperties != false {
		additional, _ := s.AdditionalProperties.(*jsonschema.Schema)
		result.additional = p.getPlan(additional)
	}
	result.properties = map[string]propertyPlan{}
	for _, name := range s.Required {
		result.properties[name] = propertyPlan{plan: result.additional, isRequired: true}
	}
	result.requiredCount = len(result.properties)
	for name, property := range s.Properties {
		result.properties[name] = propertyPlan{plan: p.getPlan(property), isRequired: result.properties[name].isRequired}
	}
}

func newCountRange(minimum, maximum *int) integerRange {
	return integerRange{int64(*cmp.Or(minimum, new(0))), int64(*cmp.Or(maximum, new(math.MaxInt)))}
}

func convertBound(bound *big.Rat, absentValue int64) (_ int64, isExact bool) {
	if bound == nil {
		return absentValue, true
	}
	return bound.Num().Int64(), bound.IsInt() && bound.Num().IsInt64()
}
