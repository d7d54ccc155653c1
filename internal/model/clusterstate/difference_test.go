package clusterstate

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// The states branch, as the writer's unsaved ones do, and the changes outnumber the list of records.
func TestListChangedKeysHasEveryDifference(t *testing.T) {
	const keyCount = 20
	random, states := rand.New(rand.NewPCG(1, 1)), []*State{nil}
	for range maxChangeRecordCount + 100 {
		base := states[len(states)-1]
		change := Change{Table: Agents, Key: fmt.Sprint(random.IntN(keyCount)), Value: []string{"", "a", "b"}[random.IntN(3)]}
		branch := base.ApplyChanges(Change{Table: Agents, Key: "branch", Value: "a"})
		next := base.ApplyChanges(base.AssignVersion(change)...)
		states = append(states, next)
		rows := next.GetRows(Agents)
		if len(states)%100 == 0 { // It walks the whole list.
			require.Contains(t, rows.ListChangedKeys(branch.GetRows(Agents)), "branch")
		}

		previous := states[max(0, len(states)-1-random.IntN(10))].GetRows(Agents)
		listed := rows.ListChangedKeys(previous)
		require.Less(t, len(listed), 10)
		for number := range keyCount {
			key := fmt.Sprint(number)
			if rows.getRow(key) != previous.getRow(key) {
				require.Contains(t, listed, key)
			}
		}
	}
}
