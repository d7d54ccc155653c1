# K1018: an agent that restarts while it is cut off keeps the file of an expired key

**Found by** a tester, who restarted an agent 30 s before a grant's deadline while no endpoint answered.

**How it showed.** The file still existed 15 s after the TTL.

**Cause.** Nothing read the deadlines of the inherited files before the mirror's first view. The same held while the agent's replica was behind its files.

**Fix.** The output reads the deadlines when it opens, and runs before the mirror has opened. Until a snapshot is as new as the files, it removes each at its deadline, and reloads.

**Cost.** An agent reads its whole tree once at its start.

**Limit.** A deadline that has passed before the start is not used, for the reason in [K835](K835-expired-file-returns-after-a-restore.md).

**Test.** `files.TestInheritedFileEndsWithoutANewerSnapshot`.
