# K681: an agent that is cut off keeps an expired key in OPA and in its files

**Found by** an independent model tester, who isolated an agent's region after a put with a TTL of 9 s.

**Symptom.** 5 s after the TTL had ended, every node reported the key as absent. OPA still had it, with `data.tidemark.valid` true, and its file stayed until the outage ended.

**Cause.** The agent checked TTLs only in a view of its mirror, which refuses views 5 s into an outage. The only test of a TTL in an outage had `--allow-stale`.

**Fix.** While the mirror refuses, the agent delivers its last snapshot without the keys whose known TTL has passed. That renews no validity time. The next view decides about those keys again.

**Test.** `test.TestAgentWithoutALeaseRemovesTheFileOfAKeyWhoseTTLEnds`.
