# K320: during `admin upgrade` from format version 1, the repeat of a saved write is refused

**Found by** the history checker, in `TestFirstReleaseIsRefusedByNameAndUpgradesAfterAFullStop` with `-full`. Conditional puts that were sent through two nodes at once got `request_id_reused` from one of them,
although the other had saved the write or reported its failed condition.

**Cause.** From format version 2 on, a node marks a conditional put to keep the key's TTL. The fingerprint of version 3 covers that mark. A node that had not yet applied the upgrade
forwarded the same write without it.

**Fix.** Such a repeat is `unknown`, with `request_id_expired`. The writer recognizes a repeat that differs only by having the mark, and a node recognizes one that it has sent without the mark.

**Rejected.** Returning the first outcome would also report a put as saved whose ID had been used for a permanent put. Leaving the mark out of the fingerprint would change those that released journals hold.

**Cost.** Such a repeat does not learn its first outcome. A conditional put under the ID of the same permanent put is `unknown` instead of refused. It is still not applied.

**Limit.** The close request that follows any later failure of the writer has no transaction to compare, and still reported `request_id_reused`. K333 removes the cause,
so this fix now matters only if the writer or the forwarder runs an earlier release (K334).

**Tests.** `sequencer.TestRetryIsNotRefusedIfItsFirstAttemptCameThroughANodeOfFormatVersion1` and `forward.TestRetryThatOmitsKeepLeaseIsNotRefused`.
