package schema

import (
	"encoding/json"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// generator draws from few names and constants, so that a schema often decides a value by its last keyword.
type generator struct{ *rand.Rand }

func choose[T any](g generator, options ...T) T { return options[g.IntN(len(options))] }

func (g generator) generateSchema(depth int) any {
	if depth == 0 || g.IntN(8) == 0 {
		return choose[any](g, true, false, map[string]any{}, map[string]any{"$ref": "#"})
	}
	document, count, bound := map[string]any{}, g.IntN(3), choose[json.Number](g, "-1", "0", "1", "2", "1.5", "1e30")
	for range 1 + g.IntN(3) {
		switch keyword := choose(g, "type", "enum", "properties", "required", "additionalProperties", "items", "pattern", "minimum", "maximum",
			"minLength", "maxLength", "minItems", "maxItems", "minProperties", "maxProperties", "not", "uniqueItems", "$ref"); keyword {
		case "type":
			types := []string{"object", "array", "string", "number", "integer", "boolean", "null"}
			g.Shuffle(len(types), func(i, j int) { types[i], types[j] = types[j], types[i] })
			document[keyword] = types[:1+g.IntN(4)]
		case "enum":
			document[keyword] = choose(g, []any{"a", "é"}, []any{""}, []any{"a", 1, nil})
		case "properties":
			document[keyword] = map[string]any{choose(g, "a", "b"): g.generateSchema(depth - 1), "é": g.generateSchema(depth - 1)}
		case "required":
			document[keyword] = choose(g, []string{"a"}, []string{"a", "b"}, []string{"é"})
		case "additionalProperties", "items", "not":
			document[keyword] = g.generateSchema(depth - 1)
		case "pattern":
			document[keyword] = choose(g, "^a", "é$", "^.$")
		case "minimum", "maximum":
			document[keyword] = bound
		case "uniqueItems":
			document[keyword] = true
		case "$ref":
			document[keyword] = "#/$defs/a"
		default:
			document[keyword] = count
		}
	}
	return document
}

func (g generator) generateValue(depth int) string {
	var elements []string
	kind := g.IntN(3)
	if depth == 0 || kind == 0 {
		return choose(g, `""`, `"a"`, `"\u0061"`, `"é"`, `"aé"`, `"abc"`, "-2", "-1", "-0", "0", "1", "1.0", "1.5", "2", "3", "1e40", "1e99999", "9223372036854775808", "true", "false", "null")
	}
	for range g.IntN(4) {
		name := ""
		if kind == 1 {
			name = choose(g, `"a":`, `"\u0061":`, `"b" : `, `"é":`, `"c":`)
		}
		elements = append(elements, name+g.generateValue(depth-1))
	}
	return string(" {["[kind]) + strings.Join(elements, ",") + string(" }]"[kind])
}

func TestScannerAcceptsExactlyWhatTheLibraryAccepts(t *testing.T) {
	g, acceptedCount := generator{rand.New(rand.NewPCG(1, 2))}, 0
	for range 3000 {
		root, isObject := g.generateSchema(3).(map[string]any)
		if !isObject {
			continue
		}
		root["$schema"] = choose(g, "https://json-schema.org/draft/2020-12/schema", "http://json-schema.org/draft-07/schema#")
		root["$defs"] = map[string]any{"a": g.generateSchema(2)}
		document, err := json.Marshal(root)
		require.NoError(t, err)
		compiled, err := compileValidator(document)
		if err != nil {
			require.ErrorContains(t, err, "refers to itself")
			continue
		}
		for range 60 {
			value := []byte(g.generateValue(3))
			if g.IntN(10) == 0 {
				value = append(value[:g.IntN(len(value)+1)], choose(g, "", " ", ",", "]", "}", "1")...)
			}
			compiled.remainingCost, compiled.remainingErrorCount, compiled.maxErrorCount = maxCostLimit, maxCostLimit, maxCostLimit
			parsed, err := parseJSON(value, 0)
			expected := err == nil && compiled.root.Validate(parsed.root) == nil
			if compiled.scanner.acceptsText(value) != expected {
				t.Fatalf("the scanner's result is not %v for the value %s and the schema %s", expected, value, document)
			}
			if expected {
				acceptedCount++
			}
		}
	}
	require.Greater(t, acceptedCount, 10_000)
}

func TestScannerHasTheParsersLimitOnNesting(t *testing.T) {
	for _, document := range []string{`{}`, `{"items": {"not": false}}`} {
		schemas := newSet(t, map[string]string{"": document})
		checkDepth := func(depth int) error {
			return schemas.CheckValue([]byte("key"), []byte(strings.Repeat("[", depth)+strings.Repeat("]", depth)))
		}
		require.NoError(t, checkDepth(maxDepth))
		require.ErrorContains(t, checkDepth(maxDepth+1), "nesting")
	}
}
