# K247: a node overwrites the `ttl-clock` of a directory that replaces its own

**Found by** a model that read the code while it fixed K216.

**How it showed.** A running replica's data directory was exchanged with that of a stopped `--serve-stale` replica of another cluster, as a late mount would.
The running one overwrote that directory's `ttl-clock`. Its owner then started cut off, and refused reads of keys with a TTL. No answer was wrong, because the file names its cluster.

**Cause.** `ttlclock.File` uses the operating system directly, not the node's `vfs.DirectoryGuard`.

**Fix.** The node lists the directory through the guard before each write of the file. Writing it through the guarded file system was rejected without a trial: the file is replaced in place and never synced, and would become subject to injected disk faults.
As with the node's other files, a mount between the check and the open can still receive one write.

**Cost.** At most ten listings of the data directory a second.

**Test.** `node.TestTTLClockIsNotWrittenToAReplacedDataDirectory`. The case with real processes failed before the fix, and passes after it.
