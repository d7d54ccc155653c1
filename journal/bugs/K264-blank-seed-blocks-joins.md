# K264: a replaced voter on an empty directory blocks empty replicas

**Found by** an independent model tester of a record of requests. 0.2.0 has it too.

**How it showed.** With TLS, a replaced voter was erased and started again. It could copy nothing, and so had no cluster ID. An empty replica that still had it among its seeds reported `the seeds disagree`,
despite `--cluster` and two live seeds, and still did after that voter had stopped.

**Cause.** A blank voter without a slot was taken for the start of another cluster. Its answer stood until its next one, by design, so that an outage settles no disagreement.

**Fix.** Such a voter contradicts no live cluster of its own name. With `--cluster`, a live seed of that name was already enough if it answered first. Without it, most seeds must still belong to the cluster.
A blank voter still contradicts a cluster that is stale, which it may be replacing.

**Cost.** None.

**Test.** `replica.TestBlankVoterWithoutASlotDoesNotContradictALiveClusterOfItsName`.

**Real processes.** The replica joins while the erased voter runs.
