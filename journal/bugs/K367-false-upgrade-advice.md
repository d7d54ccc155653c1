# K367: a new cluster that waits for a voter advises `admin upgrade`

**Found by** an independent tester, who started two of three new voters. `admin permissions apply` and `admin revoke` answered "run tidemark admin upgrade".

**Cause.** An empty store has format version 1, and the commands compared that version before they had reached a writer.

**Fix.** Those comparisons went with [the running of format versions 1 and 2](../format-version-4.md). A command now first needs the writer, and reports why there is none.

**Test.** `cli.TestNewClusterThatWaitsForAVoterAdvisesNoUpgrade`.
