# Backup and restore

## Problem
A backup must show one cursor, but a node keeps about a million changes of history, which is 50 s at peak. Copying 30 GB
at 100 MB/s takes five minutes, so a paged list at a fixed cursor fails exactly when the cluster is large and busy.

## Options
| Option | Why not |
|---|---|
| List at one cursor | The first plan. It is trimmed after 50 s at peak |
| Pin the history for the length of the backup | Five minutes at peak pins 6M changes and 6 GB, for a client that may stall. Every pin must be bounded (I10) |
| Run a replica into a directory, then stop it | Reuses the bootstrap, but needs a node certificate, and ties backups to the store's disk format |
| List at the head, plus a watch from the first cursor | Correct, but the file grows with the write rate, the restore must merge unordered changes by key, and events lack etcd's `create_revision` |
| List at the head, then list keys at one cursor and fetch only the newer values | The first three releases. The second pass could be trimmed too, which added a copy with a watch, and a third algorithm with an encrypted spool for pipes. Separate calls could reach different nodes, and see different TTL clocks. It had 17 bugs, and no digest |
| A node streams the index at one cut, the values, and the saved batches | The first plan for the replacement. The cut needs a pin, the batches grow with the write rate even on one hot key, and they hold roster rows and refusals |
| **A node streams a snapshot at its moving head, and a tail with the keys that changed** | Chosen |

The node follows its own journal, and keeps only the set of changed keys, so a slow receiver needs no retained history. At the end it chooses a cursor and sends those keys at it.
If that cursor is trimmed, the keys that were sent stay sent, and the next attempt is shorter. A set of 64 MiB is sent between two pages, and one of 256 MiB fails the backup (I10).
A restore merges in key order, and holds the tail's keys in memory. The records must add up to the writer's digest.

Expired keys that the writer has not deleted are in the digest, so they are in the backup, and the restored cluster hides and deletes them.
The file holds values as the node stores them. A restore must decode each one for its hash, and compresses it again, which also serves backups of versions 1 to 3.
Each frame is tagged as snapshot or tail, so a later tail can extend a backup.

The three algorithms and their spools had 704 lines. The new writer has 125, the node's side about 370, and the new reader 126, beside the old reader, which stays. So the estimate of 500 fewer lines was wrong.

| Deleted test | Successor |
|---|---|
| `TestBackupUnderWrites`, and the four tests of `watched_copy_test.go` | `TestBackupUnderWritesOutlastsTheRetainedHistory` |
| `TestBackupThatMovesToALaggingNodeCanBeRestored`, `TestKeysThatExpireDuringABackupAreLeftOutWhole`, the test of the encrypted spool | None: one stream has one node, reads no TTL clock for its records, and needs no spool |
| `TestBackupTakesNoClusterStateFromAPartitionedNode` | `TestBackupOutlastsTheQuorumOnlyIfItAcceptsALostProof` |
| `TestTimeoutAppliesToEachResponseWithChangedValues` | `cli.TestBackupTriesTheNextEndpointIfRequestIDsTimeOut`, on the one remaining timeout |
| `cli.TestBackupToAFileIsRepeatedAfterItsCursorIsTrimmed`, `TestBackupToStandardOutputContinuesAfterItsCursorIsTrimmed` | `TestBackupUnderWritesOutlastsTheRetainedHistory` |

## Backups during an upgrade
cfa861c's command takes `Unimplemented` from `GetClusterState` for a cluster without grants, so that method could not simply go. It answers in format 3, where an operator
may need a file that the previous release restores, and fails in format 4, where that command would put the old layout under the new version number.

## Cursors after a restore
The first plan was to start the new cluster at the backup's cursor N, and rely on the new cluster ID. But the etcd API
and `watch --from-cursor` carry no cluster ID, and the old cluster may have gone on to N+500. A watcher at N+500 would
wait, then silently continue in a different history, and a conditional write could match an unrelated version N+300.
The first release therefore started at N + 10^12 with no history, so that each old cursor read as trimmed. We noted that two
restores of one backup would share a range, and wrongly left it: both gave version 1000000000003 to different values.

| Start of a restored cluster | Result |
|---|---|
| Random | Unique, but a lost cursor can lie in the future, where a watch waits for it and skips everything before |
| N plus the time | A backup of a restored cluster doubles it, and the fifth generation passes 2^53 |
| The greater of N + 10^12 and the time | Constant again for 11 days after each restore |
| **The time in microseconds** | Chosen. No history assigns a million cursors a second, so it is ahead of all of them |

Each voter restores by itself, so their cursors differ. That needed no new protocol: the election prefers the greatest
cursor, and the others catch up by copying the index, keeping their values. With 500,000 keys in six regions the
cluster served after 8 and 9 s. The greatest of five clocks also hides a slow one. It follows a fast one, though, so
[the median now wins](bugs/K020-second-restore-lowers-versions.md).

## Access after a restore
A backup lacks every later revocation, and the reason for a restore may be exactly such a leaked key. Release 0.2.0 left this to a
step in the runbook, and was open to that key until then.

| Until the review, admit | Result |
|---|---|
| All administrators and replicas, but no clients | The first plan. A leaked replica key reads everything, and a leaked administrator key approves itself |
| Certificates issued after the restore | Needs the CA during an outage, and depends on clocks and on how far the CA backdates |
| **One administrator's key, named at `restore`** | Chosen |

Denying replicas entirely would hide the restore from the old ones, which then keep serving, so they may still probe. Voters are exempt,
because each one knows only its own key when it is restored. The old roster is not restored either: it lacks the replicas that joined after the backup, so one
placeholder entry stands for all of them. Its removal is separate from the approval, since a region may stay unreachable for longer than clients can wait.

## Backups by release 0.1.0
That CLI reads only the records, sends no version, and uses the public `List` call. Requiring a new field would break every program that
lists keys. The node therefore recognizes the first request of its final section, which no later CLI sends to a cluster with grants in its journal.
