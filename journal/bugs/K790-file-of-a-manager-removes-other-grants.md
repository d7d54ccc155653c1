# K790: applying a file that a manager printed removes all other grants

**Found by** an independent model tester, with real processes. No release had the bug.

**How it showed.** A manager edited its output of `admin permissions show`. It may not `apply`, so an administrator applied the file. The command succeeded,
and removed every grant outside the manager's prefixes, and the manager's own.

**Cause.** A manager's listing has only its prefixes, but had the `base_version` of all grants. So the file passed as an edit of the complete set.

**Fix.** A manager's listing has the version `partial`, and `apply` refuses that with the reason.

**Test.** `cli.TestFileThatAManagerPrintedRemovesNoOtherGrant`.
