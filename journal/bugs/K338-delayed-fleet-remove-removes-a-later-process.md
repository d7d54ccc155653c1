# K338: the delayed first attempt of `fleet remove` removes the node's next process

**Found by** an independent model tester of the fixes to the operator's tools. A proxy held the request, and the CLI succeeded on another voter. The node started again and was cut off. Then the request arrived,
and a confirmation neither waited for the node nor named it, while it served the old value (3 of 3).

**Cause.** As in K311 and K329, the request did not name the state that it was meant for. The voter selected the rows by name on arrival.

**Fix.** The CLI reads the IDs of the processes once, with the new `ListProcessIDs`, and sends them in each attempt. The voter refuses a request that would remove any other process.

**Cost.** One more call and one more barrier. Without names, 8 bytes for each member in both directions.

**Limits.** The CLI and the voter need this release. Placeholders and the merged rows `earlier-members-of-REGION` have no process ID, so the condition does not distinguish their versions.

**Tests.** `roster.TestDelayedRemovalLeavesALaterProcessListed`, with a mutation, and `cli.TestFleetRemoveSendsTheExpectedProcesses`. The real-process case passes.

## Second case: a process that was running throughout the command

**Found by** an independent model tester of this fix. `fleet remove NAME` removed only the old entry of a name that a new process also had. That process was then cut off,
and the delayed first attempt removed it. `put --wait-fleet` succeeded with `expired: []` while the node answered the old value, marked stale.
`--silent-for 5s` did the same to an unrelated node; there the delay must exceed the duration. Each case failed 2 of 2, and 1 of 1 before the fix. Each passed if the request arrived before the partition.

**Cause.** `ListProcessIDs` returned running processes too, so `expectsProcess` accepted them later.

**Fix.** With `--silent-for`, or a name that has several rows, `ListProcessIDs` searches for running members as the removal does, and lists only the processes that it would remove.
Other commands need no search, because they succeed only if they remove every listed row. A removal with `--silent-for` skips an unlisted process instead of failing, since a member can reach the duration between the two calls.

**Rejected.** The silence on one voter is no sufficient filter, because a member may report to another voter.

**Cost.** Those commands search twice, which usually takes 2 s more. With `--silent-for` it took 5.8 s in all, and up to 10.2 s while voters were paused. The default `--timeout` of `fleet remove` is therefore 20 s instead of 10 s.

**Open in 0.3.0.** A process that was silent when it was listed stays in the condition, even if it returns before the command ends. `roster.TestDelayedRemovalKeepsAProcessThatReturnedDuringTheCommand` was expected to fail.
Two rows of one process, under different certificate names, share an ID.

**Tests.** `roster.TestDelayedRemovalKeepsAProcessThatRanThroughoutTheCommand`, with a mutation, and `roster.TestRemovalBySilenceSkipsAnUnlistedProcess`. In the first, the running process now reports throughout the listing, which takes time.
Both real-process cases pass, with the proxy holding the removal and not the listing. So do the tester's three cases of the first fix.

An independent model tester showed the open case on real processes, in 2 of 2 runs. It judged the first test weaker than the one that it replaced, whose process reported only before the listing.
Silence during the listing is what the expected-to-fail test now has. No test notices if `listSilentProcessIDs` ignores the duration.

## Final fix

All attempts of the command share a request ID, and the removal is one write, which is saved even if it is empty. A delayed attempt is therefore a repeat, and changes nothing.
`ListProcessIDs` and its second search are removed. The test is `cli.TestDelayedRemovalKeepsAProcessThatRanDuringTheCommand`. [Versioned rows](../versioned-rows.md) has the design, and the successors of the tests above.
