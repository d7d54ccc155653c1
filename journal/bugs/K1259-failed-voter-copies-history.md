# K1259: a voter whose storage has failed counts as one that copies or holds history

**Found by** a tester who followed "Failed disk" with a disk that returned EIO.

**How it showed.** Once the writes since the failure exceeded the retention, `admin voters` showed `storage failed, copying history` until the voter was stopped, so the runbook's first check never passed.
A unit test confirmed the tester's lead that the same voter made the writer refuse `replace-voter` for another running one. It also showed the opposite: a failed voter without that remark counted as a complete copy.

**Cause.** The check of coverage ignored failed voters, but the count of copies and the listing did not.

**Fix.** All three use `hasWorkingArchive`, so a failed voter that remains counts like a stopped one. Its own status still says how many cursors it lacks, which is true.

**Cost.** A removal no longer waits for the copy of a voter whose disk is only full. The other remaining voters must still cover the leaving one's archive.

**Tests.** `consensus.TestFailedVoterIsNotCopyingTheHistory` and `TestFailedVoterIsNoCompleteCopyOfTheHistory`.
