# K331: a rejoining replica selects the cluster that it has just discarded

**Found by** an independent model tester of the fix for K310.

**How it showed.** After `fleet rejoin`, replicas refused reads, also with `--cluster`:
- The seed was a replica that discarded its data later. Its dependents selected the old cluster ID, and rejected the new cluster until they were restarted.
- A lost voter among the seeds booted on its old data, and was stopped again. Its last answer stood, so "the seeds disagree" persisted.
- With that voter as its only seed, a replica copied and discarded the old data about every 8 s.

**Cause.** That of K330: the emptied replica selected a cluster from `--join` again.

**Fix, cost and limit.** See K330. The replica joins the cluster that allowed the rejoin, and skips nodes of the old one.

**Test.** The cases "seed of another cluster" and "seeds disagree" of `replica.TestRejoiningReplicaJoinsItsSuccessorWhateverItsSeedsReport` fail without the fix.

**Real processes.** All three cases failed before the fix and pass after it, the first also with TLS. In the third the replica discards its data once.
