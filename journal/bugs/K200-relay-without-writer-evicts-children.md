# K200: a relay without a path to the writer gets its healthy children marked for eviction

## Found by
An independent model tester of the clients. The children were stale for about 200 ms every 5 s, which release 0.2.0 was not, and confirmations failed.

## Cause
A child reported only through its parent. The writer marked it, and it registered again, but kept the same path. It was also stale from the moment of the mark, although confirmations still waited for it.

## Fix
A member that is marked although it kept reporting sends its reports itself for 15 minutes. One that was paused or cut off keeps its parent, so a healed region does not flood the voters.

That alone left one stale read for each child. So a marked member now turns stale 3 s after its last proof. No proof counts after the mark, and a member expires at least 3.03 s after it. Staleness bounds use the same rule.

That still let the relay itself expire, and refuse the keys with a bound, although it had every write. Its reports do reach the other voters.
So before each heartbeat the writer asks them about the members that missed the last one, and counts silence from the latest report to any voter.
Taking their word for the position too was rejected: a voter's key could then decide a confirmation for any replica.

## Cost
While a member is overdue, the writer opens one connection a second to each other voter. A confirmation that is called on the writer fails and names such a relay,
as on any node that the relay cannot reach; before, it succeeded and reported the relay as expired. Children whose relay reaches no voter connect to each voter.

## Test
`roster.TestChildBypassesAParentThatLosesItsReports`, `TestChildThatWasPausedKeepsReportingToItsParent` and `TestChildStaysLiveAfterItsMarkUntilItsProofExpires`, and a mutation of the 3 s.
With real processes, none of 800 reads was stale and the confirmation succeeded, with and without a bound of 5 s.

For the relay: `node.TestRelayThatReceivesTheJournalStaysLiveWithoutAPathToTheWriter`, `roster.TestMemberThatReportsOnlyToAFollowerIsNeitherEvictedNorConfirmed` and
`TestFollowerDoesNotDelayTheExpiryOfASilentMember`, with a mutation. With real processes and a blackhole route, it answered 40 of 40 reads of a key with a bound, and 5 before the fix.
Once killed, it expired within 9 s.

## A relay that has already expired
An independent model tester saw one stay fenced after it could reach the other voters again, because only the writer took a registration.

If no writer answers, a replica that was registered before now sends its registration to one random other voter, which submits it. The writer trusts a voter with every entry,
so that voter applies the writer's rule for replicas itself, and makes the update depend on the rows that it has read. A check on the writer alone would be missing in a rolling upgrade.
Restoring the entry from the relay's reports was rejected: a fenced member has no row left, and only the member can adopt a changed bound.

It costs one new call between nodes, which earlier voters do not implement. A node that starts still needs the writer, for its first barrier.

The tests are `node.TestExpiredRelayRegistersAgainWithoutAPathToTheWriter` and `TestVoterForwardsOnlyTheCallersOwnRegistration`, each with a mutation.
With real processes, a relay was cut off from all voters for 18 s, and then only from the writer. It answered a key with a bound after 7 s, with a bound for a prefix or for all keys.
Before the fix it still refused the prefix after 45 s.
