# K817: replacing the voters' disks in turn loses the history

**Found by** two testers, who followed the runbook "Failed disk" on each voter, with no fault.

**How it showed.** `/readyz?strict` and `verify` succeeded seconds after each start, and `status` had no warning. Afterwards a key had 0 of its 200 versions.

**Cause.** Only the joint stage looked at a pending copy.

**Fix.** While a [copy is pending](K816-set-voters-retires-the-history.md), `/readyz?strict` fails, `verify` reports that the voter lags, `status` warns, `admin voters` says `copying history`, and `tidemark_archive_pending_cursors` counts what remains.
`all-voters` fails on every voter meanwhile. It also ignored a voter that ran but was not admitted, so a disruption budget allowed a second eviction; it now requires admission.

A review then lost 19 of 20 changes with new disks that were too small. A voter that starts on an empty disk now stays pending while its disk is too small; see [K1003](K1003-smaller-disks-lose-history.md).
Only a new disk does, because failing the probe on every disk-limited voter would block upgrades.

**Cost.** A voter with a new disk is strictly ready only after the copy, which takes up to an hour for 30 GiB. On Kubernetes, no voter can be evicted during that time. It counts toward the quorum as early as before.

**Test.** `test.TestVoterIsNotReadyAndNoDiskIsRetiredUntilTheHistoryIsCopied` and `consensus.TestRunningVoterThatIsNotAdmittedIsUnready`.
