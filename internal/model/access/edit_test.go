package access

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
)

func TestParsingOfAnEditStopsAtItsLimit(t *testing.T) {
	_, err := ParseEditRows(make([]byte, 3*maxEditRowCount))
	require.NoError(t, err)
	_, err = ParseEditRows(make([]byte, 3*(maxEditRowCount+1)))
	require.ErrorContains(t, err, "over 1000 grants")
}

func TestListingCopiesNoRowOfAnotherManager(t *testing.T) {
	grants := []Grant{{Client: "shop-admin", Manage: []string{"shop/"}}, {Client: "cart", Read: []string{"maps/", "shop/a"}}}
	for index := range 1000 {
		grants = append(grants, Grant{Client: fmt.Sprint(index), Read: []string{"maps/"}})
	}
	policy := Policy{Grants: NewGrants(grants...)}
	rights := policy.GetRights(newClient("shop-admin"))
	var managed []clusterstate.Change
	require.Less(t, testing.AllocsPerRun(1, func() {
		managed = nil
		for row := range rights.ListManagedRows(policy.Grants) {
			if row.Value != "" {
				managed = append(managed, row)
			}
		}
	}), 50.0)
	require.Equal(t, Grant{Client: "cart", Read: []string{"shop/a"}}.ListRows(), managed)
}

func TestManagerOfManyPrefixesGetsAboutHalf(t *testing.T) {
	m, index := newManagedGrants("search/"), 0
	wide := Grant{Client: "wide-admin"}
	for number := range 20 {
		wide.Manage = append(wide.Manage, fmt.Sprintf("billing/%d/", number))
	}
	m.policy.Grants = NewGrants(append(m.policy.Grants.ListGrants(), wide, Grant{Client: "shared-admin", Manage: []string{wide.Manage[0], "own/"}})...)
	for _, prefix := range wide.Manage {
		for m.applyEdit("wide", EditAdd, fmt.Sprint(index), prefix+strings.Repeat("a", 20_000)) == nil {
			index++
		}
	}
	require.Less(t, int(getSummary(m.state).size), maxTotalSize/2)
	require.NoError(t, m.applyEdit("search/", EditAdd, "cart", "search/"))
	require.NoError(t, m.applyEdit("shared", EditAdd, "cart", "own/"))
}

func TestWithdrawalFromAReplicaCoversItsNamedClients(t *testing.T) {
	others := []Grant{{Replica: "edge-2", Write: []string{"a/"}}, {Client: "edge", Write: []string{"a/"}}}
	grants := NewGrants(append(others, Grant{Replica: "edge", Write: []string{"a/"}},
		Grant{Replica: "edge", Clients: []string{"billing", "spiffe://example.org/{name}"}, Write: []string{"a/", "b/"}})...)
	withdrawPrefixes := func(prefixes ...string) (*Grants, error) {
		edits := grants.ListReplicaWithdrawals(Grant{Replica: "edge", Write: prefixes}, true)
		require.Len(t, edits, 1)
		require.NoError(t, edits[0].Validate())
		changes, err := edits[0].ListChanges(grants.state, &Rights{writesAll: true})
		return indexGrants(grants.state.ApplyChanges(changes...), nil), err
	}
	for _, prefixes := range [][]string{nil, {"a/", "b/"}} {
		remaining, err := withdrawPrefixes(prefixes...)
		require.NoError(t, err)
		require.Equal(t, NewGrants(others...).ListGrants(), remaining.ListGrants())
	}
	remaining, err := withdrawPrefixes("a/")
	require.NoError(t, err)
	require.Equal(t, NewGrants(append(others, Grant{Replica: "edge", Clients: []string{"billing", "spiffe://example.org/{name}"}, Write: []string{"b/"}})...).ListGrants(), remaining.ListGrants())
	_, err = withdrawPrefixes("a/", "c/")
	require.ErrorContains(t, err, `no grant has exactly replica "edge" write ["c/"]`)
}

func TestEditConflictsOnlyWithALaterOneThatItWouldUndo(t *testing.T) {
	type authoredEdit struct {
		// managedPrefix is empty for an administrator.
		managedPrefix  string
		kind           EditKind
		client, prefix string
	}
	for index, test := range []struct {
		later, delayed authoredEdit
		isConflict     bool
	}{
		{authoredEdit{"", EditWithdraw, "cart", "shop/new"}, authoredEdit{"", EditAdd, "cart", "shop/new"}, true},
		{authoredEdit{"", EditWithdraw, "cart", "shop/old"}, authoredEdit{"shop/", EditAdd, "cart", "shop/old"}, true},
		{authoredEdit{"shop/", EditWithdraw, "cart", "shop/old"}, authoredEdit{"", EditAdd, "cart", "shop/old"}, true},
		{authoredEdit{"shop/", EditWithdraw, "cart", "shop/old"}, authoredEdit{"", EditSet, "cart", "shop/old"}, true},
		{authoredEdit{"", EditSet, "other", "maps/"}, authoredEdit{"shop/", EditAdd, "cart", "shop/new"}, true},
		{authoredEdit{"", EditAdd, "cart", "shop/old"}, authoredEdit{"", EditWithdraw, "cart", "shop/old"}, true},
		{authoredEdit{"shop/", EditAdd, "cart", "shop/old"}, authoredEdit{"shop/", EditWithdraw, "cart", "shop/old"}, true},
		{authoredEdit{"", EditAdd, "cart", "maps/"}, authoredEdit{"", EditAdd, "cart", "shop/new"}, false},
		{authoredEdit{"", EditWithdraw, "other", "shop/old"}, authoredEdit{"", EditAdd, "cart", "shop/new"}, false},
		{authoredEdit{"maps/", EditWithdraw, "cart", "maps/"}, authoredEdit{"shop/", EditAdd, "cart", "shop/new"}, false},
		{authoredEdit{"maps/", EditWithdraw, "cart", "maps/"}, authoredEdit{"", EditAdd, "cart", "shop/new"}, false},
		{authoredEdit{"shop/", EditAdd, "cart", "shop/new"}, authoredEdit{"", EditWithdraw, "cart", "shop/old"}, false},
	} {
		m := newManagedGrants("shop/", "maps/")
		require.NoError(t, m.applyEdit("", EditAdd, "cart", "shop/old"))
		buildEdit := func(e authoredEdit) (Edit, *Rights) {
			caller := &Rights{writesAll: true}
			if e.managedPrefix != "" {
				*caller = m.policy.GetRights(newClient(e.managedPrefix + "-admin"))
			}
			return Edit{Kind: e.kind, Rows: Grant{Client: e.client, Read: []string{e.prefix}}.ListRows()}, caller
		}
		later, author := buildEdit(test.later)
		changes, _ := later.ListChanges(m.state, author) // A refused withdrawal has none.
		state := m.state.ApplyChanges(m.state.AssignVersion(append(changes, later.ListMarks(author)...)...)...)
		delayed, caller := buildEdit(test.delayed)
		require.Equal(t, test.isConflict, delayed.ConflictsAfter(m.state.GetVersion(), state, caller), "case %d", index)
		require.False(t, delayed.ConflictsAfter(state.GetVersion(), state, caller), "case %d", index)
	}
}
