# Signatures on batches

## Problem
Hundreds of autoscaled hosts share a replica's key. Its holder could feed other replicas batches, snapshots and values that no voter had saved ([K29](bugs/K029-replica-key-forges-batches-and-names.md)).
The [audit](unsaved-batches.md) found a plain forgery within 2 s. It never found one with the same XXH3 hashes, and those are easy to make: `batchtest.NewCollidingValues` swaps two words.

Signatures were first rejected for their cost. `go test ./experiments/signatures -bench .` gave 26 to 30 µs to sign and 62 to 86 µs to verify, so 0.05 cores on each replica at 20 MB/s, and 0.13 to 0.16 at 110 MB/s.

## Design
Each kind of data has its own proof. They apply with TLS, from [format version 5](format-version-5.md) on.

| Data | Proof |
|---|---|
| A batch, with deltas or not | A voter's Ed25519 signature of its SHA-256 hash, which covers the hash of each plain value |
| A snapshot | The joiner asks a voter, over TLS, for the SHA-256 hash of its state at the cut |
| A copied or fetched value | Its SHA-256 hash is in the index, which one of the two above has covered |

**Signatures travel beside the batches, and are never stored.** Each voter signs a saved batch when it first sends it, so consensus, the log and the layout of a batch are unchanged.
A replica verifies the signature before it applies the batch, keeps it in memory while it can send that batch, and passes it on.

**The signing key lives in the voter's memory,** and the key of its TLS certificate endorses it. A stream carries that endorsement and the certificate once.
A replica applies the rules of a connection to the certificate at each batch: its CA, role, expiry and revocation. So a renewal, a new voter and a restore need no history of keys.

**One fallback covers every honest failure.** A parent has no signatures for the batches from before its restart, and a certificate can expire or be revoked while a child is behind.
The child then asks a voter to sign the next 2,048 batches. If the voter no longer has them, the child takes a snapshot.

**Only a live voter can waive the proofs,** by reporting a format version below 5. The replica's own format version would not do, since a forger chooses what an empty replica installs.

A voter catches up only over connections to voters, and verifies no signature.

## Rejected

| Design | Why |
|---|---|
| The writer signs in the batch | Consensus builds control batches too, and a stored signature needs the history of keys through renewals, cold starts and restores |
| The TLS key signs each batch | An RSA key needs 1 to 6 ms for each |
| One key for all voters | A replaced voter's disk would keep it valid |
| One signature for several batches | Each batch would wait for it. The hash of large values costs more than the signature anyway |
| A homomorphic hash of the state in each batch, such as LtHash | It needs no voter for a join, but costs 2 KiB of hashing for each old and new record, on the writer and on each joiner. It was not timed |
| A joiner asks a voter for the hashes of the values | That is 32 MB between regions for each join, and a round trip for each urgent read |

## What remains
- A replica's key still reads all data, withholds or delays it, and can answer the clients and mirrors that connect to its holder with anything. A backup or an agent that reads from it is such a client.
- It can name any client within its own grants, and confirm for replicas of its name.
- Data that a replica had before `admin upgrade` is not checked afterwards.
- A joiner needs a voter that still has the cut. So it cannot copy from a source that is further behind than the voters' retention, nor while it reaches no voter. In the second case it could not serve anyway (I17).
- Any valid certificate of a voter signs, also that of a removed one until it is revoked. A replica that is behind does not know the new voters, so it cannot check the membership.

## Cost
`tidemark-bench` ran 7a364663 and 07cb6504 alternately on an idle machine with 32 cores, with TLS. The second build has both the hashes and the signatures, and still hashed on the writer's apply path.

| | Before | After |
|---|---|---|
| `--loss=0.1 main --duration=36s`: p50 over the floor, ms | 8.6, 7.4, 7.4 | 8.6, 8.0, 8.3 |
| Cores of a follower | 1.15, 1.01, 1.02 | 1.17, 1.09, 1.11 |
| Cores of a replica that takes writes | 1.31, 1.20, 1.21 | 1.33, 1.30, 1.35 |
| `main-edits --records=100000 --rate=10000 --duration=15s`: p50 over the floor, ms | 13.1, 12.4, 11.8 | 17.9, 25.4, 18.3 |
| Cores of a replica that takes writes | 1.54, 1.59, 1.53 | 1.69, 1.56, 1.70 |

The host withheld 0.2 cores from the first old run of `main`, and 0.1 from the first new one.

65853848 hashes beside the writer's log. It alternated with the previous release, bde1430, so these figures include every other fix since then.

| | bde1430 | 65853848 |
|---|---|---|
| Cores that the host withheld, in `main`; in `main-edits` | 1.0, 0.1, 0.0; 4.1, 0.0, 0.0 | 1.5, 0.0, 0.0; 0.5, 0.0, 0.0 |
| `main`, 36 s: the worst replica's p50 over the floor, ms | 11.2, 8.1, 7.8 | 11.8, 9.1, 9.2 |
| Its p99 | 33.9, 16.1, 14.1 | 33.5, 17.8, 17.0 |
| The slowest join serves, s | 1.16, 0.73, 0.73 | 1.75, 1.72, 1.69 |
| It is complete, s | 4.7, 3.2, 3.1 | 4.8, 4.4, 4.4 |
| Cores of the writer | 2.02, 1.90, 1.92 | 2.06, 2.02, 2.06 |
| `main-edits` at 8,000/s: p50, ms | 15.2, 9.4, 26.4 | 14.8, 11.4, 12.2 |
| p99 | 573, 19.3, 3,260 | 36.9, 27.9, 27.8 |
| Refused writes | 0, 0, 17,405 | 0, 0, 0 |

So the main job pays about 1 ms at the median, 2 to 3 ms at p99, and 0.1 cores on each node. A join serves 0.4 to 1 s later, most in a region without voters:
it needs four round trips to a voter, which start only with the first chunk, and then that voter's scan. [The full size](time-at-full-size.md#faults-with-signatures) has run once.
