# Each call of the Go client shows its own progress

**Problem.** Behind an HTTP/2 load balancer, one call can reach a paused node while its connection is healthy (K205). gRPC reports only whole
messages, so a silent call looked like a large response on a slow link (K238), or like a long wait for the fleet. The client inferred the difference
from other calls. It hedged, limited its hedges, limited its retries, and parsed HTTP/2 frames to measure the link. K267, K282 and K298 came from those fixes.

| Option | Result |
|---|---|
| Tunnel a whole connection through one stream | Not built. It frames everything twice, and nginx ends a stream after 1 MiB |
| A new streaming method that wraps the others | Not built. A new client would need a fallback for the nodes of a rolling upgrade |
| **The same methods, read as streams** | Chosen. A unary call and a response stream are equal on the wire, so an earlier node sends one message and needs no fallback |

A chunk starts with the byte 0 or 1, which would be field number 0 in protobuf. So a small response is unchanged, and no header is negotiated.
A chunk refers to parts of the response's buffers, so lazy segments stay lazy, and the accounting of memory is unchanged.

The chunk size is 256 KiB, because the usual batch of gets has 128 KiB and should not be split. Below 64 KB/s a chunk takes longer than the timeout of 4 s,
and the call is repeated with twice the timeout. The same holds for a call behind over 4 s of other data in a proxy's buffers, which the frame parser excluded.

## Retries
The shared limit of 2,000 retries a second became a backoff for each read, which a live heartbeat shortens. A read that a stale node refuses for 30 s makes about 7 attempts.
So 3,000 refused reads a second cost about 21,000 calls a second, where they cost 8,000 with the limiter and 1.8 million before it. These figures are computed.

The first version retried at every live heartbeat. `TestRefusedReadsAreRetriedAtALimitedRate` failed, since its node sends 50 a second, so the pause now has a floor of 500 ms.

## Removed
The frame parser (186 lines), hedging with its silence timers (95) and both limiters (95). Chunks, heartbeats and the streams for nginx add about as many lines, so the gain is in mechanisms, not in size.

| Deleted test | Successor |
|---|---|
| `rpc.TestTransferMeter...` | `rpc.TestResponsesOfAnySizeArriveWholeInBoundedChunks`. The client's tests on a slow link are unchanged |
| `TestRetryDelayEndsOnceTheOtherWaitersHaveLeft` | `TestLiveHeartbeatShortensTheDelayOfARefusedRead` |
| `TestRepeatsOfWaitFleetAreLimited` | `TestLongWaitForTheFleetIsNotRepeated` |
