# K283: an embedded watch ends for good when its replica is fenced

**Found by** an independent model tester of the clients.

**How it showed.** A prefix had a `max-staleness` of 3 s, and the quorum was lost for 6 s. The embedded watch ended with "it is fenced", although its replica ran and was live again seconds later.
A Go client of the same replica yielded `Stale` and resumed.

**Cause.** The Go client reopens a watch after every `Unavailable`. The embedded watch did so only after a trimmed transaction.

**Fix.** After every `ErrUnavailable` of a replica that has not stopped, the watch yields a stale update unless its last one was stale, and is reopened every 50 ms.
A watch from the current cursor that begins on a fenced replica starts at that replica's cursor, so it misses no change.

**Cost.** A program that took the end of its watch as the sign of fencing now sees only `Stale`, as with the Go client. Its reads still fail.

**Test.** `embed.TestWatchResumesAfterTheReplicaWasFenced`. With real processes both watches delivered the next write.
