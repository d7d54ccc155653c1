# K211: a revoked and replaced voter serves stale reads after a restart

## Found by
An independent model tester of the fixes to revocation.

## Symptom
The voter, with `serve_stale`, exited with status 7. Restarted in a partition, it kept running, passed `/readyz`, and answered with an old value, marked stale.

## Cause
K185's fix halted the process directly, and so skipped the durable `State.Retired` mark.

## Fix
The notice now goes to the state machine, like the one in a report. It names the disk, and the voter halts once the mark is durable.

## Cost
One sync before the exit.

## Test
`TestReplacedVoterWithARevokedCertificateStops` in `internal/node` now also restarts the voter without peers. It fails under its mutation.

## Real processes
The tester's case failed before the fix. It and its control pass after it, in one run each.

## On a failed disk
A voter whose disk has failed halts without the mark. With real processes, a retired disk that was full exited with status 7. Restarted with free space in a partition, it answered with an old value, marked stale.

A retired voter now also removes `confirmed-index`, without which it answers nothing before it has reached the cluster. That removal first replaced the file with an empty one,
which a full disk refuses, so it now falls back to the unlink alone. This also covers a node whose cluster was replaced. The same read is now refused.
`node.TestVoterRetiredOnAFullDiskServesNoStaleReadAfterARestart` shows it, with a mutation.

## On a read-only disk
A disk that refuses the unlink too records nothing. Its next start was that of a voter that never got the notice: with `serve_stale` and no contact with the cluster, it answered reads, marked stale.
The same held for a revoked replica.

Such a node now leaves an empty file in `/dev/shm`, named after its location in the roster. A start that finds this mark ignores `confirmed-index` and tries again to remove it, which makes the refusal durable once the disk is repaired.
A new registration removes the mark. This covers a supervisor's restart, where `/dev/shm` outlives the process. An embedded replica leaves no mark.

`roster.TestReadOnlyDiskServesNoStaleStartBeforeAReboot` shows it, with a mutation. With real processes, a replica without write permission for its data directory was revoked, killed and started in a partition.
It answered before the fix, and now refuses, also after the permission is restored. Without the revocation it still answers. One run each.

An independent model tester of that fix unmounted the volume above the data directory instead. The missing directory read as a file that was already removed, so the node left no mark.
The removal now also requires the directory to exist. `roster.TestMemberRetiredOnAnUnmountedVolumeServesNoStaleStart` shows it, with a mutation.

## Remainder: a read-only disk and a reboot
No fix is possible if the machine reboots, or loses `/dev/shm`, before a start on the repaired disk. The machine's state is then identical to that of a node that was cut off before the notice, which `serve_stale` must let start.
Refusing a stale start on a disk that is still read-only would miss a disk that was repaired, and stop healthy members.
This breaks the promise of release 0.2.0 that a retired voter exits "at every later start", so it counts as a bug, although each answer is a saved state with its cursor.

`roster.TestMemberRetiredOnAReadOnlyDiskServesNoStaleStart` is expected to fail.

## Closed by removal

A restored disk is bit for bit that of a node which lost power, so no check closes the remainder. `--serve-stale` is [removed](../serving-state.md), with the tests above.
Their successors are `config.TestServeStaleIsRefusedWithTheUpgradeStep`, `test.TestReplicaThatStartsCutOffAnswersNoRead` and `test.TestUpgradeWaitsForANodeThatHadServeStale`.
