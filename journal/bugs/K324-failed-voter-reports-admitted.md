# K324: a voter with a failed disk reports that it is admitted

**Found by** an independent model tester of the core. Its status and `tidemark_voter_admitted` said so 12 s after its log failed, and stopping another of the three voters stopped writes (3 of 3).

**Cause.** The quorum counts a voter that is admitted and has not failed. The status tested only the first.

**Fix.** It tests both. There is no cost.

**Test.** `node.TestVoterWithAFailedDiskIsNotReportedAsAdmitted`. The real-process case passes.
