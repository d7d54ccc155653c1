# K329: the delayed first attempt of `force-quorum` forces a later outage, and loses a saved write

**Found by** an independent model tester of the fixes to the operator's tools. A proxy held the CLI's request, and the CLI succeeded on another voter. The request arrived during a second outage, with one voter on an older
copy of its disk, and forced a cold start that lost a saved write (3 of 3). A delayed `replace-voter` likewise evicted a voter to which the slot had since been moved back (3 of 3).

**Cause.** As in K311, the CLI repeats a command whose attempt has no answer. Neither request named the state that it was meant for.

**Fix.** Before each attempt the CLI reads that voter's epoch and replacement count with the new `GetMembershipVersion`, and sends them. The voter compares them in the cycle that carries out the request.
If they differ it answers with a redirect, so only a CLI that still runs repeats the command. Package `consensus` is unchanged.

**Cost.** One more round trip to the voter for each attempt.

**Limits.** The CLI and the voter that receives the attempt need this release. Otherwise the commands work as before, without the condition.
A voter learns of a later epoch from any peer's report. One that has had no such report since the attempt was sent still accepts it.

**Tests.** `cli.TestDelayedRequestForcesNoLaterOutage` and `cli.TestDelayedRequestUndoesNoLaterReplacement`, each with a mutation. Both real-process cases pass (3 of 3), with the proxy holding the command and not the read before it.
