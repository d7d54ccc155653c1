package sequencer

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/store/chunk"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const testLeaseID = 7

func newGrantWrite(ttl time.Duration) *peerpb.ForwardedWrite {
	write := newLeaseWrite(peerpb.LeaseAction_LEASE_ACTION_GRANT)
	write.GetLease().TtlMs = ttl.Milliseconds()
	return write
}

func newLeaseWrite(action peerpb.LeaseAction) *peerpb.ForwardedWrite {
	return &peerpb.ForwardedWrite{Kind: &peerpb.ForwardedWrite_Lease{Lease: &peerpb.LeaseRequest{Action: action, Id: testLeaseID}}}
}

func newLeasedPutWrite(key string) *peerpb.ForwardedWrite {
	return &peerpb.ForwardedWrite{Kind: newTransactionKind(txn.New(&txn.Operation{Key: []byte(key), Lease: testLeaseID}))}
}

func newExpiringPutWrite(key string, ttl time.Duration) *peerpb.ForwardedWrite {
	return &peerpb.ForwardedWrite{Kind: newTransactionKind(txn.New(&txn.Operation{Key: []byte(key), TtlMs: uint64(ttl.Milliseconds())}))}
}

// runExpiryAfter runs one step after elapsed, saves everything, and returns the number of keys.
func (w *testWriter) runExpiryAfter(elapsed time.Duration) int {
	w.AdvanceTime(elapsed, time.Time{})
	w.ExpireLeases(w.emitBatch)
	w.emitBatch(w.Seal(nil))
	w.saveBatches(len(w.unsaved))
	return int(w.store.GetHead().KeyCount)
}

// replaceSequencer loses the writer's memory, as a failover does.
func (w *testWriter) replaceSequencer() {
	w.Sequencer = New(w.store.Reader, batchtest.ClusterID, 1, w.store.GetHead().Position)
}

func TestFailoversNeitherShortenNorKeepRenewingALease(t *testing.T) {
	for renewalCount, expected := range []time.Duration{time.Hour, time.Hour + 30*time.Second, time.Hour + 20*time.Second} {
		writer := newUpgradedWriter(t)
		writer.orderWrite(newGrantWrite(time.Hour))
		writer.orderWrite(newLeasedPutWrite("key"))
		for range renewalCount { // Only the first changes the row.
			writer.runExpiryAfter(10 * time.Second)
			writer.orderWrite(newLeaseWrite(peerpb.LeaseAction_LEASE_ACTION_RENEW))
		}
		var lifetime time.Duration
		for ; lifetime < 2*time.Hour && writer.runExpiryAfter(10*time.Second) == 1; lifetime += 10 * time.Second {
			writer.replaceSequencer()
		}
		require.Equal(t, expected, lifetime, "after %d renewals", renewalCount)
		require.Equal(t, batch.OutcomeLeaseNotFound, writer.orderWrite(newLeasedPutWrite("key")).Outcome)
	}
}

func TestExpiryStepsAreBounded(t *testing.T) {
	const keyCount = 3 * maxAtomicKeyCount
	writer := newUpgradedWriter(t)
	writer.orderWrite(newGrantWrite(time.Second))
	for index := range keyCount {
		writer.orderWrite(newLeasedPutWrite(fmt.Sprint("granted/", index)))
		writer.orderWrite(newExpiringPutWrite(fmt.Sprint("fixed/", index), time.Second+time.Millisecond)) // A lease rounds up to that.
	}
	remainingCount := writer.runExpiryAfter(time.Second)
	require.Equal(t, 2*keyCount, remainingCount)
	writer.orderWrite(newPutWrite("granted/0")) // These puts are still unsaved at the first step.
	writer.orderWrite(newPutWrite("fixed/0"))
	for range keyCount / expiryAllowance * 2 {
		previousCount := remainingCount
		remainingCount = writer.runExpiryAfter(expiryInterval)
		require.LessOrEqual(t, previousCount-remainingCount, expiryAllowance+maxAtomicKeyCount)
		writer.replaceSequencer()
		require.Equal(t, batch.OutcomeLeaseNotFound, writer.orderWrite(newLeaseWrite(peerpb.LeaseAction_LEASE_ACTION_RENEW)).Outcome)
	}
	require.Equal(t, 2, remainingCount)
	require.Empty(t, writer.leases.deadlines)
}

func TestOneOwnerCannotTakeAllLeases(t *testing.T) {
	writer := newSecuredWriter(t)
	writer.leases.countByOwner[identity.Client{Role: billing.Role, Name: billing.Name}] = lease.Capacity
	require.Equal(t, batch.OutcomeTooManyLeases, writer.forwardWrites(member, billing, newGrantWrite(time.Hour))[0].Outcome)
	require.Equal(t, batch.OutcomeApplied, writer.forwardWrites(member, administrator, newGrantWrite(time.Hour))[0].Outcome)
}

func TestLeasesBelongToTheirOwnerAndObeyGrants(t *testing.T) {
	writer, other := newSecuredWriter(t), identity.Client{Role: identity.RoleClient, Name: "other"}
	newRenewal := func() *peerpb.ForwardedWrite { return newLeaseWrite(peerpb.LeaseAction_LEASE_ACTION_RENEW) }
	newRevocation := func() *peerpb.ForwardedWrite { return newLeaseWrite(peerpb.LeaseAction_LEASE_ACTION_REVOKE) }
	narrowerGrants := access.NewGrants(access.Grant{Client: "*", Write: []string{"billing/"}})
	for index, step := range []struct {
		node, client   identity.Client
		write          *peerpb.ForwardedWrite
		expectedReason string
	}{
		{member, other, newGrantWrite(time.Hour), "may not write"},
		{edge, billing, newGrantWrite(time.Hour), ""},
		{edge, billing, newLeasedPutWrite("billing/a"), ""},
		{edge, billing, newRenewal(), ""},
		{member, billing, newLeasedPutWrite("direct/a"), ""},
		{edge, billing, newRevocation(), `replica "edge" may not write`},
		{member, administrator, newRowWrite(narrowerGrants.GetRow()), ""},
		{member, billing, newRenewal(), `client "billing" may not write`},
		{member, other, newLeasedPutWrite("billing/b"), "does not belong"},
		{member, other, newRenewal(), "does not belong"},
		{member, other, newRevocation(), "does not belong"},
		{member, administrator, newRevocation(), ""},
	} {
		entry := writer.forwardWrites(step.node, step.client, step.write)[0]
		require.Contains(t, string(entry.Reason), step.expectedReason, "step %d", index)
		require.Equal(t, step.expectedReason == "", entry.Outcome == batch.OutcomeApplied, "step %d: %s", index, entry.Reason)
	}
}

func TestSnapshotHoldsTheResultsOfIncrements(t *testing.T) {
	writer := newUpgradedWriter(t)
	var recordedIDs [2]batch.RequestID
	for retryAfterCursor := range uint64(2) {
		id := batch.RequestID{byte(retryAfterCursor), 1}
		write := &peerpb.ForwardedWrite{Kind: newTransactionKind(txn.New(txn.NewIncrement([]byte("a"), 5))), RequestId: id[:], RetryAfterCursor: retryAfterCursor}
		recordedIDs[retryAfterCursor] = writer.orderWrite(write).RequestID
	}
	writer.saveBatches(len(writer.unsaved))
	export, err := writer.store.ExportSnapshot(true)
	require.NoError(t, err)
	defer export.Close()
	decoder := chunk.NewDecoder(requestWindow, 1, nil)
	for data, err := export.ReadChunk(); !errors.Is(err, io.EOF); data, err = export.ReadChunk() {
		require.NoError(t, errors.Join(err, decoder.AddChunk(data)))
	}
	snapshot, err := decoder.GetSnapshot()
	require.NoError(t, err)
	require.Equal(t, []int64{5}, snapshot.RetainedRequests.GetNumbers(recordedIDs[0]).Decode())
	require.Equal(t, []int64{10}, snapshot.Requests.GetNumbers(recordedIDs[1]).Decode())
}

func (w *testWriter) addClientWrite(client identity.Client, write *peerpb.ForwardedWrite) {
	w.lastSequence++
	write.Sequence = w.lastSequence
	request := &peerpb.ForwardRequest{Epoch: 1, Writes: []*peerpb.ForwardedWrite{write}}
	request.SetClients([]identity.Client{client})
	require.NoError(w.t, w.Add(Request{ForwardRequest: request, Sender: newSender(member, fileGrants)}, w.emitBatch))
}

func TestRevocationNeedsTheGrantForEveryKeyOfALargeLease(t *testing.T) {
	const keyCount = 2 * maxTaskKeyCount / 16 // The scan exceeds its first level.
	for _, isWithdrawn := range []bool{false, true} {
		writer := newUpgradedWriter(t)
		writer.emitBatch(writer.Seal(&batch.Membership{Voters: []batch.Voter{{Name: member.Name}}}))
		writer.addClientWrite(billing, newGrantWrite(time.Hour))
		for index := range keyCount - 1 {
			writer.addClientWrite(billing, newLeasedPutWrite(fmt.Sprint("billing/", index)))
		}
		writer.addClientWrite(billing, newLeasedPutWrite("direct/last"))
		writer.addClientWrite(billing, newLeaseWrite(peerpb.LeaseAction_LEASE_ACTION_REVOKE))
		writer.RunScansNow(writer.emitBatch) // No key is saved yet.
		expectedCount := 0
		if isWithdrawn {
			writer.addClientWrite(administrator, newRowWrite(access.NewGrants(access.Grant{Client: "*", Write: []string{"billing/"}}).GetRow()))
			writer.addClientWrite(billing, newLeaseWrite(peerpb.LeaseAction_LEASE_ACTION_REVOKE))
			expectedCount = keyCount
		}
		writer.runExpiryAfter(0)
		writer.RunScansNow(writer.emitBatch)
		writer.runExpiryAfter(0)
		writer.RunScansNow(writer.emitBatch)
		require.Zero(t, writer.scanQueue.size)
		require.Equal(t, expectedCount, writer.runExpiryAfter(time.Second))
	}
}

func TestRenewalNeedsTheGrantForEveryKeyOfALargeLease(t *testing.T) {
	for expected, prefixes := range map[batch.Outcome][]string{batch.OutcomeApplied: {"billing/", "direct/"}, batch.OutcomeForbidden: {"billing/"}} {
		writer := newUpgradedWriter(t)
		writer.emitBatch(writer.Seal(&batch.Membership{Voters: []batch.Voter{{Name: member.Name}}}))
		writer.addClientWrite(billing, newGrantWrite(time.Hour))
		for index := range 2 * maxCheckedKeyCount {
			writer.addClientWrite(billing, newLeasedPutWrite(fmt.Sprint("billing/", index)))
		}
		writer.addClientWrite(billing, newLeasedPutWrite("direct/last"))
		grants := access.NewGrants(access.Grant{Client: "*", Write: prefixes})
		writer.addClientWrite(administrator, newRowWrite(grants.GetRow()))
		writer.runExpiryAfter(0)
		renewLease := func(checked *access.Grants) []batch.Entry {
			renewal := newLeaseWrite(peerpb.LeaseAction_LEASE_ACTION_RENEW)
			renewal.GetLease().CheckedGrantsHash = checked.GetHash()
			writer.addClientWrite(billing, renewal)
			sealed := writer.Seal(nil)
			writer.emitBatch(sealed)
			return slices.Collect(sealed.GetEntries())
		}

		require.Len(t, renewLease(grants), 1, "a check under the current grants needs no scan")
		require.Empty(t, renewLease(fileGrants))
		writer.runExpiryAfter(0)
		writer.RunScansNow(writer.emitBatch)
		entries := slices.Collect(writer.Seal(nil).GetEntries())
		require.Len(t, entries, 1)
		require.Equal(t, expected, entries[0].Outcome)
	}
}
