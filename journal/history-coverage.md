# When one archive makes another dispensable

## Problem

After [K816](bugs/K816-set-voters-retires-the-history.md)'s first fixes, each remaining voter judged itself: by its own settings, its own listings and four flags.
So lower settings, [a restart](bugs/K1004-unreachable-holder-is-removed.md) or [a disk that was a little too small](bugs/K1003-smaller-disks-lose-history.md) passed the checks.
A strict comparison is no answer. Equal archives end their files at different cursors, and under load each drops its oldest file every second, so one of them always has a change that the others lack.

## The rule

Each voter reports two extents (`model/coverage`):

- **Required:** its oldest cursor, and the size and the age at which it drops changes itself.
- **Held:** the oldest cursor and the size of the part that lacks nothing which another voter may have, and its `duration` if it lacks only expired changes.

An archive covers another if it has that one's oldest change, or holds as much as one of that one's limits allows.
An archive that is not full therefore gets no tolerance. A full one gets two files, which is 0.4% of 30 GiB and an eighth of an archive under 1 GiB. If the free space limits it, it gets at least an eighth.
Equal archives are both full or both whole, so they cover each other at any rate of writes and with any lag.

A leaving voter without a report is covered only by an archive that has dropped nothing ([K1044](bugs/K1044-K1045-voter-without-a-report-is-removed.md)).
A remaining voter that has the oldest change of a running, leaving voter covers what that one covers ([K1047](bugs/K1047-dead-voter-blocks-its-removal.md)).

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

`experiments/history-rotation/unequal_archives.py`, with four voters, one run each. The numbers are the saved changes that the history lacked afterwards.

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

- A voter of 0.4.0 reports no extents. It covers no other voter ([K1048](bugs/K1048-first-upgraded-voter-cannot-be-removed.md)). A new disk is compared with its files.
- Reports are kept in memory. A writer that has started after a voter went down knows nothing of that voter's archive. If the others have dropped any change, its removal needs `--abandon-history`, as does that of a voter of 0.4.0.
- A dead voter's last report blocks its replacement if the others now hold less than it could, as when their free space has shrunk. That needs `--abandon-history`.
- Sizes are compared in bytes, and files of the same changes differ a little among voters.
