# K222: a TTL sample from a suspension counts a later outage twice

**Found by** an independent model tester of the core, while testing the fix of K169.

**How it showed.** A voter stopped while TTLs were suspended. The others resumed them, and later had an outage of 70 s. The voter returned, was elected, and deleted a key that had 62 s left.
Running nodes also reported a key with 37 s left as absent, for about 70 ms after an outage during a suspension.

**Cause.** A sample is unusable once the downtime has grown by 30 s, because its age includes the same outage. `resume-ttls` also adds downtime, so a sample from a suspension was exempt, and so from every later outage too.

**Fix.** The exemption is gone. Time counts twice only if it is in both the downtime and the sample's age beyond the uptime, so the limit applies to the smaller of the two.

**Rejected.** Removing only the exemption would refuse reads after each `resume-ttls`, until a tighter sample happened to arrive. Recording the filled time separately would change the cluster state and the `ttl-clock` file.

**Cost.** Such a voter suspends the TTLs again if it is elected before its first proof.

**Test.** `ttlclock.TestSampleFromAGapDoesNotCountALaterOutageTwice`, with a mutation that restores the exemption. The tester's three cases pass on real processes.
