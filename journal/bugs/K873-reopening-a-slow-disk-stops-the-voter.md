# K873: a voter applies nothing while it reopens a slow disk

**Found by** a tester, who stalled the writer's disk for 12 s. The cause was first only read.

**How it showed.** An etcd client of only that voter lost its renewed lease of 5 s. It repeats if each disk request takes 3 s or 5 s. With one stall of 12 s the lease survives, because the disk is healthy when the voter reopens it.

**Cause.** A failed voter goes on applying saved batches, and answers a write when it finds it in its store. But one goroutine both applied batches and reopened the disk, so that the store would not change while the core was replaced.
Reopening takes about ten requests, and no renewal was answered during them.

**Fix.** Another goroutine reopens the disk, and pauses the applying one only to replace the core. The store's head is then newer than its last sync. That is the state after a catch-up too: the core syncs the store before it resets the log.
Two rare cases still use the disk during the pause:

- The store must repeat its recovery after a read error, which moves its head.
- The log lacks a batch that the voter has acknowledged. The store's head then decides whether data is lost, so it must be durable.

**Result.** The lease survives both delays, and 40 s at 2.5 s for each request.

**Test.** `voter.TestFailedVoterAnswersWritesWhileItReopensAStalledDisk`.
