# K1049: with `max-staleness`, `admin upgrade` succeeds beside a silent node of an earlier release

**Found by** a tester of the fix of [K1009](K1009-upgrade-ignores-expired-nodes.md).

**How it shows.** 25 s after a replica of format version 3 was paused, the upgrade succeeded. That replica can never follow again on its release. It refuses reads, so no answer is wrong.

**Cause.** The eviction of a member with a staleness bound leaves no row, so the command cannot know of it. Only the attestation covers it, which is asked for only on a terminal.

**Fix.** If the evicted member cannot read the latest format version, the writer leaves a row in the table of settings, which no confirmation reads and earlier releases ignore. `admin upgrade` is refused while one exists, unless it gets `--accept-expired`.
The writer removes the row when a member with that name and address returns, and all rows after the upgrade.

**Cost.** There are about 256 rows at most, and each change of them has an audit entry. `fleet remove` does not remove them, because the role `remover` may not change settings.
A writer of 0.4.0 leaves no row, so a node that was fenced before the voters' upgrade is covered only by the attestation.
No fix exists for that case: the state equals that of a cluster which never had the node, so only a command that always refuses would cover it.

**Test.** `roster.TestSilentMemberWithABoundStaysKnownBeforeAnUpgrade` and `cli.TestFencedNodeOfAnEarlierReleaseRefusesTheUpgrade`. On real processes, a paused replica of 0.4.0 refused the upgrade until it returned on the new release.
`roster.TestMemberThatAnEarlierWriterHasFencedStaysKnown` is expected to fail. It imitates the eviction by 0.4.0, after which the state has no trace of the member.
