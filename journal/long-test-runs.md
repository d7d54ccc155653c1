# Results of the longer test runs

CI does not run these. [Testing](../docs/testing.md) has their commands.

## With format version 5

| Check | Commit | Result |
|---|---|---|
| [The final check](final-check.md) of every promise | Six, up to 966ca531 | No lost write or wrong answer. No record covers 62 of the 166 promises |
| `TestSeeds -seeds 100000 -first-seed 940000000` | 10bfdb47 | No fork, lost write or wrong answer in 133,333 schedules. Two missed the bound on progress: [K1420](bugs/K1420-reordered-extension-delays-elections.md), which is fixed, and [K1421](bugs/K1421-split-vote-waits-for-a-doubled-timeout.md), which is open. The next unused seed is 942000000 |
| `go run ./test/mutation` | 10bfdb47 | 797 of 805 were caught. Five failed to build because the build cache was pruned meanwhile, and were caught when repeated. Three are caught [after repairs](second-reading.md#the-last-changes) |
| `test/upstream/run` | a0056415 | 306 of 315 pass, as on 0.4.0 |
| [The testers' reproductions](reproductions.md#with-format-version-5) | 10bfdb47, and bfeb73db for K891 to K894 | 246 of 251 pass, and so do adapted copies of the other five |
| `go test ./test -full` | b4e463e4 to bfeb73db | Incomplete: see below |
| A rolling upgrade from 0.4.0 with TLS, agents, OPA, mirrors, a backup and load | 966ca531 | None of 10,116 writes was lost, refused or unknown, and all 135 confirmations succeeded |
| Data directories and backups that each of the four releases had made | 966ca531 | All open whole |
| `experiments/history-rotation`, also from 0.4.0 | 10bfdb47 | None of 37,671 and 40,815 changes is missing |

With `-full`, each test ran in its own process on 12 or 16 cores, which other work shared. Of 148 tests, 126 have a result here: 122 passed, 2 need further flags, and two failed.
In `TestWriterSyncFailsDuringBootstrapWithEdits`, with 62 nodes on 12 cores, 10 of 115 stale notices took over 2 s, and no other promise was violated. `TestOverloadIsRefusedWithinAMemoryCap` could offer only 57,000 of the 180,000 writes a second that it requires.

## With format version 4

| Check | Commit | Result |
|---|---|---|
| [Independent check](independent-check.md) of mirrors, agents and OPA, with TLS, edits, changes of the voters and upgrades | Six, up to 3bbda08 | No violation in 514,386 saved writes under 1,068 faults, at a few hundred writes a second |
| 100,000 new seeds with a reverted voter | 9f2da21 | No lost write or wrong answer. [Eight failed](simulator.md#a-seventh-run-with-reverts), through three bugs of availability and two wrong checks, which are fixed |
| `go run ./test/mutation` | 8b812ca | 692 of 705 were caught. The other 13 are caught [after repairs](test-changes.md#thirteen-mutations-that-were-not-caught), as is each mutation that was added later |
| `test/upstream/run` | 8b812ca | 306 of 315 tests (97.1%) pass. The others meet [known differences](../test/upstream/exceptions.txt) |

Of the large exhaustive searches, only the one with reverts has a result: it passes.
