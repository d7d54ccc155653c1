# K1049: with `max-staleness`, `admin upgrade` succeeds beside a silent node of an earlier release

**Open.**

**Found by** a tester of the fix of [K1009](K1009-upgrade-ignores-expired-nodes.md).

**How it shows.** 25 s after a replica of format version 3 was paused, the upgrade succeeded. That replica can never follow again on its release. It refuses reads, so no answer is wrong.

**Cause.** The eviction of a member with a staleness bound leaves no row, so the command cannot know of it. Only the attestation covers it, which is asked for only on a terminal.

**Why it is open.** A row of the existing kind would fail every confirmation, which the bound is meant to prevent. It needs a row that only the upgrade reads, which was not built.

**Test.** `roster.TestSilentMemberWithABoundStaysKnownBeforeAnUpgrade` is expected to fail.
