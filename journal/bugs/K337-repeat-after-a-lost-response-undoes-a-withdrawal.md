# K337: the repeat of a command whose response was lost undoes a later change

**Found by** an independent model tester of the fixes to the operator's tools. A proxy dropped the response to a saved `permissions apply`. A second command withdrew the new grant, and was confirmed.
The first CLI then repeated its request, and the grant returned (3 of 3). `admin set` and `replace-voter` had the same fault.

**Cause.** The CLI read a new condition for each attempt (K311, K329), even if an earlier attempt might have been saved. `base_version` holds again once the grants are changed back.

**Fix.** After an attempt with an unknown outcome, `apply` adopts a new nonce only if the grants in force equal the file's, and `replace-voter` continues only if at most one replacement has followed.
`admin set` keeps the version that it read first. Otherwise they exit with status 4.

**Cost.** A saved `admin set` whose response is lost exits with status 4 instead of 0, since its version does not say whose change it is.

**Limits.** The CLI and the voters need this release. `force-quorum` is unchanged: its attestation holds while the command runs.

**Tests.** `cli.TestRepeatAfterLostResponseUndoesNoWithdrawal`, `cli.TestRepeatAfterLostResponseUndoesNoSetting` and `cli.TestRepeatAfterLostResponseUndoesNoReplacement`, each with a mutation.

**Status 3 during a failover is correct.** With real processes, the writer was killed during 20 runs of `admin set`. Two exited with status 3, "the writer changed before the write was saved", and had no effect.
The other 18 succeeded and took effect.
