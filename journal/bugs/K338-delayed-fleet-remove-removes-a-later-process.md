# K338: the delayed first attempt of `fleet remove` removes the node's next process

**Found by** an independent model tester of the fixes to the operator's tools. A proxy held the request, and the CLI succeeded on another voter. The node started again and was cut off. Then the request arrived,
and a confirmation neither waited for the node nor named it, while it served the old value (3 of 3).

**Cause.** As in K311 and K329, the request did not name the state that it was meant for. The voter selected the rows by name on arrival.

**Fix.** The CLI reads the IDs of the processes once, with the new `ListProcessIDs`, and sends them in each attempt. The voter refuses a request that would remove any other process.

**Cost.** One more call and one more barrier. Without names, 8 bytes for each member in both directions.

**Limits.** The CLI and the voter need this release. Placeholders and the merged rows `earlier-members-of-REGION` have no process ID, so the condition does not distinguish their versions.

**Tests.** `roster.TestDelayedRemovalLeavesALaterProcessListed`, with a mutation, and `cli.TestFleetRemoveSendsTheExpectedProcesses`. The real-process case passes.

## Still open: a process that was running throughout the command

**Found by** an independent model tester of this fix. `fleet remove NAME` removed only the old entry of a name that a new process also had. That process was then cut off,
and the delayed first attempt removed it. `put --wait-fleet` succeeded with `expired: []` while the node answered the old value, marked stale.
`--silent-for 5s` did the same to an unrelated node; there the delay must exceed the duration. Each case failed 2 of 2, and 1 of 1 before the fix. Each passed if the request arrived before the partition.

**Cause.** `ListProcessIDs` returns running processes too, so `expectsProcess` accepts them later.

**No fix was tried**, because it was found just before the release. The tester's idea, untested: omit from the list the processes that are running, or not yet silent for the duration.

**Test.** `roster.TestDelayedRemovalKeepsAProcessThatRanThroughoutTheCommand` is expected to fail in both cases.
