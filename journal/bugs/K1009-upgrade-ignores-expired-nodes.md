# K1009: `admin upgrade` succeeds beside an expired node that may run an earlier release

**Found by** a model that checked the manual's limits against the code.

**How it showed.** A node that did not answer refused the upgrade for about 10 s. Once it had expired, the same command succeeded, and cannot be undone. If the node was only cut off and runs an earlier release, it can never apply a batch again.

**Cause.** The command left expired members to an attestation, which it asks for only on a terminal and which names no node.

**Fix.** It is refused while any member is expired, like a confirmation and `verify`, unless it is given `--accept-expired`.

**Test.** `test.TestSilentMembersExpireWithoutAnOperator`.
