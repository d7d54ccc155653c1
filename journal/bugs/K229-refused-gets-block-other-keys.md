# K229: gets of a prefix with a staleness bound block the Go client's other gets

**Found by** an independent model tester of the clients.

**How it showed.** A partitioned node refused `access/`, which one client read 200 times a second. About 270 of its 300 gets of another key timed out.

**Cause.** A get that its stream cannot answer is retried alone until its context ends. It held one of 256 slots all that time, and the stream's receive loop waited for a free one.

**Fix.** A get releases its slot after its first attempt.

**Cost.** More refused gets polled the node at once, each about 20 times a second, which caused K267.

**Test.** `client.TestGetsOfAnUnavailableKeyDoNotBlockOtherKeys`.

## Retries that get no answer

The stream still waited while the node left 256 first attempts unanswered, as it can for a corrupt value, and once 65,536 gets were being retried.

**Fix.** `Get` now retries in its caller's goroutine, which waits for a slot there. It never holds up the stream, and takes no further memory.
`client.TestUnansweredRetriesOfGetDoNotBlockOtherKeys` shows it. In the real-process case none of 300 gets timed out.

**What remains.** `GetAsync` has no goroutine of the caller's, so both limits still hold up its stream. With bounded memory, the alternative is to fail a get that is
promised a retry until its context ends. That would also fail gets on a node that only lags, where waiting is right. `TestUnansweredRetriesOfGetAsyncDoNotBlockOtherKeys` is expected to fail.
A get that follows a failed key in the same batch is retried too, and so needs one of the 256 slots.

There is no mutation, since these rules decide only when a get is answered, and not its result.

## The rest

The wait for a slot moved from the stream into the retry's own goroutine, and a slot is released after 500 ms. At 65,536 retries `GetAsync` itself
blocks, as it does when its queue is full, while the stream and `Get` continue. `TestUnansweredRetriesOfGetAsyncDoNotBlockOtherKeys` now passes.
