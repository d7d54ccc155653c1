# K224: a diverged voter never exits, and with `serve_stale` keeps serving its history

**Found by** an independent model tester of the core. Two of three voters are put back from older copies and forced. The third returns, runs on, and answers with a value that the journal lacks.

**Cause.** Only the voter with the greater watermark could detect the conflict. It then ignored the other's reports, so the writer shipped no batch, and only a shipped batch made a follower halt.
An exit with `ErrDiverged` did not forbid the next stale start either (K190, for voters).

**Fix.**

- A report to a rejected peer has as its `Base` the saved position at that peer's watermark index. Voters compare `Base` as well as `Watermark` with their own saved history. Both are saved positions, so an old report cannot halt a correct voter.
- A saved position before the retained log conflicts if its epoch is later than that of the log's base.
- A voter without a writer halts on a conflict with a writer that has saved a batch of its epoch and counts no fewer replacements. So two working clusters do not halt each other.
- That exit forbids a stale start.

**Rejected.** Shipping one batch to the rejected voter: it ignores the batch if its own epoch is higher.

**Wrong guess.** The first node test passed without the fix, because the voter had never run with `serve_stale` before. It now shows a stale start first.

**Cost.** No change of format or message.

**Limit.** With `serve_stale`, the voter answers, marked stale, from its start until an election timeout after it has met the writer. If the writer runs an earlier release, a voter with the shorter journal still runs on.

That limit breaks no promise. Journals diverge only outside the fault model, where the manual promises that a node which finds a different history stops and says why, and it does.
The answers show writes that were saved in the voter's own history, and are marked stale. They are the answers that `serve_stale` gives for any length of time while the voter is cut off, so halting 600 ms
sooner would give a client no guarantee. The wait is needed because a conflict does not show which side is wrong: a voter that has just started may yet hear from its own writer.

**Tests.** `consensus.TestDivergedVoterHaltsOnContactWithTheWriter` and `node.TestDivergedVoterServesNoStaleReadAfterARestart`, with three mutations.

**Real processes.** The voter exits with `journals have diverged`, and refuses reads after an isolated restart.
