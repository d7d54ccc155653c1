# K345: the delayed first attempt of `purge-history` or `resume-ttls` acts on a later state

**Found by** a developer, from an independent model tester's lead. A proxy held the CLI's request, and the CLI succeeded on another voter.
The delayed `purge-history` then erased the history of two later puts. The delayed `resume-ttls --outage 5s` ended the suspension after a second, longer outage, and so extended a TTL.
Each case failed 2 of 2, and passed if the request arrived at once.

**Cause.** As in K311 and K329, neither request named the state that it was meant for.

**Fix.** Before each attempt the CLI reads the cursor and a version of the downtime with the new `GetStateVersion`, and sends them. A purge ends at that cursor, and has no effect if an earlier one has reached it.
A resumption with another version of the downtime is redirected, so only a CLI that still runs repeats it.

**Cost.** One more call and one more barrier for each attempt.

**Limits.** The CLI and the voter that receives the attempt need this release. While the command runs, a repeat reads a new version, as for `force-quorum`.

**Tests.** `cli.TestDelayedRequestPurgesNoLaterHistory` and `cli.TestDelayedRequestEndsNoLaterSuspension`, each with a mutation. Both real-process cases pass.
