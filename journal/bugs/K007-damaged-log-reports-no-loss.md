# K7: a log that has lost acknowledged batches reports no loss

**Found by** a review of [follower syncs](../follower-syncs.md), and shown by an independent model tester of the write path. After a flipped bit in the newest frame, a truncated segment or a missing one,
`force-quorum` lost 1, 50 and 50 of 50 saved writes.

**Cause.** Each looked like the end of the log. The resume record proved the loss, but only ended the incarnation.

**Fix.** There are three parts, because the resume record does not outlive the power loss that usually precedes `force-quorum`.

- A disk that ends before the batch in its resume record has lost data. The record now names its disk, or a new cluster at the same paths would have lost data on every voter. It is kept until the mark is durable.
- A follower acknowledges only after a confirm record, as the writer does. Damage to an acknowledged batch is then never a torn write.
- Each header names the segment of the next frame, and its durable size. Segments are extended ahead of their frames, and end with a frame that names their successor.

A related lead was true: a voter whose log had been deleted kept acknowledging into the unlinked file. A sync of such a file now fails.

**Rejected.** Treating a bad last frame as damage would refuse a cold start after most power losses under load. Writing each payload twice doubles the followers' bytes.
A separate list of segments is one more file that can be damaged.

**Cost.** One more sync for each write; an earlier experiment measured 1.5 to 1.9 ms at the median. Each new segment costs up to five more syncs, and each reused one costs one.
In the simulator an import on a long path then reached 94.9% of the link in its third second, against a limit of 95%, so the bulk window now starts at 4.5 MiB instead of 4.
The new fields use bytes that were zero, so older logs open unchanged.

Slow disks on all voters now make them stale sooner. We delayed every write and every sync, with round trips of 80 ms, and sampled one follower 40 times. A put was saved at every delay.

| Delay in ms | 100 | 125 | 150 | 175 | 200 |
|---|---:|---:|---:|---:|---:|
| Live samples, release 0.2.0 | 40 | 40 | 28 | 16 | 2 |
| Live samples, now | 40 | 34 | 15 | 0 | 0 |

A longer freshness limit would hide that, but would use up the margin of the 2 s promise.

**Still undetectable** after a reboot: a device that loses both header copies of the newest frames and keeps the file's size. That is an older copy of the disk.

**Tests.** `consensus.TestResumeRecordProvesThatAcknowledgedBatchesAreLost`, `consensus.TestFollowerAcknowledgesNoBatchOfItsLastFrame` and
`wal.TestTruncatedOrMissingSegmentIsNeverTakenForTheEndOfTheLog`, each with a mutation, and `wal.TestAppendToARemovedLogFails`.
`sim.TestForcedQuorumTrustsNoDamagedDisk` failed in 8 of 100 seeds before, and in none of 1,000 now.

**Real processes.** `force-quorum` is refused for all three kinds of damage, with and without a reboot, and no write is missing. The script for the flipped bit had to be adapted:
it waited for an acknowledged write in the newest frame, which no longer occurs. It now damages the last frame that has a write.

**Ruled out, by reading the code: `ResumeRecord.Disk` is outside the record's checksum.** It follows the checksum so that release 0.2.0 can read the record. The whole record is one write within one page
of a tmpfs, before any output that depends on it, and a reboot voids it. So the field can be outdated only if release 0.2.0 wrote the rest, on another disk. Only `provesLoss` reads it.
A wrong value either gives no proof, like every record of release 0.2.0, or marks as lost a disk that ends before what its successor acknowledged. It never lets an incarnation resume.
