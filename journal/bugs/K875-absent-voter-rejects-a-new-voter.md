# K875: with TLS, a voter that missed a `set-voters` ignores a single new voter

**Found by** a tester, on bde1430.

**How it showed.** A, B and C became C, D and E while C was stopped. E failed, and C restarted with the new list in its file. C and D ran, but elected no writer until E returned.

**Cause.** `MayBeJoining` needs two unknown voters to report a change, and consults the configuration file only if the voter is not admitted. A resumed process is admitted.

**Fix.** A voter that has neither a writer nor a quorum accepts the consensus messages of one unknown voter, if that one reports a later membership, is in the configuration file, and is not among the journal's removed names.
The voter reads the file's list again every second ([K900](K900-lost-region-runbook-is-incomplete.md)), so this also covers one that was only cut off.

**Cost.** During a loss of the quorum, the unrevoked key of a voter that `replace-voter` replaced counts for consensus messages on a voter whose file still lists it. That was already so after a reboot.
A name that was removed, and then added again in the missed change, still needs a second new voter or a reboot.

**Test.** `node.TestVoterThatMissedAChangeAcceptsTheNewVoterOfItsFile`. The tester's case and its control pass.
