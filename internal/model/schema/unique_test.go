package schema

import (
	"encoding/json"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// K690: the library's hash omits the sign of a number, so it compares these items in pairs. Each comparison allocates.
func TestWorkOfUniqueItemsIsLinear(t *testing.T) {
	const bitCount = 8
	items := make([][bitCount]int, 1<<bitCount)
	for index := range items {
		for bit := range bitCount {
			items[index][bit] = index>>bit&1*2 - 1
		}
	}
	value, err := json.Marshal(items)
	require.NoError(t, err)
	compiled, err := compileValidator([]byte(`{"uniqueItems": true}`))
	require.NoError(t, err)
	allocationCount := testing.AllocsPerRun(1, func() { _, err = compiled.validate(value, maxCostLimit) })
	require.NoError(t, err)
	require.Less(t, allocationCount, float64(30*bitCount*len(items)))
}

func TestUniqueItemsHasTheResultOfTheLibrary(t *testing.T) {
	compiler := jsonschema.NewCompiler()
	require.NoError(t, compiler.AddResource(documentURL, map[string]any{"uniqueItems": true}))
	library := compiler.MustCompile(documentURL)
	schemas := newSet(t, map[string]string{"": `{"uniqueItems": true}`, "not/": `{"items": {"not": {"uniqueItems": true}}}`})
	require.ErrorContains(t, schemas.CheckValue([]byte("key"), []byte(`[1, 2, 1.0]`)), `rule "#/uniqueItems": items at 0 and 2 are equal`)
	require.NoError(t, schemas.CheckValue([]byte("not/key"), []byte(`[[1, 1]]`)))
	require.Error(t, schemas.CheckValue([]byte("not/key"), []byte(`[[1, 2]]`)))

	item := rapid.SampledFrom([]json.RawMessage{
		[]byte(`1`), []byte(`1.0`), []byte(`10e-1`), []byte(`-1`), []byte(`0`), []byte(`-0`), []byte(`0.5`), []byte(`"1"`), []byte(`"\u0031"`), []byte(`"true"`),
		[]byte(`true`), []byte(`false`), []byte(`null`), []byte(`[]`), []byte(`{}`), []byte(`[1,1]`), []byte(`[11]`), []byte(`[[1],1]`), []byte(`[[1,1.0]]`),
		[]byte(`["a","b"]`), []byte(`["a\",\"b"]`), []byte(`{"a":1,"b":2}`), []byte(`{"b":2.0,"a":1}`), []byte(`{"a":2,"b":1}`), []byte(`{"a":"b"}`),
	})
	rapid.Check(t, func(t *rapid.T) {
		value, err := json.Marshal(rapid.SliceOfN(item, 1, 6).Draw(t, "items"))
		require.NoError(t, err)
		parsed, err := parseJSON(value, 0)
		require.NoError(t, err)
		require.Equal(t, library.Validate(parsed.root) == nil, schemas.CheckValue([]byte("key"), value) == nil, "%s", value)
	})
}
