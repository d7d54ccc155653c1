package schema

import (
	"encoding/json"
	"maps"
	"math/big"
	"slices"
	"strconv"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/santhosh-tekuri/jsonschema/v6/kind"
)

// uniqueItems checks "uniqueItems" in linear time. The library compares all pairs of items whose
// hashes collide, and its hash omits the signs of numbers and the ends of arrays.
type uniqueItems struct{}

func (uniqueItems) Validate(context *jsonschema.ValidatorContext, value any) {
	items, _ := value.([]any)
	indexByEncoding := make(map[string]int, len(items))
	var encoding []byte
	for index, item := range items {
		encoding = appendCanonicalEncoding(encoding[:0], item)
		if firstIndex, isRepeated := indexByEncoding[string(encoding)]; isRepeated {
			context.AddError(&kind.UniqueItems{Duplicates: [2]int{firstIndex, index}})
			return
		}
		indexByEncoding[string(encoding)] = index
	}
}

// appendCanonicalEncoding appends the same bytes for two results of parseJSON exactly if JSON Schema defines them as equal.
func appendCanonicalEncoding(encoding []byte, value any) []byte {
	switch value := value.(type) {
	case string:
		encoding = append(strconv.AppendInt(encoding, int64(len(value)), 10), ':')
		return append(encoding, value...)
	case json.Number:
		number, _ := new(big.Rat).SetString(value.String()) // parseJSON has accepted it.
		encoding = append(number.Num().Append(encoding, 16), '/')
		return append(number.Denom().Append(encoding, 16), ';')
	case []any:
		encoding = append(encoding, '[')
		for _, item := range value {
			encoding = appendCanonicalEncoding(encoding, item)
		}
		return append(encoding, ']')
	case map[string]any:
		encoding = append(encoding, '{')
		for _, name := range slices.Sorted(maps.Keys(value)) {
			encoding = appendCanonicalEncoding(appendCanonicalEncoding(encoding, name), value[name])
		}
		return append(encoding, '}')
	case bool:
		return strconv.AppendBool(append(encoding, '?'), value)
	}
	return append(encoding, "null"...)
}
