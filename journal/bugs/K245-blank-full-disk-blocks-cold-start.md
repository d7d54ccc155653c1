# K245: a blank disk that cannot be written blocks a cold start

**Found by** an independent model tester of the core, once. It repeated with a removed data directory, a removed log and a corrupt `identity` file, each on a full disk.

**How it showed.** After a power loss, two of three voters were intact and all three ran. No writer was elected, and the status said `missing voters`.

**Cause.** The voter could not create a log, and so had no disk ID and was no witness. [K191](K191-unreadable-identity-blocks-cold-start.md) had fixed that only for a read error.

**Fix.** The inspection of a log reports a missing or corrupt identity as its recovery would: a new disk that has lost data. That voter is a witness. It counts toward no intact majority and no record names it,
as with a blank disk that works. A read that fails without showing damage, such as a timeout, still makes no witness.

**Cost.** None.

**Test.** `voter.TestFullDiskWithoutALogBlocksNoColdStart`, with a mutation.

**Real processes.** A writer is elected in all three cases, and the voter is admitted once its disk has room. Before, none was in 20 s.
