# K164: a different write under a refused write's request ID gets that write's refusal

## Found by
Two independent model testers, of the clients and of the core. A create of an absent key got `condition_failed`, because a create of an existing key had used its ID. Release 0.2.0 answers `request_id_reused`.

## Cause
The fingerprint of a refused write covers no key and no value, so that it [reveals neither](../request-ids.md).

## First fix, in 0.3.0
Partial, in two parts. Nothing new enters the journal.

The writer keeps the keyed fingerprint of each refused write in memory: at least the latest 65,536 with a cursor, and as many without one. While it has that, the answer is exact.
A second reader proposed this, after the first had considered only records that survive a failover.

Otherwise, before the writer repeats a failed condition or an absent key, it checks the new write against its saved state at the first attempt's cursor. If that write would not have been refused so, the ID is reused.

## What remained
After a failover or an eviction, a write of the same shape still gets the first refusal if that refusal is true for it too, if it has a condition on a range, if the cursor is trimmed or unsaved, or if the refusal has another cause, such as `not_integer`.
It is refused in each case.

A write that is resent as a close request, after a failed sync, has no transaction. It then gets the first refusal whatever its shape: a model tester of the clients once saw `condition_failed` for an unconditional write.
The close request has the keyed fingerprint, which the writer now compares while it has the first one. `TestCloseRequestOfAnotherWriteUnderARefusedIDIsReported` shows that, and was expected to fail after a failover. This case was reproduced only in that test.

Two refused writes of one shape leave the same journal, and a new writer has only the journal. So it must give a true retry and the other write the same answer, unless the data separates them. These ways around that fail:

| Option | Why not |
|---|---|
| A fingerprint of the keys in the journal | Every node has the fingerprint's key, so it could test guesses of a refused key or value. And released writers of format version 3 compare the shape's fingerprint, so after a failover to one, a true retry would get `request_id_reused` |
| Withholding the code where it may be another write's | A true retry after a failover, which is what IDs are for, would no longer get its first outcome |
| Executing the new write at the first cursor | It cannot separate two writes that have the same refusal, and needs the leases of that cursor, which the store does not keep |
| Sending the writer's fingerprints to the other voters | It needs a second replicated log, and a restart of all voters would still lose it |

A further model reader checked the refusals: answering `request_id_reused` or `unknown` whenever the keyed fingerprint is gone denies a true retry its first outcome. No fix is left to try within format version 3.

## Cost
Up to about 10 MB on the writer, and one map insertion for each refused write. One lookup in the index for each condition of a repeated, refused write that the writer no longer has.
Whoever can write under a client's name and knows its request ID can test one guess of the refused write with each request, as it can for a saved one.

## Test
`sequencer.TestReusedIDOfARefusedIncrementIsReported` and `TestReusedIDDoesNotRepeatARefusalThatIsFalseForItsWrite`, with a mutation each. `TestReusedIDOfARefusedIncrementIsReportedAfterAFailover` was expected to fail.
With real processes, an increment of another key under a refused increment's ID got `not_integer` before the fix, and now gets `request_id_reused`. A true retry gets `not_integer`, also after a failover.

## Final fix
In format version 4 the journal holds a refused write's whole fingerprint, keyed with a secret that only the voters have. A new writer can therefore compare it, and a replica cannot test guesses.
The writer's cache is removed. In format version 3, or if the writer lacks the secret, a retry of a refused write is `unknown`. The secret is not rotated when a voter is removed.

`TestReusedIDOfARefusedIncrementIsReportedAfterAFailover` and `TestCloseRequestOfAnotherWriteUnderARefusedIDIsReported` are ordinary tests now. `TestWriterWithoutTheSecretAnswersUnknown` and `TestFormatVersion3KeepsOnlyTheShapeOfARefusal` are new.
`TestRefusalCacheIsBoundedAndKeepsTheLatestUseOfAnID` was deleted with the cache. `TestRefusedEntryIsTheSameForEveryKeyAndValue` now excludes the fingerprint, which `TestFingerprintOfARefusalDependsOnTheSecret` covers.
