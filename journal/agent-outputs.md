# The agent's outputs: OPA, files and local reads

**Problem.** A confirmation ended at the replica. With OPA and Traefik behind a replica that was cut off, a revocation succeeded and both still allowed
the request 30 s later. On a healthy network, Traefik allowed it for up to 1.9 s after each confirmation. I19 requires that the agent acknowledges only what its consumers have activated.

## OPA gets snapshots by default

The plan was deltas, which cost OPA 3 ms where a snapshot costs about 60 ms for each MB. They were built first. The test of 200 revocations then found a rule with a `default` undefined, twice in 92 revocations.

The cause is in OPA 1.22.4. For a delta, the bundle plugin takes the manager's live compiler, and `compileModules` runs `Compile` on it while queries use it. A snapshot gets a new compiler.
With `allow if not deny`, a banned user, and 27 writes a second to another key for 25 s:

| Bundles | Queries | Denied | Undefined | **Allowed** |
|---|---|---|---|---|
| Deltas | 42,679 | 37,554 | 5,090 | 35 |
| Snapshots | 16,021 | 16,021 | 0 | 0 |

No shape of a delta avoids that, and the renewals of the validity time would be deltas too. So `--opa-deltas` was off, until [K850](bugs/K850-delta-bundles-allow-a-banned-user.md) removed it, and `TestOPADecidesRightWhileItsDataChanges` guards the default. No other release of OPA was tried.

## Which OPAs exist

A poll has no identity, `labels.id` changes with each start, and an OPA that is in backoff after the agent's restart is invisible.

| Option | Why not, or why |
|---|---|
| Consumers by `labels.id` | It cannot connect a bundle in flight with a report. A first bundle from before a revocation could be activated after its confirmation |
| A required `--opa-count` | Forgetting it would give false confirmations. It remains as an override |
| Forget a missing OPA after its validity time | That is true only if each rule uses `data.tidemark.valid` |
| The count in the data directory | A container that restarts has none |
| **An ID in the ETag and the revision, and the count in the agent's row** | Chosen. A new OPA gets its first bundle once the journal counts it. [A later decision](agent-proofs.md) says when it replaces another |

The price is that a replacement which overlaps the old OPA raises the count for good, until `--opa-count` sets it. The reason in each failed confirmation names that flag.

A caller without OPA's `User-Agent` is not waited for until it reports, so `curl` cannot block the fleet. The first version expected `Open Policy Agent`, and the real one sends
`Open-Policy-Agent`. A mock would have hidden that.

| OPA's behaviour | The agent |
|---|---|
| It activates an older bundle | Holds the poll until it has the cursor of the ETag, or of a reported revision |
| With `persist`, it asks for deltas and rejects them | Follows a failed delta with a snapshot |
| An empty patch erases the data | Each patch sets the cursor and the validity time |
| Removing an absent path fails a delta | Computes each delta from the exact base, and removes each subtree once |
| A removal leaves `{}`, which satisfies `data.users[name]` | Removes the highest parent that has become empty |
| It decodes `~1` and `%2F` | Escapes both |
| Each response causes a report of 60 KB, and a report can be lost | Sends at most 40 bundles a second, and status 304 after 1 s without a report |
| It backs off for up to 2 minutes after an error | Never answers it with an error |

A rejected bundle is not renewed. Renewing the last good one would keep the fleet allowing, but its validity time would then no longer say that it has each earlier revocation.

## Files

| Option | Why not, or why |
|---|---|
| Rename each changed file | A reader can see half of a transaction |
| A new tree of hard links for each cursor | The cost follows the number of keys |
| Shared subdirectories as symbolic links | Traefik does not follow them, and a flat prefix is one directory |
| **Four trees in turn, each updated by its own difference** | Chosen. A change costs one write and three links, and since [K837](bugs/K837-manual-change-returns.md) a listing. A tree is renamed before it changes, so a late reader by path gets an error and no mixture |

Traefik's watch stays on the first target of the link, it applies changes up to 2 s late, and it reports no failure. Its API could show a marker, but a request through its router is the direct evidence.
A marker with a fixed name is not enough: a load that began before the switch could read an old file and then the new marker. Traefik lists the directory first, so a new name proves that each file was read after the switch.

## Local reads

The agent implements `api.TidemarkServer` on the mirror, behind a node's admission control and HTTP gateway. It serves no watch, because a mirror that lags skips changes,
and a cache that a watch feeds is the unconfirmed hop that agents exist to remove.

## Measurements

`tidemark-bench agent-cost` and `tidemark-bench agents`, each with `--loss 0.1 --duration 15s`, on 32 cores. [Measured cost](#measured-cost) has the table.

- An agent without consumers used 0.077, 0.088 and 0.128 cores, so T20 is missed. A bare mirror of that size had measured 0.06. The agent was not profiled.
- The p99 of T21 was 1,116, 1,536 and 2,421 ms, over a floor of 195 ms. Each replica had 3 to 5 threads waiting for a core, and a p99 of 921 to 1,072 ms over its own floor.
  So these runs say little about the agents' share. With 220 mirrors, 11 agents, 2 OPAs and 300 writes/s on three shared cores, one run of 67 revocations had a p50 of 238 ms and a p99 of 412 ms.
- After each confirmation the benchmark asks one OPA that holds the key for its cursor. None was behind.

## Measured cost

These are three runs of 15 s on one 32-core machine, at 20,000 writes/s and 0.1% loss, as median (worst). Both commands need `opa` on `PATH`.

`tidemark-bench agent-cost` gives each agent 1% of 2M records of 1 KiB. The targets are 1 s, 0.05 cores and 150 MB.

| Consumer | Ready after | Cores | Memory |
|---|---|---|---|
| Local reads | 0.70 (0.76) s | 0.09 (0.13) | 59 (64) MB |
| OPA | 0.38 (0.44) s | 0.10 (0.17) | 157 (163) MB |
| OPA with `--opa-deltas` | 0.40 (0.50) s | 0.17 (0.21) | 100 (106) MB |
| Files on tmpfs | 1.6 (2.1) s | 0.22 (0.29) | 179 (180) MB |

`tidemark-bench agents` confirms 10 revocations a second beside 10,000 mirrors, 500 agents and 50 OPAs. All 454 were confirmed, with a p99 of 1,536 (2,421) ms.
The target is 500 ms. Those processes overload the one machine: the replicas' own p99 was about 1 s over the floor.
