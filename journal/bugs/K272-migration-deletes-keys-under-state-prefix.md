# K272: a migration deletes other keys under its state prefix

**Found by** an independent model tester of the operator's tools.

**How it showed.** With `--state-prefix team`, no prefix and `--overwrite`, the keys under `team/` were deleted, although keys under the state prefix are neither copied nor compared.

**Cause.** The end of a copy deletes the prefix of its chunk logs. Only a run without `--overwrite` read those keys, and it checked only their size.

**Fix.** Every run first requires that each key there has a chunk log's name and size, and otherwise stops and names it. It has written nothing by then.
A key that someone created there during the run was still deleted, so the names of chunk logs now start with a fixed marker, and only those are deleted. Build a0f2878 reads such logs too.

**Second fix.** A run that finished a copy with an earlier build's chunk logs still deleted the whole prefix, since their names have nothing in common and can exceed one transaction. A second model reader noted that it can refuse the latter case.
The run now deletes those logs by name. If there are more than 998, it writes nothing, and the earlier build must finish that copy. Deleting them in several transactions was rejected on paper: after a crash, the keys of a deleted log would count as Tidemark's own.
The tests are `cli/migration.TestKeyCreatedWhileAnEarlierReleasesCopyIsFinishedIsNotDeleted`, with a mutation, and `TestEarlierReleasesChunkLogsMustFitOneTransaction`.
With real processes and a copy that a0f2878 began, the key was deleted before the fix, and stays after it.

**Test.** `cli/migration.TestOtherKeysUnderTheStatePrefixAreNotDeleted` and `cli/migration.TestKeyCreatedUnderTheStatePrefixDuringACopyIsNotDeleted`, with mutations.
With real processes, a key that existed before the run and one created during it were deleted before the fixes, and stay after them. A copy interrupted under a0f2878 was finished by this build, and the reverse, and no chunk log remained.
