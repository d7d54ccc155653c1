# K875: with TLS, a voter that missed a `set-voters` ignores a single new voter

**Found by** a tester, on bde1430.

**How it showed.** A, B and C became C, D and E while C was stopped. E failed, and C restarted with the new list in its file. C and D ran, but elected no writer until E returned.

**Cause.** `MayBeJoining` needs two unknown voters to report a change, and consults the configuration file only if the voter is not admitted. A resumed process is admitted.

**Status.** Open, and no fix has been built. The voter could accept the names in its file while it has neither a quorum nor a writer.

**Test.** `node.TestVoterThatMissedAChangeAcceptsTheNewVoterOfItsFile` is expected to fail.
