package schema

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const draft7 = `"$schema": "http://json-schema.org/draft-07/schema#"`

func checkValue(t *testing.T, document, value string) error {
	return newSet(t, map[string]string{"": document}).CheckValue([]byte("key"), []byte(value))
}

func countFailures(failure *jsonschema.ValidationError) (count int) {
	for _, cause := range failure.Causes {
		count += countFailures(cause)
	}
	return count + 1
}

func TestArrayOfInvalidItemsKeepsOneError(t *testing.T) {
	for _, document := range []string{
		`{"items": {"type": "string"}}`, `{"contains": {"type": "string"}}`,
		`{` + draft7 + `, "items": {"type": "string"}}`, `{` + draft7 + `, "items": [true], "additionalItems": {"type": "string"}}`,
	} {
		compiled, err := compileValidator([]byte(document))
		require.NoError(t, err)
		_, err = compiled.validate([]byte("["+strings.Repeat("7,", 10_000)+"7]"), math.MaxInt)
		failure, isFailure := errors.AsType[*jsonschema.ValidationError](err)
		require.True(t, isFailure, err)
		assert.Equal(t, 2, countFailures(failure), document)
	}
}

// recordingHost lists its reservations.
type recordingHost struct {
	Host
	reservedSizes []int
}

func (*recordingHost) AddCost(int)    {}
func (*recordingHost) ReleaseMemory() {}

func (h *recordingHost) ReserveMemory(size int) error {
	h.reservedSizes = append(h.reservedSizes, size)
	return nil
}

func TestErrorsOfAnObjectsMembersAreDroppedOrReserved(t *testing.T) {
	var members []string
	for index := range 1000 {
		members = append(members, fmt.Sprintf(`"%d":7`, index))
	}
	value, alternatives := []byte("{"+strings.Join(members, ",")+"}"), `{"anyOf": [`+strings.Repeat(`{"const": 1},`, 50)+`false]}`
	for document, keepsAllErrors := range map[string]bool{
		`{"additionalProperties": ` + alternatives + `}`:     false,
		`{"patternProperties": {".": ` + alternatives + `}}`: false,
		`{"unevaluatedProperties": ` + alternatives + `}`:    true,
	} {
		compiled, err := compileValidator([]byte(document))
		require.NoError(t, err)
		_, err = compiled.validate(value, math.MaxInt)
		failure, isFailure := errors.AsType[*jsonschema.ValidationError](err)
		require.True(t, isFailure, err)
		require.Equal(t, keepsAllErrors, countFailures(failure) > 100, document)

		host := new(recordingHost)
		violation, err := newSet(t, map[string]string{"": document}).checkWithMemory([]byte("key"), value, host)
		require.NoError(t, err)
		require.Equal(t, "/0", violation.Field)
		require.Greater(t, slices.Max(host.reservedSizes), errorSize*countFailures(failure))
	}
}

func (g generator) generateArraySchema(depth int, hasTuples bool) any {
	if depth == 0 {
		return g.generateSchema(g.IntN(2))
	}
	document := map[string]any{}
	for range 1 + g.IntN(4) {
		subschema := g.generateArraySchema(g.IntN(depth), hasTuples)
		switch keyword := choose(g, "items", "prefixItems", "additionalItems", "contains", "minContains", "maxContains", "unevaluatedItems", "allOf", "not", "enum", "const",
			"properties", "patternProperties", "additionalProperties", "unevaluatedProperties"); {
		case keyword == "properties", keyword == "patternProperties":
			document[keyword] = map[string]any{choose(g, "a", "b", "[ac]"): subschema}
		case keyword == "prefixItems", keyword == "allOf", keyword == "items" && hasTuples && g.IntN(2) == 0:
			document[keyword] = []any{subschema}
		case keyword == "minContains", keyword == "maxContains":
			document[keyword] = g.IntN(3)
		case keyword == "enum":
			document[keyword] = []any{0, 1, 1.5, "a", nil, []any{}, []any{1}, map[string]any{}}[:3+g.IntN(6)]
		case keyword == "const":
			document[keyword] = []any{1, choose(g, 0, 2)}
		default:
			document[keyword] = subschema
		}
	}
	return document
}

func TestExtensionsHaveTheResultOfTheLibrary(t *testing.T) {
	g, acceptedCount := generator{rand.New(rand.NewPCG(3, 4))}, 0
	for range 1500 {
		draft := choose(g, "https://json-schema.org/draft/2020-12/schema", "https://json-schema.org/draft/2019-09/schema", "http://json-schema.org/draft-07/schema#")
		root := g.generateArraySchema(2, !strings.Contains(draft, "2020")).(map[string]any)
		root["$schema"], root["$defs"] = draft, map[string]any{"a": true}
		document, err := json.Marshal(root)
		require.NoError(t, err)
		compiled, err := compileValidator(document)
		if err != nil {
			require.ErrorContains(t, err, "refers to itself")
			continue
		}
		decoded, err := jsonschema.UnmarshalJSON(bytes.NewReader(document))
		require.NoError(t, err)
		compiler := jsonschema.NewCompiler()
		require.NoError(t, compiler.AddResource(documentURL, decoded))
		library := compiler.MustCompile(documentURL)
		for range 40 {
			value := []byte(choose(g, g.generateValue(2), "[1.0, 2]", "["+g.generateValue(1)+","+g.generateValue(0)+"]"))
			parsed, err := parseJSON(value, 0)
			expected := err == nil && library.Validate(parsed.root) == nil
			if _, err := compiled.validate(value, math.MaxInt); (err == nil) != expected {
				t.Fatalf("the result is %v for the value %s and the schema %s", err, value, document)
			}
			if expected {
				acceptedCount++
			}
		}
	}
	require.Greater(t, acceptedCount, 10_000)
}

func TestLargeEnumsAndCountedRepetitionsAreWithinTheCostLimit(t *testing.T) {
	var ports, hosts []string
	for index := range 5000 {
		ports = append(ports, fmt.Sprint(8000+index))
	}
	for index := range 25_000 {
		hosts = append(hosts, fmt.Sprintf(`"service-%05d.prod.example.com"`, index))
	}
	enum, hostList := `{"items": {"enum": [`+strings.Join(ports, ",")+`]}}`, "["+strings.Join(hosts, ",")+"]"
	assert.NoError(t, checkValue(t, enum, "["+strings.Repeat("12999,", 100_000)+"8e3]"))
	assert.ErrorContains(t, checkValue(t, enum, "[8000, 7999]"), `field "/1" breaks rule "#/items/enum"`)
	for _, pattern := range []string{`^[a-z0-9.-]{1,253}$`, `^([a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?\\.)+[a-z]{2,63}$`} {
		document := `{"items": {"pattern": "` + pattern + `"}}`
		assert.NoError(t, checkValue(t, document, hostList), pattern)
		assert.ErrorContains(t, checkValue(t, document, strings.Replace(hostList, "e-24999", "e_24999", 1)), `field "/24999" breaks rule "#/items/pattern"`)
	}
}

func TestFormatsFollowTheirStandards(t *testing.T) {
	for name, values := range map[string]struct{ valid, invalid []string }{
		"ipv4":          {[]string{"10.0.0.1"}, []string{"+10.0.0.1", "10.-0.0.1", "10.0.0.256", "10.0.0.01", "10.0.0.1\n"}},
		"time":          {[]string{"08:30:06.2Z", "23:59:60+00:00"}, []string{"+8:30:06Z", "08:30:06+-1:00", "24:00:00Z"}},
		"date-time":     {[]string{"1963-06-19t08:30:06-08:00"}, []string{"1963-06-19T08:-0:06Z", "1963-02-30T08:30:06Z"}},
		"email":         {[]string{"a.b+c@example.com", `"a@ b"@example.com`, "a@[10.0.0.1]", "a@[IPv6:::1]"}, []string{"@example.com", "a@example.com.", "a@[+1.0.0.1]", "\"\n\"@example.com"}},
		"idn-email":     {[]string{"실례@실례.테스트", "a@[10.0.0.1]"}, []string{"2962", "@example.com", "a b@example.com", "a@not a host"}},
		"idn-hostname":  {[]string{"실례.테스트", "Example.com"}, []string{"not a host!", "", "-a.com", strings.Repeat("a", 64)}},
		"uri":           {[]string{"https://u:p@[::1]:80/a%20b/@?c=/d?#e", "urn:a:b", "file:///a//b", "a:"}, []string{"https://example.com/a b", "https://example.com/é", "a:b?%zz", "a:b#c#d", "a:[b]", "/a"}},
		"uri-reference": {[]string{"", "../a", "//host", "#a"}, []string{"a b", "<a>"}},
		"iri":           {[]string{"https://é.example/é?é#é"}, []string{"https://example.com/a b", "é"}},
		"iri-reference": {[]string{"é"}, []string{"é é"}},
		"uri-template":  {[]string{"http://example.com/{term:1}/{+a.b,c*}{?d}"}, []string{"/{a b}", "/a b", "/{}", "?{a"}},
	} {
		for expected, list := range map[bool][]string{true: values.valid, false: values.invalid} {
			for _, text := range list {
				value, err := json.Marshal(text)
				require.NoError(t, err)
				err = checkValue(t, `{`+draft7+`, "format": "`+name+`"}`, string(value))
				assert.Equal(t, expected, err == nil, "%s %q: %v", name, text, err)
				assert.NoError(t, checkValue(t, `{"format": "`+name+`"}`, string(value)))
			}
		}
		assert.NoError(t, checkValue(t, `{`+draft7+`, "format": "`+name+`"}`, "1"))
	}
}

func TestConstBesideRefCountsOnlyFromDraft2019(t *testing.T) {
	const keywords = `"definitions": {"a": {"type": "integer"}}, "$ref": "#/definitions/a", "const": 1}`
	for _, draft := range []string{draft7, strings.Replace(draft7, "07", "06", 1)} {
		assert.NoError(t, checkValue(t, `{`+draft+`, `+keywords, "2"))
		assert.Error(t, checkValue(t, `{`+draft+`, `+keywords, "2.5"))
	}
	assert.Error(t, checkValue(t, `{`+keywords, "2"))
}
