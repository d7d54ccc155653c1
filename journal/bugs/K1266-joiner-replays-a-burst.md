# K1266: a joiner replays a whole burst instead of taking a snapshot

**Found by** a reviewer of the fix of [K1026](K1026-joiner-outlasts-the-retention.md), on a3565004. It is a regression of that fix.

**How it showed.** A replica joined 15 MB on 8 Mbit/s, while 500 new values of 15 KiB a second were written for 40 s. A minute later it was up to 11,927 cursors behind, with 230 MB to replay. Before that fix it was live within 16 s.

**Cause.** Only the source's spare disk space bounded the joiner's pin, and not the cost of another snapshot.

**Fix.** The pin holds only while the delta log has the joiner's whole backlog within `getMaxReplaySize`. That is the rule by which a complete replica replays. Any other backlog has the ordinary pin of twice the retention.
A cap on the stored bytes was rejected: K1026's edits are a hundred times larger in the store than on the link.

**Result.** The reviewer's script passed in 3 of 3 runs, and failed in 1 of 2 without the fix (3 of 5 for the reviewer).

**Cost.** Under new values, a joiner again has no more retention than in 0.4.0.

**Test.** `subscription.TestSourceRetainsAJoinersBacklogWhileItsDiskHasSpace`.
