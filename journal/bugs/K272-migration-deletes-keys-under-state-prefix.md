# K272: a migration deletes other keys under its state prefix

**Found by** an independent model tester of the operator's tools.

**How it showed.** With `--state-prefix team`, no prefix and `--overwrite`, the keys under `team/` were deleted, although keys under the state prefix are neither copied nor compared.

**Cause.** The end of a copy deletes the prefix of its chunk logs. Only a run without `--overwrite` read those keys, and it checked only their size.

**Fix.** Every run first requires that each key there has a chunk log's name and size, and otherwise stops and names it. It has written nothing by then.
A key that someone creates there during the run is still deleted.

**Test.** `cli/migration.TestOtherKeysUnderTheStatePrefixAreNotDeleted`, with a mutation. With real processes the key was deleted before the fix, and stays after it.
