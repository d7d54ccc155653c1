# K691: `revert --cursor` undoes a later delete

**Found by** an independent model tester.

**How it showed.** A key was deleted at cursor 4, created again at 5, and deleted again at 6. `revert --cursor 4` restored its first value and reported no conflict. So it could restore a grant that was revoked later.

**Cause.** For a key that is absent now, the command asked only whether the change at the cursor was a delete. An absent key has no version, so that delete and a later one looked alike.

**Fix.** It reads the history after the cursor instead, under the common prefix of the absent keys. A key with any change there counts as changed again.

**Test.** `cli.TestRevertOfOneCursorKeepsALaterDeleteOfARecreatedKey`.
