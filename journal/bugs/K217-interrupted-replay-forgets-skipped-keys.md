# K217: after an interrupted replay, a migration briefly undoes a change that was made in Tidemark

**Found by** an independent model tester of the migration, with real processes.

**How it showed.** A key was set to `deny` in Tidemark, and went through `deny`, `allow` and `deny` in etcd. After a SIGTERM during the replay, the next run wrote `allow`,
which was visible at three cursors. The final state was right.

**Cause.** `replayPlan.skippedKeys` exists only in memory. The next run compares both sides at the revision where the replay stopped.
If they are equal there, the key counts as a copy, and etcd's later changes are replayed.

**Fix.** Before the progress passes a skipped change, the replay saves that key in the conflict log of K193. A key in that log no longer counts as a copy.
Saving all of `skippedKeys` was rejected without a trial: it includes every key that only Tidemark has, which could fill the log.

**Cost.** One more write for each transaction that skips a new key. A replay that must skip over 65,536 keys stops with an error. If etcd changes a logged key
before an interrupted replay has ended, the next run stops and names it.

**Test.** `cli/migration.TestInterruptedReplayStillSkipsKeysThatWereChangedInTidemark`. With real processes and a SIGKILL during the replay,
the key's history had `allow` before the fix, and only `deny` after it.
