package access

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
)

// managedGrants applies edits to grants in which each client "PREFIX-admin" manages PREFIX.
type managedGrants struct {
	policy Policy
	state  *clusterstate.State
}

func newManagedGrants(prefixes ...string) *managedGrants {
	var grants []Grant
	for _, prefix := range prefixes {
		grants = append(grants, Grant{Client: prefix + "-admin", Manage: []string{prefix}})
	}
	policy := Policy{Grants: NewGrants(grants...)}
	return &managedGrants{policy, policy.Grants.state}
}

// applyEdit acts as the manager of managedPrefix, or as an administrator if that is empty.
func (m *managedGrants) applyEdit(managedPrefix string, kind EditKind, client string, prefixes ...string) error {
	edit := Edit{Kind: kind, Rows: Grant{Client: client, Read: prefixes}.ListRows()}
	var caller *Rights
	if managedPrefix != "" {
		caller = new(m.policy.GetRights(newClient(managedPrefix + "-admin")))
		if err := caller.CheckEdit(edit); err != nil {
			return err
		}
	}
	changes, err := edit.ListChanges(m.state, caller)
	if err == nil {
		m.state = m.state.ApplyChanges(changes...)
	}
	return err
}

func TestManagerLeavesRoomForAnotherManager(t *testing.T) {
	for name, getClient := range map[string]func(int) string{"one grant": func(int) string { return "cart" }, "all grants": strconv.Itoa} {
		m, index := newManagedGrants("shop/", "maps/", "billing/"), 0
		for _, prefix := range []string{"shop/", "maps/"} {
			// Each suffix is shorter than the previous one, so that the accepted ones fill the quota.
			for suffixSize := 2048; suffixSize > 0; suffixSize /= 2 {
				for m.applyEdit(prefix, EditAdd, getClient(index), fmt.Sprintf("%s%*d", prefix, suffixSize, index)) == nil {
					index++
				}
			}
			require.ErrorContains(t, m.applyEdit(prefix, EditAdd, getClient(index), prefix+strings.Repeat("a", 100)), "would remain free", name)
		}
		require.NoError(t, m.applyEdit("billing/", EditAdd, getClient(index), "billing/"+strings.Repeat("a", 2048)), name)
	}
}

func TestManyManagersLeaveRoomForAnAdministrator(t *testing.T) {
	prefixes := strings.Split("abcdefghijkl", "")
	m := newManagedGrants(prefixes...)
	for _, prefix := range prefixes {
		index := 0
		for m.applyEdit(prefix, EditAdd, "cart", fmt.Sprintf("%s%100d", prefix, index)) == nil {
			index++
		}
	}
	require.NoError(t, m.applyEdit("", EditAdd, "cart", strings.Repeat("z", 4000)))
}

func TestManagerOfManySmallGrantsLeavesRowsFree(t *testing.T) {
	m := newManagedGrants("a/")
	const freeRowCount = 100
	rows := m.policy.Grants.ListRows()
	for index := len(rows); index < maxRowCount-maxRowCount/8-freeRowCount; index++ {
		rows = append(rows, clusterstate.Change{Table: clusterstate.Grants, Key: encodeRowKey("", strconv.Itoa(index)), Value: "\x00\x01b"})
	}
	m.state = NewGrantsFromRows(rows).state
	addedCount := 0
	for m.applyEdit("a/", EditAdd, fmt.Sprint("client-", addedCount), "a/") == nil {
		addedCount++
	}
	require.Equal(t, freeRowCount/2, addedCount)
}

func TestUsageNeverExceedsTheRulesWithinItsPrefix(t *testing.T) {
	managedPrefixes := []string{"a", "a/", "a/b/", "a/c/", "b/"}
	rapid.Check(t, func(t *rapid.T) {
		m := newManagedGrants(managedPrefixes...)
		costs := map[[2]string]int{}
		for range 60 {
			manager := rapid.SampledFrom(slices.Concat(managedPrefixes, []string{""})).Draw(t, "manager")
			kind := rapid.SampledFrom([]EditKind{EditAdd, EditAdd, EditWithdraw}).Draw(t, "kind")
			client := rapid.SampledFrom([]string{"cart", strings.Repeat("c", 100)}).Draw(t, "client")
			prefix := rapid.SampledFrom([]string{"a", "a/", "a/a", "a/b/", "a/b/1", "a/c", "a/c/2", "a/d", "b/", "c"}).Draw(t, "prefix")
			key, previousUsage := [2]string{client, prefix}, (&usageUpdate{state: m.state}).getUsage(manager)
			if m.applyEdit(manager, kind, client, prefix) != nil {
				continue
			}
			usage := &usageUpdate{state: m.state}
			if kind == EditWithdraw {
				delete(costs, key)
			} else if costs[key] == 0 {
				costs[key] = rule{actionRead, prefix}.getCost(encodeRowKey("", client))
				if manager != "" {
					require.Equal(t, previousUsage+costs[key], usage.getUsage(manager))
				}
			}
			for _, managed := range managedPrefixes {
				totalCost := 0
				for key, cost := range costs {
					if strings.HasPrefix(key[1], managed) {
						totalCost += cost
					}
				}
				require.LessOrEqual(t, usage.getUsage(managed), totalCost, managed)
			}
		}
	})
}
