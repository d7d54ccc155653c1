# K243: the rotation of a node's key refuses valid writes with `permission_denied`

**Found by** an independent model tester of access, from a lead.

**How it showed.** A node got a new certificate, and its old one was revoked within 10 s, as the runbooks do. For up to 0.43 s, the writes of granted
clients through that node got status 403. So did every repeat of their request IDs on a healthy voter: 24 of 24, and 22 of 22 in a second run.

**Cause.** The node's connection to the writer still had the old certificate. The writer recorded the denial of the node as the result of the client's write.
The repeats were right, since an ID has one outcome. The first answer was wrong: the client had the grant, and the node a valid certificate.

**Fix.** The writer gives the write of a revoked sender no entry, as it does for a [voter without a slot](K228-replace-voter-denies-valid-writes.md), and counts the denial.
It closes that connection within 2 s, and the node resends the write with its new certificate. The holder of a revoked key cannot resend.

**Options that do not work.**

- A denial that is reported but leaves the ID open would let a repeat apply a write that was `refused`.
- Dropping a close request too would delay it, and let a repeat overtake it (K54). It is still denied, which closes the ID.

**Cost.** Such a write waits for the new connection. If the node has no new certificate, the write ends as `unknown` at its timeout, and a repeat on another node succeeds. No format changes.

**Test.** `voter/sequencer.TestWriteThatARevokedNodeForwardsIsOrderedAfterItsRenewal`, with a mutation. With real processes, none of 735 writes was denied in rotations of a replica,
a follower and the writer. The last caused the failover that its runbook names.
