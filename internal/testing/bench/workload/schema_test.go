package workload

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/schema"
)

func newPolicySchemas(t testing.TB) *schema.Set {
	compiled, err := schema.New(KeyPrefix, []byte(PolicySchema))
	require.NoError(t, err)
	return schema.NewSet(compiled)
}

func TestGeneratedPoliciesMeetTheirSchema(t *testing.T) {
	schemas, dataset := newPolicySchemas(t), Dataset{ValueSize: 1 << 10, Edits: JSONPolicies}
	for writeID := range uint32(200) {
		require.NoError(t, schemas.CheckValue([]byte(KeyPrefix), dataset.GenerateValue(writeID)))
		require.NoError(t, schemas.CheckValue([]byte(KeyPrefix), dataset.generateDocument(nil, []uint32{writeID + 1, writeID})))
	}
}

func BenchmarkPolicyValidation(b *testing.B) {
	for _, size := range []int{1 << 10, 15 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			schemas, key := newPolicySchemas(b), []byte(KeyPrefix)
			var values [256][]byte
			for i := range values {
				values[i] = Dataset{ValueSize: size}.GenerateValue(uint32(i))
			}
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				if err := schemas.CheckValue(key, values[i%len(values)]); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
