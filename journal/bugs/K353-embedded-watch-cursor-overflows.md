# K353: an embedded watch after cursor 2^64-1 starts at the current cursor

**Found by** an independent model tester of the clients, as a lead.

**Cause.** `afterCursor + 1` overflowed to 0, which selects the current cursor. The watch then delivered changes that are not after `afterCursor`.

**Fix.** The sum saturates, as in the native API. It costs nothing.

**Test.** `embed.TestWatchAfterTheLargestCursorDoesNotStartAtTheCurrentCursor`, through the public API. It was not run on separate processes.
