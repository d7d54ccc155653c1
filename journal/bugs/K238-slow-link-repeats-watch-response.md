# K238: on a slow link a Go watch receives a large response several times

## Found by
An independent model tester of the clients. At 125 KB/s a watch of one transaction of 3 MiB took about 125 s instead of 25 s, and received 15 MB.

## Cause
Since K205 the client reopened a watch that had no complete response for 4 s. The data of each abandoned stream delayed the next one.
Unary reads (K240) and streams of gets had the same mistake.

## Fix
`rpc.TransferMeter` follows the bytes of each connection, and measures the time from one byte of a gRPC message to its next. That time does not count as the silence of any stream on the connection.
It is nearly all the time on a saturated link, and nearly none on a link with spare capacity.

## Rejected
- Counting the connection's bytes, as in K103, brings K205 back: behind an HTTP/2 load balancer, other streams would hide a watch on a paused node.
- Counting only the stream's own bytes is not enough: a response gets none while an earlier one fills the link's buffers. grpc-go also does not tell a call its stream ID.

## Cost
The client parses frame headers and message lengths. While other streams saturate a connection, a stream on a paused node behind an HTTP/2 load balancer is reopened later.
Its watch is marked stale as before. A pause of several seconds within a message still counts as silence, so a watch still doubles its timeout.

## Test
`client.TestWatchKeepsItsStreamDuringALargeResponseOnASlowLink`, `TestGetKeepsItsStreamDuringALargeResponseOnASlowLink` and, for K205, `TestOtherTrafficDoesNotHideASilentWatchBehindAnHTTP2Proxy`.
`rpc.TestTransferMeterCountsOnlyTheTimeWithinMessages` tests the meter. With real processes a watch at 50 KB/s kept its connections for the 70 s of a run.
