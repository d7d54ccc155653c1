# K381: a reverted writer makes a stale follower live

**Found by** the model that wrote the [rules for a reverted voter](../reverted-voter.md), by reading.

**Symptom.** A follower that was cut off takes itself to be current when it reaches a writer whose memory and clock were restored.

**Cause.** It dated its proof by the lag that the writer reported.

**Fix.** The writer echoes the follower's last report from before it sealed a batch that is now saved. The follower uses only its own clock.

**Test.** `consensus.TestRevertedWriterMakesNoFollowerLive`, with a mutation.
