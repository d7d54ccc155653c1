package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/api"
)

// FuzzJSON checks that a request body which is accepted decodes the same after it is encoded.
func FuzzJSON(f *testing.F) {
	f.Add([]byte(`{"conditions": [{"key": "a", "version": 7}], "operations": [{"type": "put", "key": "a", "value_base64": "/w=="}], "options": {}}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		var expected, actual api.TransactRequest
		if (jsonMarshaler{}).Unmarshal(body, &expected) != nil {
			return
		}
		encoded, err := jsonMarshaler{}.Marshal(&expected)
		require.NoError(t, err)
		require.NoError(t, jsonMarshaler{}.Unmarshal(encoded, &actual), "%s", encoded)
		require.True(t, proto.Equal(&expected, &actual), "%s decodes as %v, expected %v", encoded, &actual, &expected)
	})
}
