# K287: readers on a saturated link slow every other client's large reads

**Found by** an independent model tester of the clients. The fix of K246 exposed it.

**How it showed.** 100 clients listed 1 MB each in a loop through one link of 1 Gbit/s. Another client's list of 10 MB from the same replica took 6 s instead of 30 ms, while the replica used half a CPU.

**Cause.** Each write of 32 KiB to a client holds one of the few slots of bulk work, and a write that blocks keeps it for 2 ms. Since K246 a socket takes only 64 KiB of unsent data, so many writes blocked,
and the slots were held by goroutines that waited for a link.

**Fix.** A large write first polls its socket, and holds no slot if that is not writable. Its link or reader then limits its rate. When the node's CPUs are the limit, the socket drains, and the slots apply again.
HTTP responses had the same mistake. They are now written in parts of 32 KiB, which a writable socket accepts at once.

**Rejected.** Releasing the slot before every write would let the encryption and sending of one large event to thousands of watchers use every CPU.

**A failed attempt.** The first version passed its test and changed nothing on a real node, whose listener wraps each socket. The test now uses that listener.

**Cost.** One `poll` for each large write, and more system calls for a large HTTP response. HTTP/2 flow control can still block a write of the HTTP API for the 2 ms.

**Test.** `server.TestWriteToAFullSocketHoldsNoSlotOfBulkWork`. HTTP was not run with real processes. For gRPC, with all processes on three CPUs and one run each:

| Slow readers | The other client's list, before or with the failed attempt | After |
|---|---|---|
| None | 27 to 33 ms | 28 to 31 ms |
| 100 at 1 Gbit/s | 6.2 s | 46 ms |
| 20 at 1 Gbit/s | 1.2 s | 48 ms |
| 50 at 2 Gbit/s | 1.8 s | 95 ms |
