# The testers' reproductions, after the redesigns

Independent model testers left 149 cases for the bugs up to K374, which run real processes. Format version 4 removed features that some of them need, so all were run again on 9fe1fb5.

136 passed unchanged. The two cases of K368 failed, and pass with [its fix](bugs/K368-host-name-with-several-addresses.md). [K369](bugs/K369-proxy-gets-http1.md) failed then, and has been fixed since.
The other ten cannot finish their setup:

| Case | Needs | Replacement |
|---|---|---|
| K20 | `--start-cursor` beside a right clock | `backup.TestStartCursorFlagReplacesOnlyAClockThatIsBehind` |
| K50, K51 | A client's write under a migrated prefix | `migration.TestOtherClientsCannotWriteUnderThePrefixUntilTheMigrationIsFinished` |
| K64, K65, K66 | This release beside nodes in format version 1 | `test.TestOldFormatIsRefusedWhileItRunsAndConvertsAfterAFullStop` |
| K72 | The same | That test. A copy that starts from 0.3.0 passes |
| K79, K146 | `--serve-stale` | `config.TestServeStaleIsRefusedWithTheUpgradeStep`, `test.TestReplicaThatStartsCutOffAnswersNoRead` |
| K148 | A topology file that has moved | A copy with the new path passes |

Each case ran once, although seven depend on timing and are meant to pass five times.

## With format version 5

The cases now number 251, up to K903. 235 ran on 10bfdb47, five at a time on eight cores, and the 16 of overloads ran one at a time. Five do not fit today's design:

| Case | Needs | Replacement, which passes with and without its trigger |
|---|---|---|
| K77 | `fleet remove replicas-before-restore` before the approval, which [K844](bugs/K844-restore-runbook-order.md) refuses | A copy with those two lines exchanged |
| K832 | A confirmation just after the start of an agent without a directory | `experiments/persisted-opa` |
| K844, K845 | The earlier runbook for a restore | `experiments/restore` |
| K900, `verify` | The earlier runbook for a lost region | `experiments/runbooks/runbooks.py lost-region` |

Of 93 controls from K816 on, that of K832 has the same setup error. One of K872 failed with ten changes of the writer and no failed put, while other work shared its cores. It passed twice on cores of its own.

## The history checker
It records every API under overlapping faults, and shares no code with `tidemark check`. Both sets of runs were on a busy machine, without `--serve-stale`.

| Voters | Seeds | Result |
|---|---|---|
| Three or five, on 504ecb8 | 7101 to 7112 | No violation |
| Six, by a copy of the checker | 7201 to 7206 | Three have no violation. 7203, 7205 and 7206 break only rules of timing, such as a watch that is silent for 2.0 to 3.7 s |

The machine's load average was near 100 during the second set, which can explain those three. They were not repeated on a quiet machine.

## Simulator seeds
| Test | Seeds | Result |
|---|---|---|
| `TestRevertSeeds` | 770000000 to 770001499, 770002000 to 770003499 | Two failures: [K472](bugs/K472-replica-trusts-a-reverted-clock.md) and [K473](bugs/K473-voter-installs-snapshots-for-ever.md). No lost write and no second journal |
| `TestVoterChangeSeeds` | 770001500 to 770001999 | No failure |

These ran on three builds, from f9f4af7 to about 19d8d9c.

## New seeds with reverts and changes of the voters

Half of each range ran as `TestRevertSeeds`, and half as `TestVoterChangeSeeds`. No seed lost a saved write or forked the journal. The next unused seed is 780300000.

| Commit | Seeds | Failures | Faults of the product | Faults of the simulator |
|---|---|---|---|---|
| 600ff07 | 20,000 from 780011000 | 5 | K467 | K464, K466 twice, K468 |
| 4c9dfe6 | 16,000 from 780100000 | 2 | K469 twice | |
| ef07dfb | 92,000 from 780200000 | 14 | K671 | 13, all in [K670](bugs/K670-simulator-false-alarms-after-a-revert.md) |
