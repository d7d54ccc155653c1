# K1054: a call's heartbeat timer races with the choice of its compressor

**Found by** the race detector, now and then.

**Cause.** `rpc.AddHeartbeats` started the timer, and the wrapped method then disabled the compression of responses. gRPC's `SendMsg` reads that field without a lock.
The write came a second before the first heartbeat, so no wrong response is known.

**Fix.** The stream interceptor, which precedes the timer, disables the compression of these calls. The wrapped method no longer does. It costs nothing.

**Test.** `server.TestCompressorIsSetOnlyBeforeHeartbeatsStart` checks the order, and needs no race detector.
