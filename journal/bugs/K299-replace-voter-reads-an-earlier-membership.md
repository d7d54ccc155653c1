# K299: `replace-voter` reports that a concurrent change won, and then takes effect

**Found by** an independent model tester of the fix of K289, which caused it, in nine of ten attempts.

**How it showed.** `replace-voter B C` arrived while `replace-voter A B` was ordered but not saved. It exited with status 1 and "a concurrent change has replaced B", and then replaced B by C.
Likewise, `replace-voter A B` could succeed before it was saved, if the store still showed an earlier replacement of A by B whose reversal was only in the log.

**Cause.** The writer checks the request against its log. The wait read the store, which is behind the log, and took a name that it did not have yet for one that had been replaced.

**Fix.** The wait ignores the store until that has reached the index at which the log ended once the request was accepted.
If the replacement is then missing and the epoch has changed, the outcome is reported as unknown, because the new epoch may have excluded the record that added B.

**Cost.** A repeat of a completed replacement also waits for the batches in flight.

**Test.** `voter.TestReplaceVoterSucceedsOnlyForItsOwnArguments`, in the two cases whose store is behind the log. With real processes, ten of ten second commands exited with status 0.
