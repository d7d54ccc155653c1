package schema

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
)

const ruleSchema = `{
  "type": "object", "required": ["rules"], "additionalProperties": false,
  "properties": {"rules": {"type": "array", "items": {"$ref": "#/$defs/rule"}}},
  "$defs": {"rule": {"properties": {
    "effect": {"enum": ["allow", "deny"]},
    "port": {"oneOf": [{"type": "integer", "maximum": 65535}, {"type": "object", "properties": {"name": {"type": "string"}}}]},
    "code": {"enum": [1, 2, 3, 4, 5, 9007199254740993]},
    "a/b": {"not": {"const": "x"}}
  }}}
}`

func newSet(t require.TestingT, documentsByPrefix map[string]string) *Set {
	var state *clusterstate.State
	for prefix, document := range documentsByPrefix {
		compiled, err := New(prefix, []byte(document))
		require.NoError(t, err)
		state = state.ApplyChanges(state.AssignVersion(compiled.EncodeRow())...)
	}
	return new(Cache).GetSet(state)
}

func TestViolationNamesKeyFieldAndRule(t *testing.T) {
	schemas := newSet(t, map[string]string{"policy/": ruleSchema})
	for value, expected := range map[string]string{
		`{"rules": [{}, {"effect": "alow"}]}`:     `field "/rules/1/effect" breaks rule "#/$defs/rule/properties/effect/enum": value must be one of 'allow', 'deny'`,
		`{}`:                                      `the value breaks rule "#/required": missing property 'rules'`,
		`{"rules": [], "rule": 1}`:                `breaks rule "#/additionalProperties": additional properties 'rule' not allowed`,
		`{"rules": [{"port": {"name": 1}}]}`:      `(for example, field "/rules/0/port/name" breaks rule "#/$defs/rule/properties/port/oneOf/1/properties/name/type"`,
		`{"rules": [{"code": 9007199254740992}]}`: `field "/rules/0/code" breaks rule "#/$defs/rule/properties/code/enum"`,
		`{"rules": [{"a/b": "\u0078"}]}`:          `field "/rules/0/a~1b" breaks rule "#/$defs/rule/properties/a~1b/not"`,
		"{\n\"allow\": [web":                      `the value is not JSON: line 2, field "/allow/0": invalid character 'w'`,
		`{"rules": [`:                             `the value is not JSON: line 1, field "/rules": unexpected EOF`,
		`{"rules": 1, "rules": []}`:               `field "/rules": duplicate object member name`,
		`{"rules": []} {}`:                        `text follows the first value`,
		"{\"rules\": [\"\xff\"]}":                 `invalid UTF-8`,
		` `:                                       `the value is not JSON: it is empty`,
		`{"rules": [{"port": 1e9999999}]}`:        `or an exponent outside -324 to 324`,
		`{"rules": [{"port": 1e9999}]}`:           `or an exponent outside -324 to 324`,
		`{"rules": [{"other": 1E-325}]}`:          `or an exponent outside -324 to 324`,
		strings.Repeat("[", 1<<20):                `the nesting exceeds 64 levels`,
	} {
		data := []byte(value)
		err := schemas.CheckValue([]byte("policy/web"), data)
		assert.ErrorContains(t, err, `key "policy/web", schema of prefix "policy/": `)
		assert.ErrorContains(t, err, expected)
		assert.True(t, string(data) == value, "the value was modified")
		assert.NoError(t, schemas.CheckValue([]byte("policy"), data))
	}
	assert.NoError(t, schemas.CheckValue([]byte("policy/"), []byte(` {"rules": [{"effect": "deny", "port": 80.0, "code": 9007199254740993, "other": [5e-324, 1.7E+308]}]}`+"\r\n")))
}

func TestValueMustMeetEverySchemaOfItsKey(t *testing.T) {
	schemas := newSet(t, map[string]string{"": `{"type": "integer"}`, "a/": `{"minimum": 1}`, "a/b": `{"maximum": 2}`, "c/": `false`})
	assert.NoError(t, schemas.CheckValue([]byte("a/b"), []byte("2")))
	assert.ErrorContains(t, schemas.CheckValue([]byte("a/b"), []byte("1.5")), `prefix ""`)
	assert.ErrorContains(t, schemas.CheckValue([]byte("a/b"), []byte("0")), `prefix "a/"`)
	assert.ErrorContains(t, schemas.CheckValue([]byte("a/b"), []byte("3")), `prefix "a/b"`)
	assert.ErrorContains(t, schemas.CheckValue([]byte("c/d"), []byte("3")), `prefix "c/"`)
	assert.Len(t, schemas.ListOverlapping("a/"), 3)
}

func TestSchemaLoadsNoFileAndNoURL(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the schema was fetched") }))
	defer server.Close()
	path := filepath.Join(t.TempDir(), "other.json")
	require.NoError(t, os.WriteFile(path, []byte("{}"), 0o600))
	for _, location := range []string{server.URL, "file://" + path, path, "other.json"} {
		for _, keyword := range []string{"$ref", "$schema"} {
			_, err := New("", fmt.Appendf(nil, `{%q: %q}`, keyword, location))
			assert.Error(t, err, "%s %s", keyword, location)
		}
	}
	_, err := New("", fmt.Appendf(nil, `{"$ref": "file://%s"}`, path))
	assert.ErrorContains(t, err, "cannot load a file or a URL")
}

func TestEveryDraftIsAccepted(t *testing.T) {
	for _, draft := range []string{"http://json-schema.org/draft-04/schema#", "http://json-schema.org/draft-07/schema#", "https://json-schema.org/draft/2019-09/schema", "https://json-schema.org/draft/2020-12/schema"} {
		document := fmt.Sprintf(`{"$schema": %q, "$id": "https://policy.example/a", "items": {"$ref": "#/definitions/a"}, "definitions": {"a": {"type": "string"}}}`, draft)
		schemas := newSet(t, map[string]string{"": document})
		assert.NoError(t, schemas.CheckValue([]byte("key"), []byte(`["a"]`)))
		assert.ErrorContains(t, schemas.CheckValue([]byte("key"), []byte(`[1]`)), `"#/definitions/a/type"`)
	}
}

func TestInvalidSchemaIsRefused(t *testing.T) {
	for document, expected := range map[string]string{
		``:                                "it is empty",
		"type: object":                    "not JSON: line 1",
		`{"type": "objekt"}`:              "/type",
		`{"$ref": "#/$defs/absent"}`:      "not found",
		`{"anyOf": [{"$ref": "#"}]}`:      "refers to itself",
		`{"pattern": "(?=a)"}`:            "unsupported Perl syntax",
		`{"items": {"$dynamicRef": "#"}}`: "$dynamicRef",
		`{"items": {"maxLength": 18446744073709551615}}`:                  `"maxLength" is 18446744073709551615`,
		`{"allOf": [{"minItems": 1e30}]}`:                                 `"minItems" is 1e30`,
		`{"pattern": "` + strings.Repeat("a{999}", 200) + `"}`:            "patterns are too large",
		`{"enum": [` + strings.Repeat("1,", maxNodeCount) + `1]}`:         "JSON values; the limit is",
		`{"description": "` + strings.Repeat("a", MaxDocumentSize) + `"}`: "without white space; the limit is",
		strings.Repeat(" ", MaxFileSize) + "{}":                           "has over",
	} {
		_, err := New("", []byte(document))
		assert.ErrorContains(t, err, expected)
	}
}

func TestCostOfAValueIsBounded(t *testing.T) {
	nested := strings.Repeat(`{"a":`, maxDepth) + "1" + strings.Repeat("}", maxDepth)
	numbers := "[" + strings.Repeat("4999,", 100_000) + "1]"
	enums := strings.Repeat(`{"enum": [1, 2, 3, 4999]},`, 10)
	for document, value := range map[string]string{
		`{"allOf": [{"properties": {"a": {"$ref": "#"}}}, {"properties": {"a": {"$ref": "#"}}}]}`:                                                         nested,
		`{"not": {"$ref": "#/$defs/a"}, "$defs": {"a": {"properties": {"a": {"$ref": "#/$defs/a"}}, "patternProperties": {"a": {"$ref": "#/$defs/a"}}}}}`: nested,
		`{"items": {"allOf": [` + enums + `true]}}`: numbers,
		`{"pattern": "(a|aa){900}b"}`:               `"` + strings.Repeat("a", 1<<19) + `"`,
	} {
		schemas := newSet(t, map[string]string{"": document})
		assert.ErrorContains(t, schemas.CheckValue([]byte("key"), []byte(value)), errTooCostly.Error(), "%.80s", document)
	}
}

func TestLargestOrdinaryValueIsWithinTheCostLimit(t *testing.T) {
	const rule = `{"effect":"allow","port":443},`
	value := []byte(`{"rules":[` + strings.Repeat(rule, 1<<20/len(rule)-1) + `{}]}`)
	schemas := newSet(t, map[string]string{"": ruleSchema})
	var checks sync.WaitGroup
	for range 3 {
		checks.Go(func() { assert.NoError(t, schemas.CheckValue([]byte("key"), value)) })
	}
	checks.Wait()
}

func drawIntegerSchema(t *rapid.T, depth int) map[string]any {
	number := rapid.SampledFrom([]json.Number{"-3", "-2.5", "0", "1", "2", "2.5", "7", "1e1", "9223372036854775807", "-9223372036854775808", "1e30"})
	document := map[string]any{}
	for range rapid.IntRange(0, 3).Draw(t, "keywordCount") {
		switch keyword := rapid.SampledFrom([]string{"minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum", "const", "enum", "type", "not", "if", "then", "else", "oneOf", "anyOf"}).Draw(t, "keyword"); keyword {
		case "enum":
			document[keyword] = rapid.SliceOfN(number, 1, 4).Draw(t, keyword)
		case "type":
			document[keyword] = rapid.SampledFrom([]string{"integer", "number", "string"}).Draw(t, keyword)
		case "not", "if", "then", "else":
			if depth > 0 {
				document[keyword] = drawIntegerSchema(t, depth-1)
			}
		case "oneOf", "anyOf":
			if depth > 0 {
				document[keyword] = []any{drawIntegerSchema(t, depth-1), drawIntegerSchema(t, depth-1)}
			}
		default:
			document[keyword] = number.Draw(t, keyword)
		}
	}
	return document
}

// The oracle is the library alone, without the parser and the cost counters of this package.
func TestSumsAndValuesAgreeWithTheLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		document, err := json.Marshal(drawIntegerSchema(t, 2))
		require.NoError(t, err)
		decoded, err := jsonschema.UnmarshalJSON(bytes.NewReader(document))
		require.NoError(t, err)
		compiler := jsonschema.NewCompiler()
		require.NoError(t, compiler.AddResource(documentURL, decoded))
		oracle, schemas := compiler.MustCompile(documentURL), newSet(t, map[string]string{"": string(document)})
		for _, sum := range []int64{math.MinInt64, math.MinInt64 + 1, -4, -3, -2, -1, 0, 1, 2, 3, 5, 7, 8, 9, 10, 11, math.MaxInt64 - 1, math.MaxInt64} {
			expected := oracle.Validate(sum) == nil
			require.Equal(t, expected, schemas.byPrefix[""].AllowsSum(sum), "%d in %s", sum, document)
			require.Equal(t, expected, schemas.CheckValue([]byte("key"), fmt.Append(nil, sum)) == nil, "%d in %s", sum, document)
		}
	})
}

func TestMultipleOfAllowsNoIncrement(t *testing.T) {
	assert.False(t, newSet(t, map[string]string{"": `{"multipleOf": 2}`}).byPrefix[""].AllowsSum(3))
	assert.True(t, newSet(t, map[string]string{"": `{"multipleOf": 0.5}`}).byPrefix[""].AllowsSum(3))
}

func FuzzParserAgreesWithTheStandardLibrary(f *testing.F) {
	for _, seed := range []string{ruleSchema, `[1,-0.5e+3,true,false,null,"\ud83d\ude00\n",{},[]]`, `{"a":1,}`, `[1 2]`, `{1:2}`, `]`, `{"a"}`, `"`, `01`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := parseJSON(data, 0)
		if err == nil {
			expected, err := jsonschema.UnmarshalJSON(bytes.NewReader(data))
			require.NoError(t, err)
			require.Equal(t, expected, parsed.root)
		}
	})
}

func TestLimitsOnAllSchemas(t *testing.T) {
	var state *clusterstate.State
	addRow := func(prefix, value string) *clusterstate.State {
		return state.ApplyChanges(clusterstate.Change{Table: clusterstate.Schemas, Key: prefix, Value: value})
	}
	for _, prefix := range []string{"a", "aa", "aab", "aabb", "ab", "abb"} {
		state = addRow(prefix, "{}")
	}
	require.NoError(t, CheckLimits(state))
	assert.ErrorContains(t, CheckLimits(addRow("", "{}")), `5 schemas would apply to prefix "aabb"`)
	assert.ErrorContains(t, CheckLimits(addRow("b", strings.Repeat(" ", MaxTotalSize))), "the limits are")
	for i := range MaxCount - 6 {
		state = addRow(fmt.Sprint(i, "/"), "{}")
	}
	require.NoError(t, CheckLimits(state))
	assert.ErrorContains(t, CheckLimits(addRow("b", "{}")), "1001 schemas")
}
