# K232: a replica whose certificate gets another name leaves an expired entry

**Open.**

**Found by** an independent model tester of the operator's tools.

**How it showed.** About 10 s after a running replica's certificate was replaced by one with another name, the replica was both live and expired. `admin revoke` exited with 6, and `fleet remove` refused the node as running.

**Cause.** An entry belongs to a certificate's name. The process registers again at a private location, and cannot remove its old entry, which has the same process ID.

**No fix was tried.** A node could refuse a change of its name until it restarts, or a removal could accept an entry whose process has a second one.

**Test.** `roster.TestMemberWhoseCertificateIsRenamedKeepsOneEntry` is expected to fail.
