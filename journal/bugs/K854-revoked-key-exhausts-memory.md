# K854: a revoked replica's or remover's key kills any voter

**Found by** an independent model tester.

**How it showed.** After a confirmed revocation, the key's holder sent requests of 5.4 MB to `Admin/ChangeVoters` on four connections. Each was denied, and the writer exceeded 4 GiB within 14 s.

**Cause.** Before a request was read, only the role `client` was refused. The checks of the role and of revocations were interceptors, which gRPC runs after it has decoded 2.7 million slots.

**Fix.** The whole check of a method runs when the call's headers arrive, for every role.

**The same mistake elsewhere.** A voter reads the streams of a revoked voter, to tell it that its disk is retired. All those now share 8 streams, with messages of 64 KiB.
A valid remover was exempt from every limit, and is now limited like a client.

**Result.** The case peaks at 51 MiB.

**Cost.** A call between nodes is checked twice. Streams are checked once for their lifetime.

**Tests.** `node.TestDeniedCallBetweenNodesEndsBeforeItsRequest`, `auth.TestRevokedVotersShareFewStreamsOfSmallMessages` and `test.TestCostliestRequestsStayWithinAMemoryCap`.
