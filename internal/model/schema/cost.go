package schema

import (
	"errors"
	"fmt"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

// The unit of cost is one application of a subschema to a JSON value, which takes 0.1 to 0.5 µs. It depends on no clock.
const (
	baseCostLimit    = 10_000
	costLimitPerByte = 16
	maxCostLimit     = 1_000_000
	// bytesPerCost is the work on strings that counts as one unit: bytes compared, or bytes times instructions of a pattern.
	bytesPerCost = 64
	// statesPerCost is the work of countedPattern.addStateCost and of its match that counts as one unit.
	statesPerCost = 32
	// bytesPerScanCost converts the time of reading a value, which the limit omits.
	bytesPerScanCost = 16
	// numberCost is that of an exact comparison of two numbers.
	numberCost = 2
	// maxInlineEnumCost is the most that an enum may cost before the counter of its subschema runs.
	maxInlineEnumCost = 4
)

var (
	errTooCostly   = errors.New("validation exceeds the limit on its cost")
	errNeedsMemory = errors.New("the library could keep more errors than maxErrorCount")
)

// getCostLimit returns the cost that the validation of a value of size bytes may have, for each schema.
func getCostLimit(size int) int { return min(baseCostLimit+costLimitPerByte*size, maxCostLimit) }

// validate returns nil if value meets the schema, and the cost that it used. newViolation describes its error.
// Each application of a subschema can leave an error, so it returns errNeedsMemory if one run of the library makes over maxErrorCount.
func (v *validator) validate(value []byte, maxErrorCount int) (cost int, err error) {
	v.countsPatternStates, v.maxErrorCount, v.remainingErrorCount = false, maxErrorCount, 0
	cost, err = v.validateWithinLimit(value)
	if errors.Is(err, errTooCostly) && v.programSize > 0 {
		firstCost := cost
		v.countsPatternStates = true
		cost, err = v.validateWithinLimit(value)
		cost += firstCost
	}
	return cost, err
}

func (v *validator) validateWithinLimit(value []byte) (cost int, err error) {
	costLimit := getCostLimit(len(value))
	v.remainingCost = costLimit
	defer func() {
		// The library cannot be canceled, so addCost unwinds it.
		if v.remainingCost < 0 {
			_ = recover()
			err = errTooCostly
		} else if v.remainingErrorCount < 0 {
			_ = recover()
			err = errNeedsMemory
		}
		cost += len(value)/bytesPerScanCost + costLimit - max(0, v.remainingCost)
	}()
	if !v.rootPlan.isDelegated && v.scanner.acceptsText(value) {
		return 0, nil
	}
	cost, v.remainingCost = costLimit-v.remainingCost, costLimit
	parsed, err := parseJSON(value, 0)
	if err != nil {
		return cost, fmt.Errorf("the value is not JSON: %w", err)
	}
	return cost, v.runLibrary(v.root, parsed)
}

func (v *validator) runLibrary(subschema *jsonschema.Schema, value parsedValue) error {
	v.addCost(1 + value.depthSum/8) // Each error holds a copy of its path.
	v.remainingErrorCount = v.maxErrorCount
	return subschema.Validate(value.root)
}

func (v *validator) addCost(cost int) {
	v.remainingCost -= cost
	if v.remainingCost < 0 {
		panic(errTooCostly)
	}
}

// installCostCounter makes s add its cost before it does the work. The only callback that the library
// runs before it descends is that of "format", which follows "type", "const" and "enum".
func (v *validator) installCostCounter(s *jsonschema.Schema) {
	v.moveCostlyConstants(s)
	replaceItemKeywords(s)
	patternCount := len(s.PatternProperties)
	replaceMemberKeywords(s)
	inPlaceCount := 1 + len(listInPlaceSubschemas(s))
	fixedCost := inPlaceCount + measureInlineConstants(s) + len(s.Required)/8 + len(s.Dependencies)
	for _, names := range s.DependentRequired {
		fixedCost += 1 + len(names)/8
	}
	needsUniqueItems := s.UniqueItems
	if needsUniqueItems {
		s.UniqueItems, s.Extensions = false, append(s.Extensions, uniqueItems{})
	}
	stringWeight := 1
	format := jsonschema.Format{Validate: func(any) error { return nil }}
	if s.Format != nil && s.Format.Name != "regex" { // That format would compile the value.
		format, stringWeight = addSyntaxCheck(*s.Format), stringWeight+16
	}
	s.Format = &jsonschema.Format{Name: format.Name, Validate: func(value any) error {
		cost, applicationCount := fixedCost, inPlaceCount
		switch value := value.(type) {
		case string:
			cost += len(value) * stringWeight / bytesPerCost
		case []any:
			cost, applicationCount = cost+len(value), applicationCount+len(value)
			if needsUniqueItems {
				cost += measureComparison(value)
			}
		case map[string]any:
			cost, applicationCount = cost+len(value)*(1+patternCount), applicationCount+len(value)
		}
		if v.remainingErrorCount -= applicationCount; v.remainingErrorCount < 0 {
			panic(errNeedsMemory)
		}
		v.addCost(cost)
		return format.Validate(value)
	}}
}

// measureInlineConstants returns the cost of the "enum" and the "const" that the library checks before the counter of s.
func measureInlineConstants(s *jsonschema.Schema) (cost int) {
	if s.Const != nil {
		cost += measureComparison(*s.Const)
	}
	if s.Enum != nil {
		cost += measureComparison(s.Enum.Values)
	}
	return cost
}

// measureComparison returns the most that a comparison with value costs.
func measureComparison(value any) (cost int) {
	switch value := value.(type) {
	case string:
		return len(value) / bytesPerCost
	case []any:
		for _, item := range value {
			cost += measureComparison(item)
		}
		return cost + 1 + len(value)/16
	case map[string]any:
		for _, member := range value {
			cost += measureComparison(member)
		}
		return cost + 1 + len(value)/4 + sumNameSizes(value)/bytesPerCost
	default:
		return numberCost
	}
}

func sumNameSizes(object map[string]any) (size int) {
	for name := range object {
		size += len(name)
	}
	return size
}
