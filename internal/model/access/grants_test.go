package access

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/kv"
)

var serviceTemplate = Grant{Client: "spiffe://example.org/ns/{namespace}/sa/{service}", Read: []string{"access/{namespace}/{service}/"}}

func newClient(name string) identity.Client {
	return identity.Client{Role: identity.RoleClient, Name: name}
}

func listReadable(grants *Grants, name string) []string {
	return new(Policy{Grants: grants}.GetRights(newClient(name))).ListReadablePrefixes()
}

func TestNoNameEscapesATemplate(t *testing.T) {
	grants := NewGrants(serviceTemplate)
	fragments := rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b", "sa", "/", "/sa/", ".", "*", "{service}", "{namespace}", "%2F", "\x00", "\xff"}), 0, 2)
	rapid.Check(t, func(t *rapid.T) {
		namespace, service := strings.Join(fragments.Draw(t, "namespace"), ""), strings.Join(fragments.Draw(t, "service"), "")
		isSegment := func(text string) bool { return strings.Trim(text, "abs.") == "" && strings.Trim(text, ".") != "" }
		var expected []string
		if isSegment(namespace) && isSegment(service) {
			expected = []string{"access/" + namespace + "/" + service + "/"}
		}
		require.Equal(t, expected, listReadable(grants, "spiffe://example.org/ns/"+namespace+"/sa/"+service))
	})
	for _, name := range []string{serviceTemplate.Client, "spiffe://example.org/ns/a/sa/", "spiffe://example.org.evil/ns/a/sa/b", "spiffe://example.org/ns/a/sa/b/c", "*"} {
		require.Empty(t, listReadable(grants, name), name)
	}
}

func TestTextThatIsNoPatternIsRefused(t *testing.T) {
	for expected, grant := range map[string]Grant{
		`write "svc/"`:        {Client: "a", Read: []string{"svc/*"}},
		`write "svc/{a}/"`:    {Client: "{a}", Read: []string{"svc/{a}"}},
		`segment "{a}-{b}"`:   {Client: "{a}/{b}", Write: []string{"{a}-{b}/"}},
		`segment "{service}"`: {Client: "*", Read: []string{"{service}/"}},
		`"svc-*" is no`:       {Client: "svc-*"},
		"repeats {a}":         {Client: "{a}/{a}"},
		"trust domain":        {Client: "spiffe://{domain}/a"},
		"an exact name":       {Replica: "edge-*"},
		"only a replica's":    {Client: "a", Clients: []string{"b"}},
		"only a client's":     {Replica: "a", Manage: []string{""}},
	} {
		require.ErrorContains(t, grant.Validate(), expected)
	}
}

func TestSavedListKeepsItsMeaningAsRows(t *testing.T) {
	const list = "\x02" + "\x03{a}\x00\x0b\x04{a}/\x05svc/*\x00" + "\x00\x04edge\x03\x02r/\x03\x02w/"
	listed := new(clusterstate.State).ApplyChanges(clusterstate.Change{Table: clusterstate.Permissions, Key: grantsKey, Value: list})
	converted := listed.ApplyChanges(ConvertToRows(listed)...)
	require.Empty(t, ConvertToRows(converted))
	for _, state := range []*clusterstate.State{listed, converted} {
		grants := new(PolicyCache).GetPolicy(state, nil).Grants
		require.Equal(t, []Grant{{Client: "{a}", Read: []string{"svc/*", "{a}/"}, IsLiteral: true}, {Replica: "edge", Write: []string{"w/"}}}, grants.ListGrants())
		require.Empty(t, listReadable(grants, "billing"))
		require.Empty(t, grants.ListEdits(NewGrants(grants.ListGrants()...)))
	}
}

func TestListOmitsWhatThePreviousReleaseWouldMisread(t *testing.T) {
	grants := NewGrants(serviceTemplate, Grant{Replica: "edge", Clients: []string{"a"}, Write: []string{""}}, Grant{Client: "a", Manage: []string{""}})
	require.Equal(t, NewGrants().GetRow(), grants.GetRow())
}

func TestReplicaWritesOnlyInTheNameOfItsListedClients(t *testing.T) {
	policy := Policy{Grants: NewGrants(
		Grant{Replica: "edge", Clients: []string{"billing", "shop/{service}"}, Write: []string{"a/"}}, Grant{Replica: "edge", Clients: []string{"maps"}, Write: []string{"b/"}},
	)}
	for origin, isAllowed := range map[identity.Client]bool{
		newClient("billing"): true, newClient("shop/cart"): true, newClient("maps"): false, newClient("*"): false, {}: false,
		{Role: identity.RoleAdministrator, Name: "billing"}: false,
	} {
		rights := policy.GetForwardingRights(identity.Client{Role: identity.RoleReplica, Name: "edge"}, origin)
		require.Equal(t, isAllowed, rights.CheckWrite(kv.Range{Key: []byte("a/1")}) == nil, origin)
	}
}

func listServiceGrants(count int) (list []Grant) {
	for i := range count {
		list = append(list, Grant{
			Client: fmt.Sprintf("spiffe://example.org/ns/team-%d/sa/service-%d", i/100, i), Read: []string{fmt.Sprintf("access/team-%d/service-%d/", i/100, i)},
		})
	}
	return list
}

func TestEditsReachTheirTargetOnlyInOrder(t *testing.T) {
	list := listServiceGrants(3 * maxEditRowCount)
	current, target := NewGrants(list[:2*maxEditRowCount]...), NewGrants(list[maxEditRowCount:]...)
	state, edits := current.state, current.ListEdits(target)
	require.Len(t, edits, 2)
	_, err := edits[1].ListChanges(state, nil)
	require.ErrorIs(t, err, ErrGrantsChanged)
	for _, edit := range edits {
		require.NoError(t, edit.Validate())
		changes, err := edit.ListChanges(state, nil)
		require.NoError(t, err)
		state = state.ApplyChanges(changes...)
	}
	require.Equal(t, target.state.GetDigest(), state.GetDigest())
}

func BenchmarkCheckRead(b *testing.B) {
	list := listServiceGrants(200_000)
	for name, grants := range map[string]*Grants{"rows": NewGrants(list...), "template": NewGrants(serviceTemplate)} {
		for _, clientCount := range []int{1, len(list)} {
			b.Run(fmt.Sprint(name, "/lookup/clients=", clientCount), func(b *testing.B) {
				for b.Loop() {
					Policy{Grants: grants}.GetRights(newClient(list[rand.N(clientCount)].Client))
				}
			})
		}
		b.Run(name+"/check", func(b *testing.B) {
			rights, key := Policy{Grants: grants}.GetRights(newClient(list[0].Client)), kv.Range{Key: []byte(list[0].Read[0] + "key")}
			for b.Loop() {
				if err := rights.CheckRead(key); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestManagerLeavesRoomForAnAdministrator(t *testing.T) {
	policy := Policy{Grants: NewGrants(Grant{Client: "manager", Manage: []string{"shop/"}})}
	manager, administrator := policy.GetRights(newClient("manager")), policy.GetRights(identity.Client{Role: identity.RoleAdministrator})
	for name, getClient := range map[string]func(int) string{"one grant": func(int) string { return "cart" }, "all grants": strconv.Itoa} {
		state := policy.Grants.state
		addPrefix := func(caller *Rights, index int) error {
			grant := Grant{Client: getClient(index), Read: []string{fmt.Sprintf("shop/%4000d", index)}}
			changes, err := Edit{Kind: EditAdd, Rows: grant.ListRows()}.ListChanges(state, caller)
			if err == nil {
				state = state.ApplyChanges(changes...)
			}
			return err
		}
		index := 0
		for addPrefix(&manager, index) == nil {
			index++
		}
		require.Positive(t, index, name)
		require.NoError(t, addPrefix(&administrator, index), name)
	}
}

// TestManagerChangesNoAccessOutsideItsPrefix compares what each caller may do before and after an edit that a manager may make.
func TestManagerChangesNoAccessOutsideItsPrefix(t *testing.T) {
	initial := NewGrants(
		Grant{Client: "{team}/admin", Manage: []string{"{team}/"}}, Grant{Client: "*", Read: []string{"public/"}},
		Grant{Client: "cart", Read: []string{"shop", "maps/", "shop/"}, Manage: []string{"shop/a"}}, Grant{Replica: "edge", Write: []string{"shop/"}},
	)
	manager := Policy{Grants: initial}.GetRights(newClient("shop/admin"))
	names := []string{"shop/admin", "maps/admin", "cart", "*", "{team}", "{team}/admin", "edge"}
	listForeignRules := func(grants *Grants) (rules []string) {
		for _, name := range names {
			for _, role := range []string{identity.RoleClient, identity.RoleReplica} {
				rights := Policy{Grants: grants}.GetForwardingRights(identity.Client{Role: role, Name: name}, newClient("cart"))
				for held := range (rights.own.list + rights.wildcard.list).listRules {
					if role == identity.RoleReplica || held.action == actionManage || !strings.HasPrefix(held.prefix, "shop/") {
						rules = append(rules, fmt.Sprint(role, name, held))
					}
				}
			}
		}
		return rules
	}
	prefixes := rapid.SliceOfN(rapid.SampledFrom([]string{"", "shop", "shop/", "shop/a", "shop0", "maps/", "{team}/", "shop/{team}/", "shop/*"}), 0, 1)
	rapid.Check(t, func(t *rapid.T) {
		for range 100 {
			grant := Grant{Read: prefixes.Draw(t, "read"), Write: prefixes.Draw(t, "write"), Manage: prefixes.Draw(t, "manage"), IsLiteral: rapid.Bool().Draw(t, "isLiteral")}
			*rapid.SampledFrom([]*string{&grant.Client, &grant.Replica}).Draw(t, "holder") = rapid.SampledFrom(names).Draw(t, "name")
			edit := Edit{Kind: EditKind(rapid.IntRange(1, 3).Draw(t, "kind")), Rows: grant.ListRows()}
			if edit.Validate() != nil || manager.CheckEdit(edit) != nil {
				continue
			}
			changes, _ := edit.ListChanges(initial.state, &manager) // A refusal has no changes.
			require.Equal(t, listForeignRules(initial), listForeignRules(indexGrants(initial.state.ApplyChanges(changes...), nil)), "%v", edit.DescribeRows())
		}
	})
}
