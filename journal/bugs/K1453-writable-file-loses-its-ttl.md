# K1453: a file that is made writable while its agent is down loses its TTL

**Open. Found by** a reviewer, on bfeb73db. bde1430 keeps such a file even without the change of mode.

**How it showed.** After `chmod -R ug+rw` on the output directory, an agent restarted without the cluster, and kept a file 20 s after the end of its TTL.
By its documentation, Kubernetes adds those permissions to a volume with `fsGroup` when a pod starts. Only the `chmod` was run.

**Cause.** `newFileRecord` takes a file with the owner's write permission for that of a permanent key, and then reads neither its times nor its extended attribute.

**No fix was attempted.** The attribute cannot be trusted whatever the mode, because a file that is reused for a permanent key keeps it (K1444), and the agent would remove that file.
A fix must remove the attribute first, in an order that is safe against a kill. Three earlier changes to this code caused regressions, and no time was left to test a fourth before the release.

**Test.** `files.TestWritableFileOfATemporaryKeyKeepsItsDeadline` is expected to fail.
