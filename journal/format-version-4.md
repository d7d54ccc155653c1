# Format version 4, and the end of running in versions 1 and 2

## Problem
Nodes ran in three format versions, and changed between them under load. That took 59 version checks in 39 files outside the codecs, and caused 24 bugs.
The last, K334, could not be fixed in the new release alone: an old node's write that crosses the upgrade is indistinguishable from another, valid one.

## Conversion at a full stop
A cluster now runs in version 3 or 4, and `batch.Features` holds the difference. For versions 1 and 2, these options were weighed by argument, and only the last was built.

| Option | Verdict |
|---|---|
| Each node rewrites its own files at its start | The nodes stop at different batches, and the logs' tails may be unsaved. Each would have to derive the same hashes and digest without an election |
| Backup and restore | Loses the cursors' continuity and the replicas' data |
| The first writer raises the version to 4 | A second path to version 4, beside `admin upgrade` and its checks of the roster |
| The first writer raises the version to 3 | Chosen. It is six lines in `sequencer/upgrade.go` |

Recovery and the election need nothing new, because the decoders stay. A node answers only after a barrier, and each barrier follows the conversion.

| Old data | What happens |
|---|---|
| A log's tail, a replica's directory | Read as before. The converting batch follows them |
| Dictionaries of version 1 | Retired by the store, as after any upgrade from that version |
| Permissions files of version 1 | The writer's file seeds the journal, as in a new cluster. The comparison of all nodes' files is gone, so the procedure ends with `admin permissions show` |
| Request IDs | The writer still looks up the unscoped ID, so a retry finds its first attempt |
| TTLs of version 2 | That release kept no clock sample, so nothing has measured the stop, and they are suspended until `admin resume-ttls` |
| The roster | Version 1 has none, and every node registers before it answers. So the placeholder, the announcements and `known-nodes` are gone |

A node with old data first probes the voters, and exits if one runs 0.1.0 or 0.2.0. It has not voted by then, so an operator who began a rolling upgrade by mistake can go back.
A node also exits if a barrier returns while the journal is unconverted, which covers a writer of 0.3.0 in a cluster that never ran `admin upgrade`.

Outside the roster and the permissions, this deleted 511 lines of product code and added 224.

## A hash that is independent of encodings
Deltas will give one batch different bytes on different nodes, so its identity cannot be the hash of its bytes. A mutation already had the hash and the size of its plain value.
The hash of version 4 covers the batch without the stored values and the sizes that depend on them.

| Option | Verdict |
|---|---|
| One hash, and each node decodes each value to compare its hash | A decompression of every value on every node. Not built |
| The new hash in the first field, and a checksum after the header | Earlier releases verify the first field before they read the version. They would take every batch for damage, instead of naming the version |
| The first field stays a checksum of the bytes, and the hash follows the header | Chosen. It costs 16 bytes in each batch |

The checksum covers the hash, so a node verifies only the checksum, at the same cost as before. A node that will encode a batch anew must compare the hash of each value that it rebuilds.
The writer walks each batch once more: in `BenchmarkBuildBatch`, 100 puts of 256 bytes took 24.6, 26.3 and 26.5 µs in version 3, and 37.4, 38.5 and 38.7 µs in version 4, on a busy machine.
That is 0.12 µs for each write. The first draft overlooked that an entry states the size of its mutations, which depends on the encodings too. The hash has their number instead.

## Agents and schemas
Neither needs a new layout. Each will be a table of the cluster state: agents by name, with the directory ID and the prefixes, and schemas by prefix.
Batches, snapshots, the digest and the rows' versions treat all tables alike. A new table needs its number in `clusterstate`, a field of `Features`, because 0.3.0 refuses
an unknown table, and a decision whether a backup holds it: schemas yes, and agents no, like the roster.

## Deleted tests
| Tests | Successor |
|---|---|
| Writes in flight across an upgrade from version 1 or 2: `forward/upgrade_test.go`, `TestRetryThatOmitsKeepLeaseIsNotRefused`, `etcd/late_upgrade_test.go`, `etcd/translate_upgrade_test.go`, `sequencer/upgrade_retry_test.go`, `TestConditionalPutOfFormatVersion1HasAnUpgradedTransaction` | None: no such write exists |
| Features in those versions: `TestLeasesAndIncrementsNeedTheUpgrade`, `TestCheckOmitsTTLsOnlyBeforeTheUpgrade`, `TestFleetRemoveSkipsVotersThatIgnoreItsGuards`, `TestOnlyKeysAreRevokedDuringARollingUpgrade`, `TestSampleOfFormatVersion1DoesNotStopTheClockAfterAnUpgrade` | `TestOldFormatIsRefusedWhileItRunsAndConvertsAfterAFullStop` |
| `TestUpgradeNeedsTheSamePermissionsFileEverywhere`, `TestUpgradeMovesThePermissionsFileIntoTheJournal` | `TestConversionMovesThePermissionsFileIntoTheJournal` |
| `TestRetryAfterTheUpgradeFindsItsFirstAttempt`, `TestOnlyTheUpgradeFromFormatVersion1SetsTheUnretainedExpiry` | `TestRetryAfterTheConversionFindsItsFirstAttempt` |

The fixture `0.3.0.zip` was recorded 227 commits before the release. `0.3.0-cfa861c.zip` is what the release writes, and both stay.
