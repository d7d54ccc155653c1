# K301: `backup link/../FILE` syncs the wrong directory

**Found by** an independent model tester of the operator's tools, by reading the code.

**How it showed.** `strace` showed the temporary file and the directory sync beside the symbolic link, and the rename into the parent of its target. A power cut could thus undo a backup that had been reported as durable.

**Cause.** `filepath.Dir` removes `link/..` lexically, while the kernel follows the link.

**Fix.** The directory is the path up to its last separator, unchanged.

**Test.** `cli.TestReplaceFileUsesTheDirectoryThatThePathResolvesTo`, with a mutation. With real processes `strace` now shows all three in one directory. No power cut was run.
