# K29: a replica's key can forge batches and claim any client's name

## Found by
It is a documented limit of release 0.2.0.

## Symptom
The holder of a replica key can feed its children batches, snapshots and values that no writer has made. With a collision of XXH3, their checks against a voter never notice.
It can also forward a write in the name of any client, within the replica's own grants.

## Cause
Nothing that a replica sent was signed, and every hash was XXH3. The writer takes a client's name from the node that forwards the write.

## Fix
Voters [sign batches and confirm snapshots](../batch-signatures.md), and the index holds a SHA-256 hash of each value. That entry has the costs, and what a replica's key can still do.

A parent could also stop its children, by sending a saved batch at another index: the store rejected it, and the audit took that for a divergence. The feed now checks the index first.

**The client's name stays open.** These designs were worked through against the code, and none was built:

| Design | Why it fails |
|---|---|
| The writer takes a client's name only with proof | TLS ends at the replica, and its handshake proves nothing to a third party. The client would have to sign each write, which stock etcd and HTTP clients cannot do |
| The writer refuses all writes through replicas | That is the default already: a replica forwards nothing without a grant. Removing the grants would break the programs that use them |
| The author records the replica too | The write is still applied, and the authors in every history would change |

## Test
In `internal/replica/subscription`: `TestBatchThatOnlyAParentHasMadeIsRefused`, `TestBatchOrDeltaWithACollidingValueIsRefused` and `TestRevokedOrExpiredCertificateSignsNothing`.
In `internal/replica`: `TestSnapshotThatOnlyAParentHasMadeIsRefused` and `TestFetchedValueThatOnlyAParentHasMadeIsRefused`. The mutations are named `signatures:`. A tester [tried it on real processes](K1220-K1223-gaps-in-the-signatures.md).

`TestReplicaKeyCannotNameAnotherClient` in `internal/node` is expected to fail.
