# K469: no cold start was possible after a lost removal of most of the old voters

**Found by** the simulator, at seeds 35185152190346 and 35185152193836 on 4c9dfe6. That is two of about 15,000 seeds with changes of the voters.

**How it showed.** After a power loss on all voters during a change, no writer was ever elected, although every voter ran with its data.

**Cause.** The writer had sealed the record that ends the change, and lost its epoch before that was saved. Its successor began an epoch under the joint record. After the power loss, the outgoing voters
received the first writer's record as an extension of their logs. It has no slot for them, so they reported that they were not intact. The successor had the latest log, and needed an intact majority of the old voters.

**Fix.** An outgoing voter stays intact until it knows that its removal is saved. That replaces the exception which let such a voter pass on its log.

**Test.** `consensus.TestColdStartCountsVotersWhoseRemovalIsLost`. Both seeds pass.
