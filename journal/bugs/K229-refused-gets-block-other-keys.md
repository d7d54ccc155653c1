# K229: gets of a prefix with a staleness bound block the Go client's other gets

**Found by** an independent model tester of the clients.

**How it showed.** A partitioned node refused `access/`, which one client read 200 times a second. About 270 of its 300 gets of another key timed out.

**Cause.** A get that its stream cannot answer is retried alone until its context ends. It held one of 256 slots all that time, and the stream's receive loop waited for a free one.

**Fix.** A get releases its slot after its first attempt.

**Cost.** More refused gets poll the node at once, each about 20 times a second, as gets with options already did.

**What remains.** To bound memory, the stream still waits once 65,536 gets are being retried. It also waits while the node leaves 256 first attempts unanswered.

**Test.** `client.TestGetsOfAnUnavailableKeyDoNotBlockOtherKeys`.
