# K265: a node that lacks a value gives its client a peer's gRPC code

**Found by** an independent model tester of a record of requests.

**How it showed.** A get on a partitioned joiner returned HTTP 499, although the client had cancelled nothing. On a replaced voter, a client with every grant got
`PermissionDenied`, which the Go client does not retry on another endpoint.

**Cause.** The error of a fetch wrapped the gRPC status of each peer, and `status.FromError` also finds a wrapped status. So the first peer's code replaced `Unavailable`.

**Fix.** The fetch keeps only the text of such a status, as the reader of the voters' archives already did. That covers the previous values of a watch too.

**Cost.** None.

**Test.** `replica/snapshot.TestFetchErrorDoesNotCarryTheStatusOfAPeer`. The tester's case passes on real processes.
