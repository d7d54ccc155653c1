# K1069: behind a round trip of over 1 s, keys with a short TTL fail the confirmations of other keys

**Found by** a tester, with a round trip of 1.3 s and 20 puts a second with TTLs of 1 to 2 s. The fix of [K1014](K1014-agent-delivers-an-expired-grant-after-a-reboot.md) caused it, and it was never released.

**How it showed.** 3 of 4 confirmations exited with 6 and advised `resume-ttls`, although TTLs were not suspended. An agent of 0.4.0 confirmed 65 of 65.

**Cause.** The agent cannot tell whether such a TTL has passed, so some new key is always withheld. Any withheld key cleared the agent's whole position, and rejected the current one.

**Fix.** The agent reports at most the position of the last view before the oldest withheld change, and rejects only once that key has been withheld for 5 s.
After a start or a restore no such position exists, so it rejects at once, as before.

**Cost.** In a suspension, a confirmation behind a newly withheld key fails up to 5 s later. In the tester's case, 18 of 18 confirmations succeed, most in about 2.5 s, where an agent of 0.4.0 needs 1.4 s.

**Second fix.** One key that was put again before each of its TTLs was known stayed withheld, and failed confirmations after 5 s.
The agent now remembers one replaced record of such a key. Once that is known to have expired, consumers without the key enforce the last position with that record, so the agent drops their value and reports that position. In a suspension no such expiry becomes known.
With one key put three times a second with a TTL of 1 s, 6 of 6 confirmations took 2.8 to 4.1 s. Before, 0 of 6 succeeded.

**Limit.** Such a key is not delivered, since it may always have expired. Its confirmation succeeds only after its TTL has ended.

**Test.** `delivery.TestWithheldKeyLeavesEarlierWritesConfirmed` and `TestContinuouslyPutKeyFailsNoConfirmation`.
