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

## The format in full

This is the behavior when format version 4 was introduced. The manual has what users rely on.

### Versions

A cluster runs in format version 3 or 4. Versions 1 and 2 are only read: the first writer converts such a journal to version 3.

Format version 2 adds to version 1 the cluster state, each batch's time and uptime, each change's author and lease, the reasons
of refusals, and the results of increments.
The conversion of version 1 writes the optional setting `unretained-request-id-expiry`: the nanoseconds of uptime until which a client may repeat a request ID of that version, as a variable-length integer. Only `restore` reads it.

Format version 3 has the layout of version 2, and adds:

- Request IDs that are hashed with their client's role and name. A saved write's fingerprint is keyed with a secret in the cluster state. A refused write's fingerprint covers no key and no value.
- The setting `downtime`: the milliseconds that the uptime has left out, the epoch that last accounted for them, and whether an outage is
  missing from them, as three variable-length integers. The deadline of a TTL is a value of the uptime plus the downtime.
- The setting `stalled-time`: the nanoseconds of uptime in which no batch could be saved, as a variable-length integer. The deadline of a lease is a value of the uptime minus that.
- Two kinds of row in the table of revocations: a role and name with an issue time, and the reviewer of a restored cluster.
  `internal/model/access/revocation.go` describes their keys. A forwarded request has the issue time of its client's certificate.
- The table of expired members, and the setting `prefix-staleness`. Their rows are the messages `RosterEntry` and `PrefixBounds` in `internal/transport/peerpb/fleet.proto`.
  With TLS, a new roster entry must name its owner.
- In a forwarded transaction, the flag of a push and the key count of a condition. Their entries are ordinary ones.
- History files, and the setting `history-purge-cursor`, a variable-length integer: stores and archives drop the changes through that cursor.

Format version 4 adds a batch hash that is independent of encodings, and the records that this page marks with that version.
[`batch.Features`](../internal/model/batch/features.go) lists what they enable.

A cluster's version is the highest of any of its batches. A new cluster starts at the latest, and an existing one moves with
`admin upgrade`. Snapshots and checkpoints have the cluster's version.

The **cluster state** holds settings, permissions, revocations, leases and the roster. A batch changes it without advancing the cursor,
and the digest covers it. The **uptime** sums the monotonic time for which writers have worked, so it never runs faster than real time.

Format version 4 adds to the cluster state:

| Record | Encoding |
|---|---|
| Row version | The table byte of a change has the flag `0x80` if a version follows as a variable-length integer. The writer assigns the state's highest version plus 1. Rows from format version 3 have version 0. The digest covers versions |
| Version of an absent row | That of its table's latest removal, which a snapshot stores as a leading removal |
| Tables `Grants` and `GrantTemplates` | One row for each holder, as `internal/model/access/row.go` describes. The row `summary` of the permissions has their digest and size |
| Table `Audit` | One row for each entry, as `internal/model/audit` describes |
| Table `PrefixLocks` | The key and the value are the start and the end of a locked range. A write that a lock refuses has `OutcomePrefixLocked` |
| Table `Lessors` | A `RosterEntry` for each process that may have granted a lease to a mirror. The key is its member ID in hexadecimal, `/` and a counter. A backup leaves it out |
| Table `Schemas` | The key is a prefix. The value holds the ranges that an increment may reach and the JSON Schema, as `internal/model/schema` describes. The entry of a refused write has `OutcomeSchemaViolated` and the index of the operation, or `OutcomeSchemaChanged` and no request ID |
| Table `Agents` | An `AgentEntry` for each agent. The key is the role and name in its certificate, its own name, and its directory ID in hexadecimal, with a zero byte between them. A backup has it |
| Setting `refusal-secret` | The hash, generation and start cursor of the secret that keys the fingerprints of refused writes. The secret itself is the file `refusal-secret` in each voter's data directory. It is not rotated when a voter is removed |

### Batches

A batch is encoded by the writer. In transit it may have deltas in place of values, but no log or store holds that form. Its header holds a checksum, the hash of the
batch, the hash of the previous batch, the cluster ID, the epoch, the index, the cursor and the state digest. The layout is
drawn in [`internal/model/batch/batch.go`](../internal/model/batch/batch.go), and that of its entries in [`entry.go`](../internal/model/batch/entry.go).
A compressed value is a zero byte, then an LZ4 block. In format version 1 that byte may
be the number of a dictionary in an earlier entry. From format version 4 on it may be `0xfe`, for a patched value, whose layout is in [`patch.go`](../internal/model/compression/patch.go).

The checksum is the XXH3-128 of all the batch's other bytes, and every node verifies it. Up to format version 3 it is also the batch's hash.
In version 4 the hash is a second XXH3-128, which covers each value by the hash and size of its plain form. So the hash chain and the digest do not depend on how values are encoded.

A membership record is the JSON of [`batch.Membership`](../internal/model/batch/membership.go). Format version 4 adds `change_count`, `removed_names`,
and each slot's `transition` during a change of the voters.

### History files

The subdirectory `history` holds a voter's archive, in files with the trailer of the store's files. Each has every change in one span of cursors, and spans may overlap.
A file is named `AFTER-LAST-HASH.history`, by its span and the XXH3-64 of its footer. Those of format version 3 are named `NNNNNNNNNN.history`, and keep that name.
The footer of `start.marker` is the cursor at which the retention starts.

| Part | Content |
|---|---|
| Values | As stored in the batches, but never patched, in the order of their changes. From format version 4 on, an edit is a delta if its base is earlier in the file, in chains of up to 16. [`deltas.go`](../internal/store/archive/deltas.go) has the layout |
| Index | Blocks of about 16 KiB with one entry for each change, sorted by key and cursor. [`entry.go`](../internal/store/archive/entry.go) has the layout. An entry with a cursor before the span is a copy of a replaced record |
| Block list | For each block: the key and cursor of its first entry, its offset, its size and its XXH3-64 |
| Footer | The cluster ID; as variable-length integers, the span, the first and last uptime, and the lowest and highest time; the offset, size and XXH3-64 of the block list; then, unless an earlier release wrote the file, the highest change time before the span, or 0, and the number of replaced values that the store lacked |

A query verifies each block and value that it reads, and after a mismatch the node asks another voter. At a start, a voter removes
a file whose footer is corrupt, or which is of another cluster, purged or ahead of its store.

From format version 4 on, each node derives the **highest change time** from the batches' headers. It is 2^63 - 1 if there are changes from an earlier version. A backup has it in its last message. The header of a snapshot or checkpoint has it after the cluster state, as a variable-length integer.

### Backups

A backup is the line `tidemark backup 4`, then frames whose checksums form a chain. [`internal/cli/backup/format.go`](../internal/cli/backup/format.go) draws a frame.
Its messages are those of the methods `Backup` and `ExportRequestIDs` in [`api/tidemark.proto`](../api/tidemark.proto):

| Part | Content |
|---|---|
| Snapshot | Every record in key order, with its value as the node stores it. Each page is read at the node's cursor of its moment |
| Tail | One frame for each key that changed since the start. A key's last one overrides the snapshot. They can lie between the snapshot's pages |
| End | The backup's cursor, the count and digest of the records at that cursor, and the cluster state without the roster |
| Request IDs | Those that a voter retains, up to the cursor |

`restore` also reads versions 1 to 3, which [`read_sections.go`](../internal/cli/backup/read_sections.go) describes. It writes two settings, each a cluster ID in hexadecimal.
`restored-from` is the backup's cluster. `lineage` is the first cluster in the chain of restores. A drill, like a cluster that was never restored, has no `lineage`, and its own ID stands for it.

### WAL files

| File | Content |
|---|---|
| `identity` | Format version, cluster name, voter name and a random salt, as JSON followed by its XXH3-64. First written after the first frame. The version is 1, except while the log has a batch of a later format version than the store's files: it is then that batch's, so an earlier release refuses the log |
| `NNNNNNNN.wal` | A segment: frames, each aligned to 4 KiB. Read and written with `O_DIRECT` |

A segment is extended ahead of its frames, as a sparse file, until it reaches 32 MiB. Once the store holds all its batches durably, it is overwritten in place, so in a
steady state no append changes file system metadata. At most 16 such spare segments are kept. File names say nothing about
order; frames carry sequence numbers.

A payload that is still there three trims after it was written is overwritten with zeroes, 1 MiB before each frame.
That removes deleted values and refused writes from the log, in about two minutes on an idle cluster.

### Frames

Every change to the log is one frame: one write and one `fdatasync`.

| Offset | Size | Field |
|---|---|---|
| 0 | 512 | Header |
| 512 | 512 | The same header, in another sector |
| 1024 | any | Payload: zero or more batches, then zeroes up to a multiple of 4 KiB |

| Header field | Meaning |
|---|---|
| Magic, checksum | XXH3-64 seeded with the salt, so that neither a client's value nor a frame of an earlier log passes for a header |
| Sequence number | Increases with every frame, across segments and restarts |
| Base | The position before the log's first batch |
| Confirmed | The last batch that was synced **before this frame was written** |
| Last index, last cursor, payload size | The extent of the payload |
| Shipped hash | The hash of the payload's last batch if another voter wrote and shipped the payload; otherwise zero |
| Data loss mark | Blank or damaged; cleared when the voter has recorded that in its state |
| State | The voter's epoch and vote, its lost-data and retired flags, and the last incarnation that used the log. After the voter's admission to an excluded slot, the position of a saved batch follows, which a reader may ignore |
| Next segment | The number and the durable size of the segment that takes the next frame. A full segment ends with an empty frame that names its successor |

A frame is written only after the previous one's sync has succeeded, and the first error ends all writes. A header is
therefore the confirm record of the frames before it, and never of its own payload. Truncation, trimming and a new vote are just a header with other values.

A voter acknowledges only confirmed batches. Recovery also keeps a whole shipped payload without a confirm record, because its writes were not refused.

### Recovery

Recovery takes the header with the highest sequence number, and checks the hash chain from its base to its confirmed position.
Where several frames hold an index, the newest counts. It then syncs a new frame, because the one just read may not be durable.

| Finding | Result |
|---|---|
| The newest frame's payload is the voter's own, whether whole, torn or absent | Dropped. The voter did not acknowledge it, and if its sync failed its writes were refused |
| The newest frame's payload was shipped, and is bad | Dropped as torn. The voter did not acknowledge it |
| One copy of a header is bad | No loss |
| Bad bytes in trimmed or truncated frames | No loss |
| A confirmed batch is bad or missing | **Damaged**: the voter keeps its epoch and vote, counts as having lost data, and copies from its peers |
| A block is unreadable (`EIO`, `ENODATA`, `EILSEQ`, `EREMOTEIO`, `EBADMSG` or `EUCLEAN`) | The voter changes nothing, reports `storage failed`, and tries again every second. After 8 s, and only while the others save batches without it, the log is **damaged** and the block is overwritten. The same holds for `identity` |
| The segment that the newest header names is missing or shorter | **Damaged**. Readable batches are kept |
| `identity` is corrupt, or no header is valid | **Damaged**, without epoch and vote |
| No `identity` | **Blank**: as damaged. Only `tidemark init` creates a log that may found a cluster |
| `identity` names another cluster or voter | The voter refuses to start |

After a reboot, no local check can detect a disk that was restored from a backup, or one that lost both headers of its newest frames. The
protocol covers these by admitting a rebooted voter anew.
