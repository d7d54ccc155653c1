# K236: a watch that waits for a voter's archive is marked live

## Found by
An independent model tester who checked the clients' record, in one run under faults. It repeats on a replica that reaches no voter but follows a sibling:
watches from before its snapshot received nothing but live heartbeats for 5 s, and then failed as trimmed.

## Cause
The heartbeats of a replay had the node's header. The node was live, but only a voter can supply the watch's next change.

## Fix
After 1 s without a page the heartbeats are stale, with a reason of their own. The next page is live again.

That alone would have made a new bug. The Go client reopens a stream that is stale for 2 s on a live node (K205), so no stream would have lasted until the node
ends it as trimmed, and the program would never have listed again. The client keeps a stream that is stale for this reason.

## Cost
A replay whose pages take over 1 s alternates between stale and live. Clients of 0.2.0 never reopen a stale stream. A Go client from between K205 and this fix
reopens the watch until its node reaches a voter, and gets no `ErrTrimmed` meanwhile.

## Test
`service.TestReplayIsStaleWhileItWaitsForAVoter` and `client.TestWatchKeepsAStalledReplayUntilTheNodeEndsIt`; each fails without its part.
With real processes the watches are stale after 1 s, and fail as trimmed after 5 s as before. Without the partition they stay live.
