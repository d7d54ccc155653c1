package txn

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/kv"
)

func newNested(transaction *Transaction) *Operation {
	return &Operation{Kind: Kind_KIND_NESTED, Nested: transaction}
}

func TestValidateNamesTheCause(t *testing.T) {
	key := []byte("k")
	largestPut := NewPut(make([]byte, kv.MaxKeySize), make([]byte, kv.MaxValueSize))
	deepest := New()
	for range kv.MaxTransactionDepth - 1 {
		deepest = New(newNested(deepest))
	}
	require.NoError(t, Validate(New(largestPut)))
	require.NoError(t, Validate(deepest))
	for expected, transaction := range map[string]*Transaction{
		"key is empty":            New(NewPut(nil, nil)),
		"key has 4097 bytes":      New(NewDelete(kv.Range{Key: make([]byte, kv.MaxKeySize+1)})),
		"value has 1048577 bytes": {Else: []*Operation{NewPut(key, make([]byte, kv.MaxValueSize+1))}},
		"1001 operations":         New(slices.Repeat([]*Operation{NewPut(key, nil)}, 1001)...),
		"1001 conditions":         {Conditions: slices.Repeat([]*Condition{NewVersionCondition(key, 0)}, 1001)},
		"has 4210688 bytes":       New(slices.Repeat([]*Operation{largestPut}, 4)...),
		"16 levels":               New(newNested(deepest)),
		"kind 9 is unknown":       New(&Operation{Kind: 9}),
		"relation 9 is unknown":   {Conditions: []*Condition{{Key: key, Relation: 9}}},
	} {
		require.ErrorContains(t, Validate(transaction), expected)
	}
}

type recordList []kv.Record

func (l recordList) ScanRecords(keys kv.Range, _ bool, visit func(kv.Record) bool) error {
	for _, record := range l {
		if keys.ContainsKey(record.Key) && !visit(record) {
			break
		}
	}
	return nil
}

func TestEvaluateConditions(t *testing.T) {
	a, b, c := []byte("a"), []byte("b"), []byte("c")
	state := recordList{
		{Key: a, Value: []byte("x"), Metadata: kv.Metadata{Version: 5, CreateVersion: 2, PutCount: 3}},
		{Key: b, Value: []byte("y"), Metadata: kv.Metadata{Version: 7, CreateVersion: 7, PutCount: 1}},
	}
	for name, test := range map[string]struct {
		condition *Condition
		expected  bool
	}{
		"current version":         {NewVersionCondition(a, 5), true},
		"stale version":           {NewVersionCondition(a, 2), false},
		"absent key is version 0": {NewVersionCondition(c, 0), true},
		"create version":          {&Condition{Key: a, Field: Field_FIELD_CREATE_VERSION, Number: 2}, true},
		"put count":               {&Condition{Key: a, Field: Field_FIELD_PUT_COUNT, Relation: Relation_RELATION_GREATER, Number: 3}, false},
		"value":                   {&Condition{Key: b, Field: Field_FIELD_VALUE, Value: []byte("y")}, true},
		"value of an absent key":  {&Condition{Key: c, Field: Field_FIELD_VALUE, Relation: Relation_RELATION_NOT_EQUAL, Value: a}, false},
		"every key in a range":    {&Condition{Key: a, End: c, Relation: Relation_RELATION_LESS, Number: 8}, true},
		"one key in a range":      {&Condition{Key: a, End: c, Relation: Relation_RELATION_GREATER, Number: 6}, false},
	} {
		holds, err := EvaluateConditions(state, []*Condition{test.condition})
		require.NoError(t, err)
		require.Equal(t, test.expected, holds, name)
	}
}

func TestFingerprintTellsTransactionsApart(t *testing.T) {
	a, b := []byte("a"), []byte("b")
	transactions := []*Transaction{
		New(), New(NewPut(a, b)), New(NewPut(b, a)), New(NewPut([]byte("ab"), nil)), New(NewPut(a, nil)),
		New(NewDelete(kv.Range{Key: a})), New(newNested(New(NewPut(a, b)))), {Else: []*Operation{NewPut(a, b)}},
		{Conditions: []*Condition{NewVersionCondition(a, 1)}}, {Conditions: []*Condition{NewVersionCondition(a, 2)}},
	}
	fingerprints := map[uint32]bool{}
	for _, transaction := range transactions {
		fingerprints[ComputeFingerprint(transaction)] = true
	}
	require.Len(t, fingerprints, len(transactions))
	require.Contains(t, fingerprints, ComputeFingerprint(New(NewPut(a, b))))
}
