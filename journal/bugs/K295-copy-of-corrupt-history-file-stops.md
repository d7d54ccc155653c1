# K295: the copy that replaces a corrupt history file stops halfway

**Found by** an independent model tester of the fix of K177, by reading, and then reproduced.

**How it showed.** A voter removed a history file with a corrupt footer, and copied only its first 56 transactions from the others. The rest stayed a gap on that voter. Queries of it went to the other voters.

**Cause.** A copy also holds each replaced value, so it reached the size limit of a file before the end of the original. The removal had freed only one file number.

**Fix.** The copy that takes the last free number of a gap has three times the limits of a file, plus the allowance for replaced values.

**Cost.** That one copy can have an index of 24 MiB in memory, instead of 8 MiB.

**Test.** `archive.TestCopyReplacesACorruptFileWhole`.

**Real processes.** With the same workload, the one copy has 79 transactions.

**Second fix.** Another tester showed that a file written during a catch-up can span the whole outage, so its copy still stopped at the limit of duration. That copy now has no such limit,
and expires as a whole, as the original would have. The test is `archive.TestCopyReplacesACorruptFileOfAnyDuration`.
