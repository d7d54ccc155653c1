# K306: `fleet remove --data-erased` also removes the entry of a stopped copy

**Found by** an independent model tester of the fix of [K10](K010-confirmation-overlooks-a-node.md). At first only the manual warned of it.

**How it showed.** A `--serve-stale` replica had moved to a copy of its directory. The operator erased the original, and ran the command while the node was stopped. Both entries were removed, so the copy could serve an old rule after a confirmation.

**Cause.** Both entries have the node's name, and one attestation covered every silent entry of a name.

**Fix.** If a name has several such entries and no running process, the voter refuses unless `--silent-for` is given, which selects among them.

**Cost.** A hook that removes such a node, with all its directories gone, must add `--silent-for 1ms`. That attests all of them. A voter of an earlier build does not refuse.

**Test.** `roster.TestRemovalKeepsTheEntryOfAStoppedCopy`, with a mutation.

**Real processes.** Before the fix both entries were removed. Now the command exits with status 3, and removes one entry once the node runs.
