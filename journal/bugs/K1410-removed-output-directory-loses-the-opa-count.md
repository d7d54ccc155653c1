# K1410: the removal of an output directory makes an agent forget an OPA

**Found by** a reviewer of the fix of [K1126](K1120-K1121-K1126-K1210-restart-forgets-an-opa.md), by reading. Real processes confirmed it.

**How it showed.** An agent had `--allow-stale` and `--output-dir`, but no `--data-dir`. During an outage an OPA started and was paused, the directory was removed, and the agent restarted. `delete --wait-fleet` then exited with 0.

**Cause.** The count of the OPAs that the journal lacks was only in that directory. The agent restored its other files, and took an absent count for 0. An erased data directory differs: it makes another agent, and the earlier entry fails the confirmations.

**Fix.** A running agent saves the count again. One that starts without the file waits for `--opa-validity` if the journal has any count for it, and creates the file.

**What remains.** The journal has never counted an OPA for the agent, and the directory is removed while the agent is down, or less than a second before. That start equals the agent's first. A directory that is replaced by an older copy is not noticed either.

**Rejected.** Waiting at every start without the file. That is complete, but fails the confirmations for 30 s after the first start of each such agent, also of one that only writes files, as in each new pod.

**Cost.** Such an agent, if it serves OPA, waits for `--opa-validity` after its upgrade from 0.4.0, also with `--opa-count`, and after each start with an empty output directory.

**Tests.** `test.TestRemovalOfTheOutputDirectoryForgetsNoOPA`, `opa.TestRunningAgentSavesALostCountAgain` and `opa.TestAgentThatStartsWithoutItsCountWaitsForTheExpiry`.
`opa.TestRemovalOfTheOutputDirectoryOfAStoppedAgentForgetsNoFirstOPA` is expected to fail.
