package sequencer

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

var (
	billing       = identity.Client{Role: identity.RoleClient, Name: "billing", Certificate: "1"}
	administrator = identity.Client{Role: identity.RoleAdministrator, Name: "ops", Certificate: "2"}
	edge          = identity.Client{Role: identity.RoleReplica, Name: "edge", Certificate: "3"}
	member        = identity.Client{Role: identity.RoleVoter, Name: "east", Certificate: "4"}
	fileGrants    = access.NewGrants(access.Grant{Client: "billing", Write: []string{"billing/", "direct/"}}, access.Grant{Replica: "edge", Write: []string{"billing/"}})
)

func newSender(node identity.Client, grants *access.Grants) *Sender {
	return &Sender{Identity: node, GetFileGrants: func() *access.Grants { return grants }, RecordDenial: func(identity.Client, error) {}}
}

// forwardWrites orders writes as one request, and returns their entries. Nothing is saved.
func (w *testWriter) forwardWrites(node, client identity.Client, writes ...*peerpb.ForwardedWrite) []batch.Entry {
	for _, write := range writes {
		w.lastSequence++
		write.Sequence = w.lastSequence
	}
	request := &peerpb.ForwardRequest{Epoch: 1, Writes: writes}
	request.SetClients(slices.Repeat([]identity.Client{client}, len(writes)))
	require.NoError(w.t, w.Add(Request{ForwardRequest: request, Sender: newSender(node, fileGrants)}, w.emitBatch))
	return slices.Collect(w.Seal(nil).GetEntries())
}

func newPutWrite(key string) *peerpb.ForwardedWrite {
	return &peerpb.ForwardedWrite{Kind: newTransactionKind(txn.New(txn.NewPut([]byte(key), nil)))}
}

func newRowWrite(row clusterstate.Change) *peerpb.ForwardedWrite {
	return &peerpb.ForwardedWrite{Kind: &peerpb.ForwardedWrite_StateUpdate{StateUpdate: peerpb.NewStateUpdate(row)}}
}

func newRevocationWrite(subject identity.Client) *peerpb.ForwardedWrite {
	return newRowWrite(clusterstate.Change{Table: clusterstate.Revocations, Key: subject.Certificate, Value: "leaked"})
}

func newUpgradeWrite() *peerpb.ForwardedWrite {
	return &peerpb.ForwardedWrite{Kind: &peerpb.ForwardedWrite_UpgradeVersion{UpgradeVersion: batch.LatestFormatVersion}}
}

func newSecuredWriter(t *testing.T) *testWriter {
	writer := newUpgradedWriter(t)
	writer.Seal(&batch.Membership{Voters: []batch.Voter{{Name: member.Name}}})
	return writer
}

func TestWriterChecksTheSenderAndTheClient(t *testing.T) {
	var nobody identity.Client
	stranger := identity.Client{Role: identity.RoleVoter, Name: "stranger"}
	for _, test := range []struct {
		node, client   identity.Client
		write          *peerpb.ForwardedWrite
		expectedReason string
	}{
		{edge, billing, newPutWrite("billing/a"), ""},
		{member, billing, newPutWrite("direct/a"), ""},
		{member, administrator, newRevocationWrite(billing), ""},
		{edge, nobody, newRowWrite(clusterstate.Change{Table: clusterstate.Roster, Key: "edge"}), ""},
		{edge, billing, newPutWrite("direct/secret"), `needs a grant with replica = "edge"`},
		{edge, administrator, newPutWrite("secret"), `needs a grant with replica = "edge"`},
		{member, billing, newPutWrite("secret"), `client "billing" may not write`},
		{member, billing, &peerpb.ForwardedWrite{Kind: &peerpb.ForwardedWrite_CompactCursor{CompactCursor: 1}}, "may not write"},
		{edge, nobody, newPutWrite("billing/a"), "without a certificate"},
		{member, stranger, newPutWrite("secret"), "not in the cluster's membership"},
		{edge, administrator, newRevocationWrite(billing), "only through a voter"},
		{edge, nobody, newUpgradeWrite(), "only through a voter"},
		{member, billing, newRowWrite(fileGrants.GetRow()), "only an administrator"},
	} {
		entry := newSecuredWriter(t).forwardWrites(test.node, test.client, test.write)[0]
		expected := map[bool]batch.Outcome{true: batch.OutcomeApplied, false: batch.OutcomeForbidden}[test.expectedReason == ""]
		require.Equal(t, expected, entry.Outcome, "%v", test)
		require.Contains(t, string(entry.Reason), test.expectedReason)
		require.NotContains(t, string(entry.Reason), "secret")
	}
}

func addRequestID(write *peerpb.ForwardedWrite) *peerpb.ForwardedWrite {
	write.RequestId = slices.Repeat([]byte{1}, len(batch.RequestID{}))
	return write
}

func TestVoterWithoutASlotNeitherWritesNorDecidesARequestID(t *testing.T) {
	replaced := identity.Client{Role: identity.RoleVoter, Name: "replaced"}
	for _, write := range []*peerpb.ForwardedWrite{newPutWrite("a"), {Kind: &peerpb.ForwardedWrite_CloseRequest{CloseRequest: true}}} {
		writer := newSecuredWriter(t)
		require.Empty(t, writer.forwardWrites(replaced, administrator, newPutWrite("secret"), addRequestID(write)))
		require.Equal(t, batch.OutcomeApplied, writer.forwardWrites(member, administrator, addRequestID(newPutWrite("a")))[0].Outcome)
	}
}

func TestWriteThatARevokedNodeForwardsIsOrderedAfterItsRenewal(t *testing.T) {
	for _, node := range []identity.Client{edge, member} {
		writer, write := newSecuredWriter(t), addRequestID(newPutWrite("billing/a"))
		writer.forwardWrites(member, administrator, newUpgradeWrite(), newRevocationWrite(node))
		require.Empty(t, writer.forwardWrites(node, billing, write))

		writer.lastSequence-- // The forwarder resends the write under its sequence number.
		node.Certificate = "renewed"
		require.Equal(t, batch.OutcomeApplied, writer.forwardWrites(node, billing, write)[0].Outcome)
	}
}

func TestUnsavedRevocationOfANodeStopsItsNextWriteWithoutARequestID(t *testing.T) {
	for _, node := range []identity.Client{edge, member} {
		writer := newSecuredWriter(t)
		require.Equal(t, batch.OutcomeApplied, writer.forwardWrites(node, billing, newPutWrite("billing/a"))[0].Outcome)
		writer.forwardWrites(member, administrator, newRevocationWrite(node))
		require.Empty(t, writer.forwardWrites(node, billing, newPutWrite("billing/a")))
	}
}

func TestRepeatAfterADeniedCloseRequestIsNotAReusedID(t *testing.T) {
	writer := newSecuredWriter(t)
	writer.forwardWrites(member, administrator, newUpgradeWrite(), newRevocationWrite(edge))
	closeRequest := addRequestID(&peerpb.ForwardedWrite{Kind: &peerpb.ForwardedWrite_CloseRequest{CloseRequest: true}})
	require.Equal(t, batch.OutcomeForbidden, writer.forwardWrites(edge, billing, closeRequest)[0].Outcome)
	require.Equal(t, batch.OutcomeForbidden, writer.forwardWrites(member, billing, addRequestID(newPutWrite("billing/a")))[0].Outcome)
}

func TestReplicaChangesOnlyItsOwnRosterEntries(t *testing.T) {
	other := identity.Client{Role: identity.RoleReplica, Name: "other", Certificate: "5"}
	newRow := func(table clusterstate.Table, key string, memberID uint64, owner identity.Client) clusterstate.Change {
		return clusterstate.Change{Table: table, Key: key, Value: (&peerpb.RosterEntry{MemberId: memberID, Owner: peerpb.FormatOwner(owner), MaxFormatVersion: batch.LatestFormatVersion}).Encode()}
	}
	for _, test := range []struct {
		node      identity.Client
		change    clusterstate.Change
		isAllowed bool
	}{
		{edge, clusterstate.Change{Table: clusterstate.Roster, Key: "listed"}, true},
		{edge, clusterstate.Change{Table: clusterstate.ExpiredMembers, Key: "expired"}, true},
		{edge, newRow(clusterstate.Roster, "expired", 1, edge), true},
		{other, newRow(clusterstate.Roster, "new", 1, other), true},
		{member, clusterstate.Change{Table: clusterstate.Roster, Key: "listed"}, true},
		{other, clusterstate.Change{Table: clusterstate.Roster, Key: "listed"}, false},
		{other, clusterstate.Change{Table: clusterstate.ExpiredMembers, Key: "expired"}, false},
		{other, clusterstate.Change{Table: clusterstate.Roster, Key: "placeholder"}, false},
		{other, newRow(clusterstate.Roster, "listed", 1, other), false},
		{other, newRow(clusterstate.Roster, "expired", 1, other), false},
		{other, newRow(clusterstate.Roster, "new", 1, edge), false},
		{other, newRow(clusterstate.Roster, "new", 1, identity.Client{}), false},
		{other, newRow(clusterstate.Roster, "new", 2, other), false},
		{other, newRow(clusterstate.ExpiredMembers, "new", 1, other), false},
	} {
		writer := newSecuredWriter(t)
		writer.forwardWrites(member, identity.Client{}, newRowWrite(peerpb.NewPlaceholderRow("placeholder")),
			newRowWrite(newRow(clusterstate.Roster, "listed", 1, edge)), newRowWrite(newRow(clusterstate.ExpiredMembers, "expired", 3, edge)))
		entry := writer.forwardWrites(test.node, identity.Client{}, newRowWrite(test.change))[0]
		require.Equal(t, test.isAllowed, entry.Outcome == batch.OutcomeApplied, "%v: %s", test, entry.Reason)
	}
}

func TestUnsavedChangeOfPolicyRefusesTheNextWrite(t *testing.T) {
	for _, change := range []*peerpb.ForwardedWrite{
		newRevocationWrite(billing), newRowWrite(access.NewGrants().GetRow()),
		newRowWrite(access.NewNameRevocation(billing, "leaked")), newRowWrite(access.NewReview(administrator)),
	} {
		writer := newSecuredWriter(t)
		require.Equal(t, batch.OutcomeApplied, writer.forwardWrites(edge, billing, newPutWrite("billing/a"))[0].Outcome)
		writer.forwardWrites(member, administrator, change)
		require.Equal(t, batch.OutcomeForbidden, writer.forwardWrites(edge, billing, newPutWrite("billing/a"))[0].Outcome)
	}
	entries := newSecuredWriter(t).forwardWrites(member, administrator, newPutWrite("a"), newRevocationWrite(administrator), newPutWrite("a"))
	require.Equal(t, batch.OutcomeApplied, entries[0].Outcome)
	require.Equal(t, batch.OutcomeForbidden, entries[2].Outcome)
}

func TestConversionSeedsTheGrants(t *testing.T) {
	writer := newTestWriter(t)
	require.Equal(t, batch.OutcomeApplied, writer.forwardWrites(edge, billing, newPutWrite("billing/a"))[0].Outcome)
	require.Contains(t, slices.Collect(writer.builder.GetCluster().State.ListChanges()), fileGrants.GetRow())
	require.Equal(t, batch.OutcomeForbidden, writer.forwardWrites(edge, identity.Client{}, newPutWrite("billing/a"))[0].Outcome)
}

// BenchmarkAuthorizeWrite has a grant for each of 40,000 clients.
func BenchmarkAuthorizeWrite(b *testing.B) {
	list := []access.Grant{{Replica: edge.Name, Write: []string{"policy/"}}}
	var clients []*peerpb.Client
	var writes []*peerpb.ForwardedWrite
	for i := range 40_000 {
		name := fmt.Sprint("service-", i)
		prefixes := []string{"policy/" + name + "/"}
		list = append(list, access.Grant{Client: name, Read: prefixes, Write: prefixes})
		clients, writes = append(clients, &peerpb.Client{Role: identity.RoleClient, Name: name, Certificate: make([]byte, 16)}), append(writes, newPutWrite(prefixes[0]))
	}
	grants := access.NewGrants(list...)
	writer, sender := newTestWriter(b), newSender(edge, grants)
	for _, clientCount := range []int{1, len(clients)} {
		b.Run(fmt.Sprint("clients=", clientCount), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				if !writer.authorizeWrite(new(batch.Entry), writes[i%clientCount], sender, clients[i%clientCount], new(scanSet)) {
					b.Fatal("the write was denied")
				}
			}
		})
	}
	b.Run("index", func(b *testing.B) {
		for b.Loop() {
			_, err := access.ParseGrants(grants.GetRow().Value)
			require.NoError(b, err)
		}
	})
}
