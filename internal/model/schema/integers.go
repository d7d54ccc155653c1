package schema

import (
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

// maxBoundaryCount bounds the validations in findIntegerRanges, and the ranges in a row.
const maxBoundaryCount = 256

// integerRange includes both of its ends.
type integerRange struct{ first, last int64 }

func (r integerRange) contains(number int64) bool { return r.first <= number && number <= r.last }

// findIntegerRanges returns the 64-bit integers that meet the schema, so that the writer can check an increment without a validator.
//
// Without "multipleOf", the result for an integer changes only at a number that the schema names. So one
// integer decides for each range between those. With it, or with too many numbers, the result is empty.
func (v *validator) findIntegerRanges() (ranges []integerRange) {
	numbers, isComplete := listComparedNumbers(v.root, map[*jsonschema.Schema]bool{})
	starts := []int64{math.MinInt64}
	for _, number := range numbers {
		floor := new(big.Int).Div(number.Num(), number.Denom())
		for _, start := range []*big.Int{floor, new(big.Int).Add(floor, big.NewInt(1))} {
			if start.IsInt64() {
				starts = append(starts, start.Int64())
			}
		}
	}
	slices.Sort(starts)
	starts = slices.Compact(starts)
	if !isComplete || len(starts) > maxBoundaryCount {
		return nil
	}
	for i, first := range starts {
		last := int64(math.MaxInt64)
		if i+1 < len(starts) {
			last = starts[i+1] - 1
		}
		_, err := v.validate(strconv.AppendInt(nil, first, 10), math.MaxInt)
		switch {
		case err != nil:
		case len(ranges) > 0 && ranges[len(ranges)-1].last == first-1:
			ranges[len(ranges)-1].last = last
		default:
			ranges = append(ranges, integerRange{first, last})
		}
	}
	return ranges
}

// listComparedNumbers returns the numbers with which s compares its own value. isComplete is false if s also divides that.
func listComparedNumbers(s *jsonschema.Schema, visited map[*jsonschema.Schema]bool) (numbers []*big.Rat, isComplete bool) {
	if visited[s] {
		return nil, true
	}
	visited[s] = true
	numbers = []*big.Rat{s.Minimum, s.Maximum, s.ExclusiveMinimum, s.ExclusiveMaximum}
	var constants []any
	if s.Const != nil {
		constants = append(constants, *s.Const)
	}
	if s.Enum != nil {
		constants = append(constants, s.Enum.Values...)
	}
	for _, extension := range s.Extensions {
		if set, isSet := extension.(*constantSet); isSet {
			constants = append(constants, set.constants...)
		}
	}
	for _, constant := range constants {
		if literal, isNumber := constant.(json.Number); isNumber {
			number, _ := new(big.Rat).SetString(literal.String()) // parseJSON has accepted it.
			numbers = append(numbers, number)
		}
	}
	isComplete = s.MultipleOf == nil || new(big.Rat).Inv(s.MultipleOf).IsInt()
	for _, child := range listInPlaceSubschemas(s) {
		childNumbers, isChildComplete := listComparedNumbers(child, visited)
		numbers, isComplete = append(numbers, childNumbers...), isComplete && isChildComplete
	}
	return slices.DeleteFunc(numbers, func(number *big.Rat) bool { return number == nil }), isComplete
}

// AllowsSum reports whether an increment may have the result sum.
func (s *Schema) AllowsSum(sum int64) bool {
	return slices.ContainsFunc(s.integers, func(r integerRange) bool { return r.contains(sum) })
}

// DescribeSums states the rule of AllowsSum.
func (s *Schema) DescribeSums() string {
	var parts []string
	for _, r := range s.integers {
		switch {
		case r.first == r.last:
			parts = append(parts, fmt.Sprint(r.first))
		case r.last == math.MaxInt64:
			parts = append(parts, fmt.Sprint("at least ", r.first))
		case r.first == math.MinInt64:
			parts = append(parts, fmt.Sprint("at most ", r.last))
		default:
			parts = append(parts, fmt.Sprintf("from %d to %d", r.first, r.last))
		}
	}
	if len(parts) == 0 {
		return `no increment is allowed, because the schema admits no integer, or has "multipleOf" or over 127 bounds and constants`
	}
	return fmt.Sprintf("the result of an increment must be %.*s", maxMessageLength, strings.Join(parts, ", or "))
}
