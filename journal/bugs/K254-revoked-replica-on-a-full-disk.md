# K254: a replica that is revoked on a full disk serves again after a restart

**Found by** an independent model tester of the clients' record.

**How it showed.** A `--serve-stale` replica learned of its revocation while its file system had no free inode. Restarted in a partition with free space, it answered reads, marked stale, and passed `/readyz`.

**Cause.** The fix of K181 removes `confirmed-index` by first replacing it with an empty file. K211 added a fallback to the unlink alone, but only for a retired disk and a replaced cluster.

**Fix.** A revocation uses the same fallback. The third caller, the start of a process without `--serve-stale`, needs none: it fails if it cannot remove the file. A read-only disk still records nothing; see K211.

**Cost.** None.

**Test.** `roster.TestMemberRevokedOnAFullDiskServesNoStaleStart`.

**Real processes.** The tester's case fails before the fix and passes with it, in one run each.
