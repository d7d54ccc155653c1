# K1069: behind a round trip of over 1 s, keys with a short TTL fail the confirmations of other keys

**Found by** a tester, with a round trip of 1.3 s and 20 puts a second with TTLs of 1 to 2 s. The fix of [K1014](K1014-agent-delivers-an-expired-grant-after-a-reboot.md) caused it, and it was never released.

**How it showed.** 3 of 4 confirmations exited with 6 and advised `resume-ttls`, although TTLs were not suspended. An agent of 0.4.0 confirmed 65 of 65.

**Cause.** The agent cannot tell whether such a TTL has passed, so some new key is always withheld. Any withheld key cleared the agent's whole position, and rejected the current one.

**Fix.** The agent reports at most the position of the last view before the oldest withheld change, and rejects only once that key has been withheld for 5 s.
After a start or a restore no such position exists, so it rejects at once, as before.

**Cost.** In a suspension, a confirmation behind a newly withheld key fails up to 5 s later. In the tester's case, 18 of 18 confirmations succeed, most in about 2.5 s, where an agent of 0.4.0 needs 1.4 s.

**Still open.** One key that is put again before each of its TTLs is known stays withheld, and fails confirmations after 5 s. This follows from the code, and was not run on real programs.

**Test.** `delivery.TestWithheldKeyLeavesEarlierWritesConfirmed`. `TestContinuouslyPutKeyFailsNoConfirmation` is expected to fail.
