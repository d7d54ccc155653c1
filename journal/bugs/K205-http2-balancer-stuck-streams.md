# K205: behind an HTTP/2 load balancer, watches and gets stay on a failed node

## Found by
An independent model tester of the clients. 10 of 20 watches lacked a put after 30 s, and with a paused node every get timed out.

## Cause
The client probed each connection, but such a balancer routes each stream by itself.

## Fix
The stream of a watch or of batched gets is reopened after 4 s of silence, or after 2 s of stale headers in a live session. Unanswered gets are repeated as unary calls. The session stays, so no write is resent.
A watch doubles its timeout after each such silence, so that a large response still passes a slow link.
A unary read without an answer is sent again after 4 s, 8 s, 16 s and so on, and the first answer wins. The earlier calls continue, so a slow response loses no progress.

## Cost
A timer for each watch response. A response that takes over 4 s to arrive is requested again. Each unary read has a timer and a context, and its copies share a slow link.

## Test
`client.TestStreamsLeaveAFailedNodeBehindAnHTTP2Proxy`. With real processes all 20 watches got the put and no get failed, with a partitioned and with a paused replica.

`client.TestUnaryReadLeavesAPausedNodeBehindAnHTTP2Proxy` covers the unary read, which was not run with real processes.
