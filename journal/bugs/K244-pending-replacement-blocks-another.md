# K244: a replacement without a quorum stays pending, and blocks the one that would restore the quorum

**Found by** an independent model tester of the fix of [K214](K214-revocation-races-replacement.md), and again by one of a record of requests, each in three of three runs.

**How it showed.** v3 was revoked or went silent just before `replace-voter` of v2, which timed out. Its repeat, and `replace-voter` of v3, were refused with `the replacement of v2 is still in progress`.
`admin voters` showed nothing pending. When v3 returned, the healthy v2 was replaced.

**Cause.** The writer kept the pending replacement without a time limit, while it waited for a quorum of the other slots.

**Fix.** The writer drops a replacement that it has not ordered as soon as it would refuse it for lack of that quorum. The call asks again with each saved batch until it ends, so a brief stall of a follower does not fail it.
A repeat with the same arguments joins the pending one. A call succeeds only once the old name has left the membership too. No rule of membership changes.

**First attempt.** Letting another voter's replacement supersede the pending one. That allowed the repair, but the repeat was still refused, and the first command could still take effect hours later.

**Cost.** None.

**Tests.** `consensus.TestPendingReplacementEndsWithItsQuorum` and `voter.TestReplacementWaitsForTheQuorumWhileItsCallLasts`.

**Real processes.** With either trigger, v3 is then replaced.
