# Results of the longer test runs

CI does not run these. [Testing](../docs/testing.md) has their commands.

| Check | Commit | Result |
|---|---|---|
| [Independent check](independent-check.md) of mirrors, agents and OPA, with TLS, edits, changes of the voters and upgrades | Six, up to 3bbda08 | No violation in 514,386 saved writes under 1,068 faults, at a few hundred writes a second |
| 100,000 new seeds with a reverted voter | 9f2da21 | No lost write or wrong answer. [Eight failed](simulator.md#a-seventh-run-with-reverts), through three bugs of availability and two wrong checks, which are fixed |
| `go run ./test/mutation` | 8b812ca | 692 of 705 were caught. The other 13 are caught [after repairs](test-changes.md#thirteen-mutations-that-were-not-caught), as is each mutation that was added later |
| `test/upstream/run` | 8b812ca | 306 of 315 tests (97.1%) pass. The others meet [known differences](../test/upstream/exceptions.txt) |

`go test ./test -full` has no result on this release, and of the large exhaustive searches only the one with reverts has one: it passes.
