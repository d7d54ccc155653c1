# K973: `MaxMemory` counts the middle of a transaction

**Found by** a tester, on bde1430.

**How it showed.** One push replaced the keys of a mirror at 60% of its limit by others that sort first. The mirror dropped its records, and refused reads for 30 s.

**Cause.** The limit was checked after each response, before the transaction's deletes had arrived.

**Fix.** Before a commit, the staged records may exceed the limit by the size of the committed ones, as they may during a snapshot.

**Test.** `mirror.TestMemoryLimitIgnoresTheMiddleOfATransaction`.
