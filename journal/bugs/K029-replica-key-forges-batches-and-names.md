# K29: a replica's key can forge batches and claim any client's name

## Found by
It is a documented limit of release 0.2.0.

## Symptom
The holder of a replica key can feed its children batches that no writer has made, until their next check against a voter. It can also
forward a write in the name of any client, within the replica's own grants.

## Cause
Batches carry a hash but no signature, and the writer takes a client's name from the node that forwards the write.

## Fix
None; the bug is open. Nodes that lie are outside the fault model. Each of these designs was worked through against the code, to find a part that needs no new format. None was built.

| Design | Why it fails |
|---|---|
| The writer takes a client's name only with proof | TLS ends at the replica, and its handshake proves nothing to a third party. The client would have to sign each write, which stock etcd and HTTP clients cannot do |
| The writer refuses all writes through replicas | That is the default already: a replica forwards nothing without a grant. Removing the grants would break the programs that use them |
| The author records the replica too | The write is still applied, and the authors in every history would change |
| A replica applies a batch only after a voter has confirmed its hash | Every replica would ask a voter for each batch, which the relay tree exists to avoid. A voter cannot confirm a snapshot's values that way |
| Voters sign the hash of the head, and parents pass the signature on | The chain uses XXH3-128, which is not a cryptographic hash, so a signature of it does not bind the batch. The chain is part of formats 1 to 3 |
| Voters sign a second, cryptographic hash beside the journal | Earlier parents pass none on, and a forger can pose as one. Requiring it needs a new format version, as do signed snapshots and the history of voters' certificates through renewals and restores |

The non-cryptographic hash also limits the check against a voter: it detects a fault or a plain forgery, but is not built to resist a forger who constructs a collision. No collision was tried.

## Test
`TestReplicaKeyCannotNameAnotherClient` in `internal/node` and `TestBatchThatOnlyAParentHasMadeIsRefused` in
`internal/replica/subscription`. Both are expected to fail.

## Real processes
Not run.
