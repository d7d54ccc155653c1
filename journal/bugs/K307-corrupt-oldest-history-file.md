# K307: a voter does not copy its oldest history file after it is corrupt

**Found by** a model reader of the manual's caveats, as a remainder of [K177](K177-read-error-drops-history.md).

**How it showed.** The voter removed the file at its start, and never copied those changes. Its queries went to the other voters, but that history had one copy fewer.

**Cause.** A gap begins where the previous file ends. The start of the oldest file was only in its own footer, so the loss looked like expiry.

**Fix.** That gap now begins at the first cursor. By itself this works only while another voter has the cluster's first change, so it depends on the fix of K315.

**Limit.** As in K177, a restart before the first file is copied ends the copy.

**Test.** `archive.TestCopyReplacesACorruptOldestFile`, with a mutation. With real processes, the oldest file was truncated on each voter in turn. `revert` failed before the fix, and succeeds after it.
