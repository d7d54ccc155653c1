# K235: a list on an embedded replica loses its stale mark

## Found by
An independent model tester of the clients, from the code. With three paused voters, the first page of a list was stale. Once they resumed, the later pages showed the same cursor without the mark.

## Cause
That of [K57](K057-list-drops-stale-mark.md): a live node serves an exact cursor without a mark. That fix covered only the Go client.

## Fix
In `embed.Replica.List` too, every page after a stale one is stale.

## Cost
None.

## Test
`embed.TestListThatBeginsOnAStaleReplicaStaysStale`, which fails without the fix. With real processes all three pages are now stale.
