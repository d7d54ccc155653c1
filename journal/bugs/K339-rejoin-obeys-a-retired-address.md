# K339: a waiting replica obeys any voter at a retired address

**Found by** an independent model tester of the fix for K330, which caused it. No release has it.

**How it showed.** A replica had seen the restored cluster at all of its seeds, and waited for `fleet rejoin`.
- A drill with a voter at a retired address ran the command first. The replica joined the drill: a linearizable read returned an old value, and a saved put was absent from the restored cluster.
- A lost voter of an earlier restore booted there without a quorum. The replica discarded its data, copied that voter's, and refused reads.

**Cause.** `WaitForRejoin` also polled the old voters' addresses, and took the first voter that allowed the rejoin.

**Fix.** That polling is undone. The replica polls only its seeds and the voters of the cluster that it saw replace its own.

**Cost.** A part of K330's variant stays open: a replica that takes an unrelated cluster for the successor can miss the command, and refuses reads.

**Limit.** A waiting replica obeys such a voter at one of its seeds, if that voter is live (K330).

**Test.** `replica.TestWaitForRejoinIgnoresARetiredVoterAddress` fails without the fix.

**Real processes.** Both cases failed in every run before the fix. Each passes in 2 of 2 runs after it, the second once with TLS. The three cases of K330 pass in one run each.
