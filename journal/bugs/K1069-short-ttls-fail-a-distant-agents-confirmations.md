# K1069: behind a round trip of over 1 s, keys with a short TTL fail the confirmations of other keys

**Open.** The fix of [K1014](K1014-agent-delivers-an-expired-grant-after-a-reboot.md) caused it, and stays, because that bug delivered an expired grant.

**Found by** a tester, with a round trip of 1.3 s and 20 puts a second with TTLs of 1 to 2 s.

**How it shows.** 3 of 4 confirmations exited with 6 and advised `resume-ttls`, although TTLs were not suspended. An agent of 0.4.0 confirmed 65 of 65.

**Cause.** The agent cannot tell whether such a TTL has passed, so some new key is always withheld. Any withheld key clears the agent's whole position.

**Why it is open.** The agent could report the cursor before the oldest withheld change. After a restore that cursor does not describe the retained records, so it needs more care. It was not built.

**Test.** `delivery.TestWithheldKeyLeavesEarlierWritesConfirmed` is expected to fail.
