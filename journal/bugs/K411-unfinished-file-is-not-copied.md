# K411: a new voter waited up to 10 minutes for the newest history

**Found by** reading the first version of [copying whole files](../history-files.md) against a change of the voters. No release had it.

**Cause.** Only finished files are copied, and a quiet voter finishes one after 10 minutes. Replacing every voter within that time would have lost those changes.
The check with real processes missed it, because its short retention ended each file after 5 s.

**Fix.** A voter finishes its newest file when another one asks for any of its changes.

**Test.** `archive.TestSourceFinishesItsNewestFileForAVoterThatLacksItsChanges`, with a mutation.
