# A newcomer's check

The tester was a model that had written none of the project. It used only the README, `docs/` and the programs' output, at commit 99a27c68, on four shared cores with a warm Go cache.
A model reads and pastes faster than a person, so the times below are mostly those of the commands.

## The README and a revocation in OPA
| Step | From a `file://` clone | From the archive of `scripts/release` |
|---|---|---|
| The README's commands, except `make test` | Each did what its comment says. About 40 s with the build | The same |
| `docs/agents-opa.md`, with OPA 1.22.4 | `true`, `1 of 1 agents confirmed`, `false`. About 1.5 minutes after the clone | The same results |
| A write while OPA is paused | Status 6, naming the agent and its OPA | Status 6 |

The guide's ports 7471 and 8181 were replaced, because the machine was shared. `scripts/release` took 2.6 minutes beside the other steps.

No command of these pages was wrong. These points were unclear or missing:

- Port 7471 is in the guide and also in `deploy/opa/config.yaml`, so another port needs a copy of that file. The guide does not say so.
- The README mentions a release archive, but only `docs/operations.md` says where one comes from.
- The README's `until ls` loop prints an error before it succeeds, and nothing says how to stop its `watch` and `agent`.
- OPA logs an error, `context canceled`, at the guide's `kill`.
- That `kill` removed the agent in four of four runs. Directly after OPA had been paused and resumed, it did so in one of two, and the next confirmation then failed. `docs/agents.md` has the rule.

## The cause of slow writes
A script that the tester did not read injected three faults into `tidemark dev`, under about 15 writes a second. Each answer was written down before the faults were revealed.
The first `tidemark status`, 8 s after the fault, was enough each time.

| Evidence | Answer | Fault | Result |
|---|---|---|---|
| `slow path` from the writer to all four voters in other regions, with 6 to 14% loss. Paths to both us-east voters use TCP. `quorum` is 85 ms, as before | Packet loss between us-east and all other regions, 14% or more | 25% loss there | Found; the rate was too low |
| `quorum` is 292 ms. `starved CPU` for four voters, each about 57 ms late | The CPUs of the voters in us-west and eu-west | Those voters run 20% of the time | Found |
| `quorum` is 808 ms. `slow disk` for four voters, at about 340 ms a sync. The log's `slow writes` agrees | The disks of the voters in us-west and eu-west, about 300 ms | Their disks are delayed by 150 ms, for each write and each sync | Found |

What misled:

- The estimate of the loss ends at 15%, and was still 10% at 7 s after the fault had ended. The starved voters also appeared as slow paths. `docs/monitoring.md` now says both.
- Random loss gave the warning `UDP is throttled`, and some of those warnings remained 30 s after the fault.
- Those warnings name peers by address, or as `127.0.0.1#b7fafed9`, while bottlenecks use node names. They also ran together ([K802](bugs/K802-status-runs-warnings-together.md)).
