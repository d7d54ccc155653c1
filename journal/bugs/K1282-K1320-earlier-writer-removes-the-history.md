# K1282, K1320: a writer of 0.4.0 removes the only holder of the history

**Found by** a reviewer of the fixes of lost history, on 42638b11 (K1282), and while fixing that (K1320). bde1430 has no check at all.

**How it showed.** Three of four voters were upgraded, the writer was not, and one upgraded voter had a larger `[history] bytes`. The new `remove-voter` exited 0 without `--abandon-history`, and 73 to 82 of 100 saved changes were lost.
In K1320 an upgraded writer had begun the removal, and was waiting for the history. After a handover, a voter of 0.4.0 completed it.

**Cause.** Only the writer checks, and a writer of 0.4.0 does not.

**Fix of K1282.** `MembershipVersion`, which the CLI reads before each attempt, has the new field `checks_history`. Without it and without the flag, `remove-voter`, `set-voters` and `replace-voter` send no removal to that voter.
They try the other voters, and refuse at the writer. Additions, and the removal of a learner, still go to any writer.

**Fix of K1320.** Beside a voter that has reported an earlier release, the writer begins a removal only if it would not have to wait for the history.

**Cost.** While the writer runs 0.4.0, the new CLI replaces even a dead voter only with the flag. In a mixed cluster, `set-voters` cannot wait for new voters to copy the history: add them first.

**Limits.** The CLI of 0.4.0 asks for no check. A voter of 0.4.0 that the writer has never heard from, or that joins during the change, is not counted.

**Tests.** `cli.TestRemovalIsNotSentToAWriterThatDoesNotCheckTheHistory` and `consensus.TestRemovalThatMustWaitIsRefusedBesideAVoterOfThePreviousRelease`.

**The reviewer's leads, not followed.**

- In a mixed cluster, a waiting command can take its advice from a voter of 0.4.0, and then says only "repeat the command to wait for it".
- By reading, `listAbandonedNames` does not count a running voter with a failed disk as down, so the flag then applies to all leaving voters ([K1180](K1180-abandon-history-waives-every-check.md)). So does a repeat of the command after the dead voter has returned.
- By reading, a file that is larger than any in a dead voter's last report can block its replacement when the others drop that file. That needs a large delete, and `bytes` of 1 GiB or more.
