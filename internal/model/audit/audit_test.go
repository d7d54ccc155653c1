package audit

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
)

func TestEntriesDisplaceOnlyTheOldestOfTheirCategory(t *testing.T) {
	var state *clusterstate.State
	addEntry := func(category Category, change string) {
		state = state.ApplyChanges(state.AssignVersion(category.ListChanges(state, []Entry{{Change: change}})...)...)
	}
	addEntry(AdministratorGrants, "grant")
	addEntry(RevocationsAndSettings, "revocation")
	const entrySize, entryCount = retainedSize / 10, 30
	for i := range entryCount {
		addEntry(ManagerGrants, fmt.Sprintf("%-*d", entrySize, i))
	}
	addEntry(AdministratorGrants, "withdrawal")

	var changes []string
	for _, value := range ListValues(state) {
		entry, err := ParseEntry(value)
		require.NoError(t, err)
		changes = append(changes, strings.TrimSpace(entry.Change))
	}
	require.Equal(t, "grant revocation 20 21 22 23 24 25 26 27 28 29 withdrawal", strings.Join(changes, " "))
}
