# K1220 to K1223: gaps in the signatures

**Found by** a tester who read [the fix of K29](../batch-signatures.md), and put [a faulty proxy](../../experiments/forgery/proxy/main.go) in front of real replicas.
It showed seven forgeries of batches, deltas, values and snapshots on 0.4.0. This release refused all of them: in a new cluster, after an upgrade with renewals and revocations, and after a restore.

| Bug | Symptom and cause | Fix | Test |
|---|---|---|---|
| K1220 | A replica whose parents withheld the upgrade's batch still accepted unsigned batches after `admin upgrade` had succeeded, until a live voter answered it | The command asks each node for its format version, and exits with status 6 until all have the new one. A snapshot needs a new answer of a voter | `cli.TestUpgradeIsUnconfirmedUntilEveryNodeReportsIt`, `replica.TestEarlierAnswerOfAVoterWaivesNoSnapshotHash` |
| K1221 | A replica that was copying values during the upgrade had no SHA-256 hash for the rest, and accepted a collision of XXH3 | It takes such values only from voters. The rest of that copy may cross regions | `replica.TestValueWithoutASecureHashComesFromAVoter` |
| K1222 | A joiner refused 95 snapshots of its region's only relay, and never asked a voter | It logs the forger, and treats it as unreachable for a minute. The joiner was then ready after 1.5 s | `replica.TestSourceOfAForgedSnapshotIsNotOfferedAgain` |
| K1223 | For each joiner, a voter applied all retained changes of the cluster state. Under many leases, 30 joiners took 16 to 40 s instead of 10 | The store keeps the state of each of the last 8 s. An older cut still starts at the trim point | `store.TestSnapshotHashOfARecentBatchAppliesFewChanges` |

The tester's scripts for K1221 and K1222 pass. That of K1220 now ends at `admin upgrade`, which exits with status 6 and names the replica.

A second tester found what these fixes had left:

| Bug | Symptom and cause | Result |
|---|---|---|
| K1330 | A read at an earlier cursor fetched an overwritten value without a hash from a replica, since only current values were counted | Fixed: each fetch checks its own values. The test of K1221 has that case |
| K1332 | `admin upgrade` succeeded when the replica that lacked the upgrade expired during its wait | Fixed: it waits for every node that it has seen. A node that stops at that moment causes status 6, and a repeat succeeds |
| K1331 | A joiner stays incomplete behind a region's only relay that forges values | [Fixed](K1331-joiner-keeps-a-source-of-forged-values.md): it leaves that source, and copies from voters |

It also read that a source could delay a snapshot, whose hash a voter had waived, until after the upgrade. The joiner now asks again after the last chunk (`replica.TestSnapshotThatOutlastsTheUpgradeNeedsAHash`).
Before the upgrade and without a live voter, a joiner installs no snapshot, which 0.4.0 did. Neither serves reads then.

**Leads that were read, but neither run nor changed.**

- One voter that has trimmed a batch forces a snapshot, although another may have it. That costs an index from the region. Asking each of six voters in turn would delay the usual case, in which all have trimmed it, by seconds.
- A replica's key can keep the voters' two permits for hashes busy, and so block joins until it is revoked. Honest joiners share that key, so a quota for each name would not help.

An upgraded replica that restarts while voters of 0.4.0 have no quorum applies no batch until they have one.
