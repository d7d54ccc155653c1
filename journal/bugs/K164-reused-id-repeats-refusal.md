# K164: a different write under a refused write's request ID gets that write's refusal

## Found by
Two independent model testers, of the clients and of the core. A create of an absent key got `condition_failed`, because a create of an existing key had used its ID. Release 0.2.0 answers `request_id_reused`.

## Cause
The fingerprint of a refused write covers no key and no value, so that it [reveals neither](../request-ids.md).

## Fix
Partial. Before the writer repeats a failed condition or an absent key, it checks the new write against its saved state at the first attempt's cursor. If that write would not have been refused so, the ID is reused.
Nothing new enters the journal.

A write of the same shape still gets the first refusal if that refusal is true for it too, if it has a condition on a range, if the cursor is trimmed or unsaved, or if the refusal has another cause, such as `not_integer`.
It is refused in each case. Telling all of them apart needs a record of the refused keys that survives a failover, and the journal, which every node reads, is the only such record.

The rest was examined again, on paper. A fingerprint of the keys would not change how batches apply, but fails twice. Every node has the fingerprint's key, so it could test
guesses of a refused key or value. And released writers of format version 3 compare the shape's fingerprint, so after a failover to one, a true retry would get `request_id_reused`.
Executing the new write at the first cursor cannot separate two writes that have the same refusal, and needs the leases of that cursor, which the store does not keep.

## Cost
One lookup in the index for each condition of a repeated, refused write.

## Test
`sequencer.TestReusedIDDoesNotRepeatARefusalThatIsFalseForItsWrite`, with a mutation. `TestReusedIDOfARefusedIncrementIsReported` is expected to fail. The first tester's case with real processes passes.
