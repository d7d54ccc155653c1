package mirroring

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// K976. The testMirror compares each commit and its digest with the model.
func TestMirrorThatMovesReceivesOnlyWhatChanged(t *testing.T) {
	const keyCount = 5000
	listWrites := func(prefix string, count int, value string) (pairs []string) {
		for index := range count {
			pairs = append(pairs, fmt.Sprintf("%s%04d", prefix, index), value)
		}
		return pairs
	}
	longPrefix := "c/" + strings.Repeat("k", 500)
	for name, test := range map[string]struct {
		transactions        [][]string
		acceptsIncremental  bool
		expectedRecordCount int
	}{
		"no change": {nil, true, 0},
		"changes": {[][]string{
			{"a/0001", "-", "b/other", "1"}, {"a/0002", "2"}, {"a/0003", "-", "b/other", "-"}, {"a/0003", "3", "c/new", "1"}, {"c/new", "-", "c/", "-"},
		}, true, 6},
		"an earlier release":               {[][]string{{"a/0001", "-"}}, false, keyCount},
		"deletes that exceed one response": {[][]string{listWrites(longPrefix, 200, "1"), listWrites(longPrefix, 200, "-"), {"a/0001", "-"}}, true, keyCount},
		"more deletes than records":        {[][]string{listWrites("b/", 2*keyCount, "1"), listWrites("b/", 2*keyCount, "-"), {"a/0001", "-"}}, true, keyCount},
	} {
		t.Run(name, func(t *testing.T) {
			n := startTestNode(t)
			n.putValues(append(listWrites("a/", keyCount, "1"), "c/", "1")...)
			m := n.startMirror("a/", "c/")
			m.Close()
			for _, pairs := range test.transactions {
				n.putValues(pairs...)
			}
			m.start.AcceptIncremental, m.recordCount = test.acceptsIncremental, 0
			require.NoError(t, m.openStream())
			n.hub.Advance()
			m.receiveAll()
			require.Equal(t, n.store.GetHead().Cursor, m.applied.GetCursor())
			require.Equal(t, test.expectedRecordCount, m.recordCount)
		})
	}
}
