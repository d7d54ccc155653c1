# K780: a staleness bound hides the end of a TTL from an agent

**Found by** an independent model tester, who read the fix of [K681](K681-cut-off-agent-keeps-an-expired-key.md) and stopped the voters after a put with a TTL of 8 s.

**Symptom.** An agent with `--allow-stale`, whose prefix had a `max-staleness` of 2 s, kept the key's file for as long as the outage lasted. Without the bound, it removed the file on time.

**Cause.** The agent asked for the TTL with `View.Get`, which fails beyond a bound. The fix of K681 applies only once the lease has ended, and such an agent has no lease.

**Fix.** The agent asks `View.GetTTL`, which ignores the bounds.

**Test.** `test.TestAgentBeyondAStalenessBoundRemovesTheFileOfAKeyWhoseTTLEnds`.
