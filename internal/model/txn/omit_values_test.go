package txn

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func TestOmitValuesKeepsEveryOtherField(t *testing.T) {
	buildTransaction := func(value []byte) *Transaction {
		put := &Operation{Kind: Kind_KIND_DELETE, Key: []byte("a"), End: []byte("b"), Value: value, KeepValue: true, Nested: New(), Lease: 1, KeepLease: true, TtlMs: 2, Delta: 3}
		nested := &Operation{Kind: Kind_KIND_NESTED, Nested: New(put, NewPut([]byte("kept"), []byte("value")))}
		return &Transaction{Conditions: []*Condition{NewVersionCondition([]byte("a"), 1)}, Then: []*Operation{put}, Else: []*Operation{nested}, IsPush: true}
	}
	original := buildTransaction([]byte("omitted"))
	require.Equal(t, 4, original.ProtoReflect().Descriptor().Fields().Len(), "OmitValues and this test must cover a new field")
	require.Equal(t, 10, original.Then[0].ProtoReflect().Descriptor().Fields().Len(), "OmitValues and this test must cover a new field")

	actual := OmitValues(original, func(operation *Operation) bool { return string(operation.Value) == "omitted" })
	require.True(t, proto.Equal(buildTransaction(nil), actual))
	require.True(t, proto.Equal(buildTransaction([]byte("omitted")), original))
}
