# K952: a reader's agent writes megabytes of journal a second

**Found by** a model tester, as a lead from one run, and confirmed by the test below.

**How it showed.** An agent with an entry of 60 KB kept changing its count of consumers. Its node wrote 4.7 MB/s of journal, outside every limit on writes. Repeated registrations do the same.

**Cause.** A host rewrote a row as often as its agent asked.

**Fix.** A host writes 256 KiB of one owner's rows a second, after a burst of 16 MiB, which is all that the owner may have. It counts a row when the journal has it, so the repeats during an outage cost nothing.
A registration or a new count waits, as it would for a slow journal. Expiries and removals never wait.

**Cost.** None for agents that move or restart, even all at once.

**Test.** `agenthost.TestOwnerRewritesItsRowsAtALimitedRate`.
