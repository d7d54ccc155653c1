# K912: after a reboot of all voters, a read at an earlier cursor shows an expired key

**Found by** a tester, on bde1430.

**How it showed.** A key with a TTL of 45 s was deleted, and all voters rebooted for 50 s. A read at the key's cursor then returned it with 10 s left.

**Cause.** If no current key has a TTL, the writer counts an unmeasured outage as 31 s. The keys of earlier cursors were still judged by that clock.

**Fix.** The downtime row records the cursor of that outage. At earlier cursors a read is refused if it covers a key whose TTL has not certainly passed.
The field is at the end of the row, where bde1430 ignores it. A writer of that release drops it.

**Rejected.** Compacting up to that cursor would end every watch that resumes across the reboot.

**Review.** The first version kept the clock as a lower bound, which hid keys up to 31 s early after a short reboot.

**Second review.** The second version refused every such key for good, even one that had expired before the reboot. The row now also holds the time that was only assumed, and the lower bound leaves that out.

**Test.** `service.TestTTLAtACursorBeforeAnUnmeasuredOutageIsUndecided` and `sequencer.TestGapEndsWithTheLastTTL`.
