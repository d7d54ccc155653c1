package audit

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
)

func addManagerEntry(state *clusterstate.State, name, change string) *clusterstate.State {
	entries := []Entry{{Role: identity.RoleClient, Name: name, Change: change}}
	return state.ApplyChanges(state.AssignVersion(ManagerGrants.ListChanges(state, entries)...)...)
}

func TestManagerDisplacesNoEntryOfAnotherManager(t *testing.T) {
	state := addManagerEntry(nil, "billing-admin", "billing/")
	const changeSize = 32 << 10 // One edit of a manager may be this large.
	for range 3 * retainedSize / changeSize {
		state = addManagerEntry(state, "shop-admin", strings.Repeat("a", changeSize))
	}
	values := ListValues(state)
	oldest, err := ParseEntry(values[0])
	require.NoError(t, err)
	require.Equal(t, "billing-admin", oldest.Name)
	require.Len(t, values, 1+retainedSize/changeSize)
}

func TestEachManagerKeepsItsNewestEntriesWithinAnEqualShare(t *testing.T) {
	const managerCount, maxEntrySize = 4, retainedSize / 16
	rapid.Check(t, func(t *rapid.T) {
		var state *clusterstate.State
		added := map[string][]string{}
		for index := range 80 {
			name := fmt.Sprint(rapid.IntRange(1, managerCount).Draw(t, "manager"))
			change := fmt.Sprint(index) + strings.Repeat(" ", rapid.SampledFrom([]int{0, maxEntrySize / 3, maxEntrySize - 100}).Draw(t, "size"))
			state, added[name] = addManagerEntry(state, name, change), append(added[name], fmt.Sprint(index))
		}
		kept, sizes, totalSize := map[string][]string{}, map[string]int{}, 0
		for _, value := range ListValues(state) {
			entry, err := ParseEntry(value)
			require.NoError(t, err)
			index, _, _ := strings.Cut(entry.Change, " ")
			kept[entry.Name] = append(kept[entry.Name], index)
			sizes[entry.Name], totalSize = sizes[entry.Name]+len(value), totalSize+len(value)
		}
		require.LessOrEqual(t, totalSize, retainedSize+maxEntrySize)
		for name, all := range added {
			require.Equal(t, all[len(all)-len(kept[name]):], kept[name])
			if len(kept[name]) < len(all) {
				require.Greater(t, sizes[name], retainedSize/managerCount-maxEntrySize)
			}
		}
	})
}

func BenchmarkListChanges(b *testing.B) {
	for _, managerCount := range []int{10, 1000, 10_000} {
		var rows []clusterstate.Change
		for index := range managerCount {
			entry := Entry{Name: fmt.Sprint(index), Change: strings.Repeat("a", retainedSize/managerCount)}
			rows = append(rows, ManagerGrants.ListChanges(nil, []Entry{entry})...)
		}
		state := new(clusterstate.State).ApplyChanges(rows...)
		b.Run(fmt.Sprint("managers=", managerCount), func(b *testing.B) {
			for b.Loop() {
				ManagerGrants.ListChanges(state, []Entry{{Name: "0", Change: "grant"}})
			}
		})
	}
}
