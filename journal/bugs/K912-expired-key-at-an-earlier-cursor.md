# K912: after a reboot of all voters, a read at an earlier cursor shows an expired key

**Found by** a tester, on bde1430.

**How it showed.** A key with a TTL of 45 s was deleted, and all voters rebooted for 50 s. A read at the key's cursor then returned it with 10 s left.

**Cause.** If no current key has a TTL, the writer counts an unmeasured outage as 31 s. The keys of earlier cursors were still judged by that clock.

**Fix.** The downtime row records the cursor of that outage. At earlier cursors a read that covers a key with a TTL is refused.
The field is at the end of the row, where bde1430 ignores it. A writer of that release drops it.

**Rejected.** Compacting up to that cursor would end every watch that resumes across the reboot.

**Review.** The first version kept the clock as a lower bound, which hid keys up to 31 s early after a short reboot.

**Test.** `service.TestTTLAtACursorBeforeAnUnmeasuredOutageIsUndecided` and `sequencer.TestGapEndsWithTheLastTTL`.
