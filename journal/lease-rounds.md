# Numbered rounds of leases

**Problem.** A lessor that is restored with its memory forgets its later leases, and confirms writes that their mirrors lack ([K521](bugs/K521-restored-lessor-forgets-leases.md)).
[The first argument](mirror-protocol.md#a-lessor-that-is-restored-with-its-memory) that no fix exists assumed that no other node remembers anything. A review proposed to number each round of leases,
and to grant it only once the parent has acknowledged that number. A number that goes back would then reveal the revert.

## The first attempt

The design was built as a model, `experiments/lease-rounds`, and not in the product. The model explores every schedule of three mirrors, three parents, three changes of the parent and one revert, within one lease.
It assumes that every report passes the parent, which drops it if the number has gone back. **The design fails in four independent ways.** Each schedule is the shortest with the other three repairs in place.

| Schedule | Why the report is wrong | Repair |
|---|---|---|
| Send round 1, snapshot, acknowledge, grant, revert | The number has not gone back, but the grant is forgotten | Count each lease before its round is sent |
| Snapshot, round 1 for one mirror, grant, revert, round 1 for another | The number has caught up, and looks like a resend | A nonce from the clock in each round |
| Snapshot, move to another parent, round 1, grant, revert | The restored node asks its old parent, which has seen no round | Name the parent in the lessor's row, so that each move is a write |
| Snapshot, round 1, grant, revert, move to another parent | The new parent has seen no round. A parent that restarts is such a one | Report nothing for 5.15 s after a move |

With all four repairs, none of the 211,158 states has a wrong report. So a fix exists, and the first argument was wrong. The model has no clock, so it says nothing about a lease that rests on a reverted one ([K472](bugs/K472-replica-trusts-a-reverted-clock.md)).

## Why the parent is not the witness

These costs follow from the rules, and were not measured.

- Each move of a lessor in the relay tree makes the confirmations of all keys wait for up to 5.15 s. A rolling restart moves every lessor. A handover between the parents would spare only the moves whose old parent still answers.
- Each renewal waits for a round trip to the parent, and after a move for a commit. A paused parent then stops the renewals of a healthy node, which I11 forbids.
- The writer has no parent, and a relay's parent is in another region. Relays, and nodes with another certificate name than their parent's, report directly, so each of their confirmations would need another round trip.
- A parent of 0.4.0 acknowledges nothing, so its children would have to keep the present rule.

The other safe variant of the model writes each round to the journal, and needs only the first two repairs. That is a write for each lessor and second, which every replica receives.

## The design in the product

The journal is the witness, and only a new mirror needs a round. The lessor reads the journal before each report anyway, so the check costs a confirmation nothing.

1. At its first commit, a mirror joins the next round. The lessor counts it from then on.
2. The lessor writes a nonce from its clock to its row among the lessors, on condition that the row is unchanged. It has one round in flight.
3. Once it has applied that write, it grants and renews the mirror's leases.
4. A lessor that finds a nonce which it has not written reports nothing for 5.15 s.
5. A mirror leaves its round when its stream ends, or after 2 s without a renewal. It counts for a whole lease from then on, unless it surrenders.

Take a lease that a restored lessor has forgotten. If the mirror was in its round at the snapshot, the lessor still counts it, and by rule 5 for longer than any renewal from before the restore lasts.
Otherwise its round was begun after the snapshot. The lease is valid only from that round's batch on, and a report of that batch or a later one follows rule 4.
Rule 5 is what spares the renewals a write. The model does not have it, since no lease ends there.

| Cost | Size |
|---|---|
| The first lease of each stream | One commit more, and up to 50 ms. Only a node's first mirror waited for that before. A mirror that moves reads under its old lease meanwhile |
| A mirror that resumes after a pause of 2 s | The same |
| The journal | One row for each round: at most one for each lessor and commit, and none while no mirror connects |
| Confirmations of a silent mirror's keys | They wait for up to 7.4 s after its last renewal instead of 5.1 s, but each still for at most 5.15 s |

The first cost showed in two tests on real processes. A mirror whose grant had returned reported an expired lease between its commit and its lease, so it now keeps the denial until it has both.
And a mirror that leaves a failed node has 2 s to get a lease elsewhere, of which the round takes one or two commits. `TestWriterFailoverMakesNoMirrorRefuseARead` passed four times on three cores, and failed once while they also ran five other clusters.

The sizes follow from the rules, and were not measured. No test restores a running process with mirrors, and nothing here has run under a hypervisor.
