package access

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

func TestManagerLeavesRoomForAnotherManager(t *testing.T) {
	policy := Policy{Grants: NewGrants(Grant{Client: "shop", Manage: []string{"shop/"}}, Grant{Client: "billing", Manage: []string{"billing/"}})}
	state := policy.Grants.state
	addPrefix := func(managerName, suffix string) error {
		manager := policy.GetRights(newClient(managerName))
		edit := Edit{Kind: EditAdd, Rows: Grant{Client: "cart", Read: []string{managerName + "/" + suffix}}.ListRows()}
		require.NoError(t, edit.Validate())
		require.NoError(t, manager.CheckEdit(edit))
		changes, err := edit.ListChanges(state, &manager)
		if err == nil {
			state = state.ApplyChanges(changes...)
		}
		return err
	}
	require.NoError(t, addPrefix("billing", "first/"))

	// Each suffix is shorter than the previous one, so that the accepted ones fill the limit.
	for suffixSize := 1000; suffixSize > 0; suffixSize-- {
		_ = addPrefix("shop", strings.Repeat("a", suffixSize-1)+"/") // Most are refused.
	}
	knownbug.ExpectFailure(t, "K572", addPrefix("billing", "second/"), "the limit is")
}
