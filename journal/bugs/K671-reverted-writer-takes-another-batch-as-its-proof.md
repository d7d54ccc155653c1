# K671: a reverted writer took another batch as a proof that it was current

**Found by** the simulator, at seed 105553896542847 on ef07dfb, after about 85,000 other seeds.

**How it showed.** "I9: voter1 is live 0s after it last applied a batch, and is 2.6s behind." Its reads were not marked stale, and a staleness bound would have counted from too late a time.

**Cause.** A writer's own batch proves, once it is applied, that no later batch was saved when it was sealed. The proof named the batch by epoch and index. A writer that was reverted by 2 s sealed those indexes again,
lost its epoch, and then applied the batches that it had forgotten.

**Fix.** The proof holds the batch's hash, and is dropped once the log lacks that batch.

**Test.** `consensus.TestForgottenBranchProvesNoFreshnessOfARevertedWriter`, with a mutation.
