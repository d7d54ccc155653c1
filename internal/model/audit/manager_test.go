package audit

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

func TestManagerDisplacesNoEntryOfAnotherManager(t *testing.T) {
	var state *clusterstate.State
	addEntry := func(name, change string) {
		entries := []Entry{{Role: identity.RoleClient, Name: name, Change: change}}
		state = state.ApplyChanges(state.AssignVersion(ManagerGrants.ListChanges(state, entries)...)...)
	}
	checkOldestEntry := func() error {
		oldest, err := ParseEntry(ListValues(state)[0])
		require.NoError(t, err)
		if oldest.Name != "billing-admin" {
			return errors.New("the entry of billing-admin is displaced")
		}
		return nil
	}
	addEntry("billing-admin", "billing/")
	require.NoError(t, checkOldestEntry())

	const changeSize = 32 << 10 // One edit of a manager may be this large.
	for range retainedSize / changeSize {
		addEntry("shop-admin", strings.Repeat("a", changeSize))
	}
	knownbug.ExpectFailure(t, "K571", checkOldestEntry(), "is displaced")
}
