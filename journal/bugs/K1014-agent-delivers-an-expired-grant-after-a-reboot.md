# K1014: after a reboot of all voters, a running agent delivers an expired grant, and confirms

**Found by** a tester, who paused an agent, put a grant with a TTL of 25 s over a `deny`, and rebooted the voters for 27 s.

**How it showed.** The agent wrote the grant's file and kept it until `resume-ttls`, and `--wait-fleet` exited with 0, while nodes refused to read the key.

**Cause.** The fix of [K835](K835-expired-file-returns-after-a-restore.md) withheld a key with an unknown TTL only in the first view of a cluster. A later change was delivered without a deadline.

**Fix.** The rule of [K1013](K1013-second-restore-lifts-a-ban.md) applies to every view.

**Cost.** An agent that first receives a temporary key while its TTL is unknown fails its confirmations until the TTL is known, which in a suspension needs `resume-ttls`.

**Test.** The cases "reboot" of `delivery.TestConsumersRetainTheirValueOfASuspendedKeyUntilItsDeadline`.
