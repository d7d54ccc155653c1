# K41: a node's shutdown has no deadline

**Found by** a model reviewer of the shutdown code. An independent model tester saw 120 s after a truncated HTTP/2 frame, and 30 s on a hung disk.

**Cause.** A connection counted as established at the header of its first frame, so the 5 s limit on handshakes no longer applied, while gRPC still waited for the payload with its own limit of 120 s. And no context interrupts a call to a hung disk. The test harness hid both: it sent SIGKILL after 5 s, and ignored the exit status.

**Fix.** A handshake ends with its whole first frame. `Node.Run` returns `ErrShutdownTimeout` after 20 s, and the process exits, which is as safe as a crash. The harness waits 30 s, and fails the test if a node then needs SIGKILL, panics, reports a race, or reports an error without an injected disk fault.

**Cost.** An embedded replica whose `Close` times out keeps its data directory locked until its disk responds.

**Tests.** `node.TestShutdownEndsOnAHungDisk`, `node.TestUnfinishedHandshakeDoesNotDelayAShutdown` and `dev/devcluster.TestFailedShutdownIsReported`.
