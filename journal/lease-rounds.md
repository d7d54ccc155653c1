# Numbered rounds of leases

**Problem.** A lessor that is restored with its memory forgets its later leases, and confirms writes that their mirrors lack ([K521](bugs/K521-restored-lessor-forgets-leases.md)).
[The first argument](mirror-protocol.md#a-lessor-that-is-restored-with-its-memory) that no fix exists assumed that no other node remembers anything. A review proposed to number each round of leases,
and to grant it only once the parent has acknowledged that number. A number that goes back would then reveal the revert.

## The attempt

The design was built as a model, `experiments/lease-rounds`, and not in the product. The model explores every schedule of three mirrors, three parents, three changes of the parent and one revert, within one lease.
It assumes that every report passes the parent, which drops it if the number has gone back. **The design fails in four independent ways.** Each schedule is the shortest with the other three repairs in place.

| Schedule | Why the report is wrong | Repair |
|---|---|---|
| Send round 1, snapshot, acknowledge, grant, revert | The number has not gone back, but the grant is forgotten | Count each lease before its round is sent |
| Snapshot, round 1 for one mirror, grant, revert, round 1 for another | The number has caught up, and looks like a resend | A nonce from the clock in each round |
| Snapshot, move to another parent, round 1, grant, revert | The restored node asks its old parent, which has seen no round | Name the parent in the lessor's row, so that each move is a write |
| Snapshot, round 1, grant, revert, move to another parent | The new parent has seen no round. A parent that restarts is such a one | Report nothing for 5.15 s after a move |

With all four repairs, none of the 211,158 states has a wrong report. So a fix exists, and the first argument was wrong. The model has no clock, so it says nothing about a lease that rests on a reverted one ([K472](bugs/K472-replica-trusts-a-reverted-clock.md)).

## Why it is not in the product

These costs follow from the rules, and were not measured.

- Each move of a lessor in the relay tree makes the confirmations of all keys wait for up to 5.15 s. A rolling restart moves every lessor. A handover between the parents would spare only the moves whose old parent still answers.
- Each renewal waits for a round trip to the parent, and after a move for a commit. A paused parent then stops the renewals of a healthy node, which I11 forbids.
- The writer has no parent, and a relay's parent is in another region. Relays, and nodes with another certificate name than their parent's, report directly, so each of their confirmations would need another round trip.
- A parent of 0.4.0 acknowledges nothing, so its children would have to keep the present rule.

The other safe variant of the model writes each round to the journal, and needs only the first two repairs. That is a write for each lessor and second, which every replica receives.
Rounds for new mirrors alone would be fewer, and were only weighed on paper: each first lease would wait for a commit, and a silent mirror would count for about 7 s instead of 5 s, since the node could have forgotten its renewals.

Every cluster with mirrors would pay these costs. The fault needs a restore without a generation counter that completes within 5 s of the last forgotten grant. So K521 stays open.
