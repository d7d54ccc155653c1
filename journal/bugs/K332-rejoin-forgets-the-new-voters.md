# K332: a replica discards its data, and forgets the voter that allowed it

**Found by** an independent model tester of the fix for K310.

**How it showed.** A replica's seeds were its region's two voters, which were lost. It learned of `fleet rejoin` at a surviving address in its membership,
discarded its data, and refused reads with "connection refused" until `--join` was edited.

**Cause.** The membership was discarded with the data, and only the new cluster's ID was kept. The replica then dialed only its seeds.

**Fix, cost and limit.** See K330. The replica keeps that voter's status, which lists the new voters.

**Test.** The case "unreachable seed" of `replica.TestRejoiningReplicaJoinsItsSuccessorWhateverItsSeedsReport` fails without the fix.

**Real processes.** The case failed in 3 of 3 runs before the fix. It passes after it, with and without TLS.
