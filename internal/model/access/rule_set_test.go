package access

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dosmark/tidemark/internal/model/kv"
)

func TestIndexedRulesDecideLikeTheirList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 'b', 0xff}), 0, 4)
		var encoded []byte
		for range rapid.IntRange(1, 30).Draw(t, "ruleCount") {
			encoded = appendRule(encoded, action(rapid.IntRange(0, 2).Draw(t, "action")), text.Draw(t, "prefix"))
		}
		list := ruleList(encoded)
		for range 30 {
			requested, key := action(rapid.IntRange(0, 2).Draw(t, "requested")), text.Draw(t, "key")
			keys := rapid.SampledFrom([]kv.Range{{Key: key}, kv.NewPrefixRange(key), {Key: key, End: append(slices.Clip(key), 'b')}}).Draw(t, "keys")
			expected := slices.ContainsFunc(list.listPrefixes(requested), func(prefix string) bool {
				covered := kv.NewPrefixRange([]byte(prefix))
				return countCommonBytes(prefix, string(keys.Key)) == len(prefix) && (keys.IsSingleKey() || covered.ContainsRange(keys))
			})
			for _, set := range []ruleSet{{list: list}, {list, indexRules(list)}} {
				require.Equal(t, expected, set.coversRange(requested, keys))
				require.Equal(t, len(list.listPrefixes(requested)) > 0, set.hasAction(requested))
			}
		}
	})
}

func TestLongGrantIsIndexedOnce(t *testing.T) {
	grant := Grant{Client: "billing"}
	for index := range 5000 {
		grant.Write = append(grant.Write, fmt.Sprintf("b/%04d/", index))
	}
	policy := Policy{Grants: NewGrants(grant)}
	rights := policy.GetRights(newClient("billing"))
	require.Len(t, rights.own.offsets, len(grant.Write)*offsetSize)
	require.NoError(t, rights.CheckWrite(kv.Range{Key: []byte("b/4999/a")}))
	require.Error(t, rights.CheckWrite(kv.Range{Key: []byte("b/4999")}))
	require.Less(t, testing.AllocsPerRun(10, func() { rights = policy.GetRights(newClient("billing")) }), 5.0)
}
