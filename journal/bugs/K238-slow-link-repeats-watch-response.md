# K238: on a slow link a Go watch receives a large response several times

Open. It costs time and traffic; the watch is marked stale meanwhile and loses nothing.

## Found by
An independent model tester of the clients. At 125 KB/s a watch of one transaction of 3 MiB took about 125 s instead of 25 s, and received 15 MB.

## Cause
Since K205 the client reopens a watch that has no complete response for 4 s, and doubles that timeout. The data of each abandoned stream that is already in
the link's buffers delays the next stream.

## Options
None was built.
- Counting the connection's bytes as progress, as in K103, brings K205 back: behind an HTTP/2 load balancer, other streams would hide a watch on a paused node.
- Counting the stream's own bytes would be right, but grpc-go reports only complete messages.

## Test
`client.TestWatchKeepsItsStreamDuringALargeResponseOnASlowLink`, expected to fail.
