# K282: a watch with a slow consumer keeps the Go client's other calls on a paused backend

**Found by** an independent model tester of the clients. The fix of K238 caused it.

**How it showed.** One client used an HTTP/2 load balancer, and consumed a watch's backlog at 2.5 MB/s. A get, a multi-get and a watch that were routed to a paused replica
all failed at their deadline of 40 s, instead of being repeated after 4 s.

**Cause.** `rpc.TransferMeter` counts each pause of up to 4 s within a message as transfer time, which is not silence. A stream with a slow consumer fills its window in the middle of a message,
and gRPC renews the window after each 4 MiB. Above 1 MiB/s those pauses were under 4 s, so an idle link counted as saturated.

**Fix.** The meter also follows the frame headers that the client sends. A `WINDOW_UPDATE` of a stream excludes that stream's pause so far.

**Rejected.** A smaller `maxTransferGap` only moves the rate of the consumer at which this begins, and brings K238 back on slow links.

**Cost.** The client parses the headers of sent frames, and takes a mutex for each read of its socket.

**Test.** `rpc.TestTransferMeterExcludesTheWaitForASlowConsumer`. With real processes the three calls were answered after 4 to 5 s.
