package auth

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/kv"
)

func newStatePermissions(state **clusterstate.State) *Permissions {
	return NewPermissions(access.NewGrants(), PermissionsOptions{GetState: func() *clusterstate.State { return *state }, Logger: slog.New(slog.DiscardHandler)})
}

func TestEachCallOfAConnectionGetsTheRightsInForce(t *testing.T) {
	subject := Identity{Name: "cart", Role: RoleClient, keyFingerprint: "key"}
	granted := new(clusterstate.State).ApplyChanges(access.NewGrants(access.Grant{Client: "cart", Read: []string{""}}).ListSeedRows(true)...)
	withdrawn := new(clusterstate.State).ApplyChanges(access.NewGrants().ListSeedRows(true)...)
	revoked := granted.ApplyChanges(access.NewKeyRevocation(subject.GetClient(), "leaked"))
	var state *clusterstate.State
	permissions, connection := newStatePermissions(&state), WithCaller(t.Context(), NewCaller(subject))
	for _, state = range []*clusterstate.State{granted, withdrawn, granted, revoked} {
		require.Equal(t, state == granted, permissions.GetAccess(connection).CanRead(kv.Range{Key: []byte("a")}))
	}
}

// BenchmarkCheckCall checks a read on a random one of 80,000 connections, among 200,000 grants. As in a call, the context and the key are new.
func BenchmarkCheckCall(b *testing.B) {
	const connectionCount = 80_000
	var grants []access.Grant
	for i := range 200_000 {
		prefixes := []string{fmt.Sprintf("access/service-%d/", i)}
		grants = append(grants, access.Grant{Client: fmt.Sprintf("spiffe://example.org/ns/team-%d/sa/service-%d", i%1000, i), Read: prefixes, Write: prefixes})
	}
	state := new(clusterstate.State).ApplyChanges(access.NewGrants(grants...).ListSeedRows(true)...)
	permissions := newStatePermissions(&state)
	var callers []*Caller
	for _, grant := range grants[:connectionCount] {
		caller := NewCaller(Identity{Name: strings.Clone(grant.Client), Role: RoleClient})
		caller.getRights(permissions.GetPolicy())
		callers = append(callers, caller)
	}
	for name, selectCaller := range map[string]func(index int) *Caller{
		"first call": func(index int) *Caller { return NewCaller(callers[index].identity) },
		"later call": func(index int) *Caller { return callers[index] },
	} {
		b.Run(name, func(b *testing.B) {
			key := make([]byte, 0, 64)
			for b.Loop() {
				index := rand.N(connectionCount)
				key = append(strconv.AppendInt(append(key[:0], "access/service-"...), int64(index), 10), "/key"...)
				if err := permissions.GetAccess(WithCaller(b.Context(), selectCaller(index))).CheckRead(kv.Range{Key: key}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
