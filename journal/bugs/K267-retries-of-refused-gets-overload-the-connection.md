# K267: from about 5,000 refused gets, the Go client's gets of other keys time out

**Found by** an independent model tester of the fix of K229.

**How it showed.** A partitioned node refused a prefix that one client read 3,000 times a second, with a timeout of 30 s. 192 of its 300 gets of another key exceeded 500 ms.

**Cause.** Each refused read was repeated every 50 ms, so 5,000 made 100,000 calls a second. A get that shared a batch with a refused key became a unary call behind those.

**Fix.** From its second retry, a unary read waits 0.5 ms for each read that is waiting, and at least 50 ms. That is about 2,000 retries a second in all.
A retry that succeeds, or the end of the session, ends every such wait, so recovery is not delayed. Up to 100 waiting reads behave as before.

**Rejected.** Exponential backoff for each read would delay the recovery of a lone read, and its total rate would still grow with the load.

**Cost.** While thousands of reads are refused, another read that fails twice waits as long as they do.

**Test.** `client.TestRefusedReadsAreRetriedAtALimitedRate`. With real processes none of the 300 gets timed out, at 2,000 and at 3,000 refused gets a second.
