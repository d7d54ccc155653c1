# When one archive makes another dispensable

## Problem

After [K816](bugs/K816-set-voters-retires-the-history.md)'s first fixes, each remaining voter judged itself: by its own settings, its own listings and four flags.
So lower settings, [a restart](bugs/K1004-unreachable-holder-is-removed.md) or [a disk that was a little too small](bugs/K1003-smaller-disks-lose-history.md) passed the checks.
A strict comparison is no answer. Equal archives end their files at different cursors, and under load each drops its oldest file every second, so one of them always has a change that the others lack.

## The rule

A voter may leave if each change that it may have is outside its own limits, or in an intact file of a running voter that remains (`coverage.Summary.IsCoveredBy`).
Each voter reports the exact spans of its intact and of its damaged files, and its limits. The writer subtracts, and needs evidence for every cursor:

| Question | Answer |
|---|---|
| What may a running voter have? | Its spans, and all later changes |
| What may any other voter have? | Every change, except those that no voter had when all of them answered. Its last report gives only its limits. Without a report it has none |
| What is outside its limits? | What is purged, what has expired on a voter whose `duration` is at least as long, and what precedes as many bytes as it would keep in any voter's archive |
| What does a remaining voter have? | Its intact files, and what it will archive from its store. A damaged file counts only after a merge with every other voter's copy |

An archive that is not full therefore gets no tolerance. A full one gets two files, which is 0.4% of 30 GiB and an eighth of an archive under 1 GiB. If the free space limits it, it gets at least an eighth.
Equal archives are both full or both whole, so they cover each other at any rate of writes and with any lag.

A voter of 0.4.0 reports nothing, so the upgraded voters list its files once a second ([K1048](bugs/K1048-first-upgraded-voter-cannot-be-removed.md)). That shows what it covers.

`--abandon-history` applies only to the leaving voters that are down or run 0.4.0, if there is one. It waived every check before, so an operator who gave up a dead voter's history also lost what the new voters had not copied from the running ones.

### The earlier rule

Each voter reduced its archive to one extent that it required and one that it held. The held extent depended on what other voters had said, such as that they were complete within their own limits.
Three reviews each found a case that the reduction got wrong: [K1043](bugs/K1043-archive-with-a-hole-covers-a-whole-one.md), [K1044](bugs/K1044-K1045-voter-without-a-report-is-removed.md), [K1047](bugs/K1047-dead-voter-blocks-its-removal.md) and [K1074 to K1076](bugs/K1074-K1076-remaining-gaps-in-the-coverage.md).
The extents remain only for the last two uses below, in which a voter judges the size of its own disk.

### The model test

`archive.TestRandomRetirementsLoseNoChangeWithinTheLimits` runs four real archives with unequal limits through damage, partitions, power cuts, stops, erased disks and trims past the archive.
After every step it applies the rule to each voter, with a random set of other leaving voters and, for a stopped voter, any of its earlier reports. It compares the answer with the changes that each archive can read.
At the end it heals the cluster, and requires that each voter may leave. It rejected the first version of this rule, in which any damaged file covered another, and an unfinished file could count as damaged.

400 seeds pass (`-retirement-seeds`). On real processes, `rotate_voters.py` kept all 34,928 saved changes, and the turnover by `bytes` and by `duration` blocked no step, in one run each.

### Uses

The rule has four uses:

| Use | Compares |
|---|---|
| `set-voters`, `remove-voter`, `replace-voter` | Each leaving voter's latest report, even if it is down, with those of the running voters that remain |
| `has history that the others lack` in `admin voters` | The same, for every voter. The runbooks check it before a disk is erased |
| `/readyz?strict` and `verify` on a new disk | Its archive with each listing, if the free space is the cause |
| `lacks space for history` in `admin voters` | The same, on any disk |

## Rejected, on paper

- **Cursors with a tolerance.** A leaving voter whose archive lags has older files than the others for as long as the load lasts. That is the voter which an operator replaces.
- **Only the changes from before the command.** It ends after one turnover, but then also accepts voters whose archives are disabled.
- **Assuming equal or default limits for a voter without a report.** The voter whose history is unique is the one whose limits differ.
- **Comparing the limits.** A restarted voter can have the space and not the files.
- **Failing readiness on every voter that lacks history.** A rolling change of `bytes`, or one enlarged volume, would block all later restarts. A new disk with lower settings is ready for the same reason: they are the operator's statement. The remark still names the last holder.

## Results

These are from the earlier rule. `experiments/history-rotation/unequal_archives.py`, with four voters, one run each. The numbers are the saved changes that the history lacked afterwards.

| Case | Before | With the rule |
|---|---|---|
| All voters exchanged for ones with `duration = "10s"` | 100 of 100 | 0, and it waits for `--abandon-history` |
| Each disk replaced with one that holds three quarters | 136 of 500 | 0, and the first is ready once it is enlarged |
| The holder removed while restarted voters cannot reach it | 300 of 300 | 0, and the removal waits |

Equal archives that turn over under about 9 MB/s of writes blocked no step. The last step replaces a voter that has been dead for 60 s, and succeeded at its first attempt.

| Limit | Turnover | One new disk is ready in | `set-voters` for all four |
|---|---|---|---|
| `bytes`, 128 MiB | 14 s | 11 to 15 s | 20 s |
| `duration`, 15 s | 15 s | 9 to 16 s | 14 s |
| Disks of 800 MiB | 37 s | 28 to 34 s | 61 s |

All voters shared two cores with other work. The last case first blocked, which was [K1005](bugs/K1005-remark-about-space-never-ends.md).

## Limits

- Damage that no read or scrub has found counts as intact.
- A stopped voter's limits are those of its last report to this writer. If it was restarted with higher ones and stopped again, all while cut off from that writer, the excess is not protected.
- The answers that make a change absent are not simultaneous, and omit files that could not be read at a start. A later round corrects them.
- A voter that starts on an empty directory, as on a volume that is not mounted, is a voter with a new disk. The history on the other volume belongs to no voter from then on.
- Reports are kept in memory. A writer that has started after a voter went down knows nothing of that voter's limits. If the others have dropped any change, its removal needs `--abandon-history`, as does that of a voter of 0.4.0.
  Saving the limits in the membership would avoid that, at the cost of a change of the format. The flag now loses only what that voter alone had.
- A voter that dies before it has loaded its files has reported its `bytes`, and not its free space. Nothing else is known then, so others that their disks limit need the flag.
- A dead voter's last report blocks its replacement if the others now hold less than it could, as when their free space has shrunk. That needs `--abandon-history`.
- Sizes are compared in bytes, and files of the same changes differ a little among voters.
