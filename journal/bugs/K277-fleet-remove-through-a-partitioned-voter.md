# K277: `fleet remove` removes a live node that one voter cannot reach

**Found by** a model fixer of the core, who reproduced a lead of an earlier review.

**How it showed.** The link between a replica and the first voter was cut. The replica stayed live through the other voters, and `fleet` listed it so.
`fleet remove NAME` and `fleet remove --silent-for 10s` both removed it. Confirmations do not wait for such a node until it has seen its removal and registered again.

**Cause.** The voter that took the call consulted only its own reports and its own probe. Evictions already asked the other voters.

**Fix.** Before it takes a member for silent, the voter asks the other voters how long that member has been silent there, and uses the latest report.
The existing rule then applies: the command waits until the member is silent, or has sent a report that is certainly later than the request.

**Rejected.** Refusing every member that another voter has heard within 3 s would refuse a hook that runs just after its machine has stopped.
Failing while a voter does not answer would stop removals during the loss of a region, when they are needed most. So a node that reports only to such a voter counts as cut off.
So does an expired node, whose reports no voter records, if the called voter cannot probe it. Its reads are marked stale.

**Cost.** One more call to each voter, and up to 4 s while one does not answer.

**Test.** `roster.TestMemberThatReportsOnlyToAnotherVoterIsNotRemoved`, with a mutation.

**Real processes.** Both commands removed the replica before the fix, and neither does after it. It is still removed right after a SIGKILL. With a paused voter the refusal took 8 s. One run each.
