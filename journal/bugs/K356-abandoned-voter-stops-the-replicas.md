# K356: one voter of an abandoned restore stops the replicas

**Found by** an independent model tester of the fix for K330, which caused it. No release has it.

**How it showed.** A restore was rolled back, with `fleet rejoin` in both directions. One voter then booted on the abandoned data, and another was down for 10 s.
In 3 of 3 runs, the replicas still refused reads 25 s after the quorum's return. Before K330's fix, they discarded their data for that voter's, and later recovered.

**Cause.** Any voter that allowed the rejoin stopped a stale replica, but only a live one let it continue.

**Fix.** K341's rule applies there too: a stale node of a cluster that the replica's own has discarded proves nothing, at any address.
The first fix exempted only a minority of the voters. A second model tester then showed the same with two of three.

**Cost.** After a rollback, a replica serves stale reads until those voters are live. K341's test required a refusal from most voters' addresses alone, and now requires it once they are live.

**Limit.** If `fleet rejoin` was never run for the abandoned restore, its voters can still stop a replica, as in K330.

**Test.** A case of `replica.TestStaleSeedOfTheDiscardedClusterProvesNoReplacement` fails without the fix. The tester's script passes.
