# What the redesign deleted

## Problem
A round of fixes grew the product by 42%, and at least 30 of its 359 bugs came from an earlier fix. A review named nine mechanisms to replace, and estimated that this would save 4,550 lines.
The goal was to delete at least 3,500 lines of product code.

## Method
Product code is every Go file except tests, generated code, `test`, `examples`, `experiments`, `cmd/tidemark-bench`, `internal/testing` and `internal/dev`, which was a part of `internal/testing` in cfa861c.
Each commit's lines, comments included, are compared with its parent's as a multiset, without regard to indentation. So a line that has only moved is not counted, and an edited line counts as both deleted and added.

## Result
| Mechanism | Commits | Deleted | Added | Net | Estimate |
|---|---|---|---|---|---|
| [Twelve predicates, and `--serve-stale`](serving-state.md) | 002a09d, 48cc33f, 099550a | 820 | 570 | -250 | -600 |
| [Rows that are compared by value](versioned-rows.md) | a619115, 24bf782, d3a3e16 | 316 | 502 | +186 | -400 |
| [Running in format versions 1 and 2](format-version-4.md) | 129c2c6, 0d61c3e, dc487fd, 67b5deb | 454 | 167 | -287 | -900 |
| [Detecting a restore by addresses](lineage.md) | 97b91e9, 7bfa254, dea8509 | 191 | 262 | +71 | -450 |
| [An archive layout for each voter](history-files.md) | e9009a2, 7de164d | 513 | 1,244 | +731 | -400 |
| [Two writers in a migration](etcd-migration.md) | 0f9378e | 956 | 222 | -734 | -800 |
| [The client's inference of health](client-chunks.md) | d8a0a22 | 337 | 353 | +16 | -500 |
| [Three backup algorithms](backup.md) | dd660fe, d5fd3bc | 476 | 433 | -43 | -500 |
| [Four decoders of a batch](change-set.md) | b9bcf80 | 74 | 244 | +170 | |
| **These together** | | **4,137** | **3,997** | **-140** | **-4,550** |
| Everything from cfa861c to f70c4e4 | | 3,971 | 7,043 | +3,072 | |

The last row compares the two ends, so it omits each line that one commit deleted and another added.

**The goal is met only as a count of deleted lines. The product did not shrink.** The replacements are as long as the mechanisms, and joint consensus, the rules for a reverted voter and
service identities took it from 67,675 to 70,747 lines.

## Wrong guesses
The estimates left out what a replacement needs. The commits also hold features and fixes that the count does not separate: the verification and repair of the archive,
prefix locks, keyed refusals, the archive's throttle, and three fixes of the etcd API.

## What stays
- The store still tests for format version 1 in five places outside its decoders. It opens such data before a writer has converted it, and its journal then holds batches of that version until they are trimmed.
- `access.Policy.IsInJournal` is false on every node with an empty store, until it has the first grants.
- The method `SubscribeBackup` keeps its name, because nodes of 0.3.0 call it during a rolling upgrade.

## Programs of the previous release
The two examples of cfa861c and the Go fragments of its manual were built in a module of their own, and ran against `tidemark dev`.
A comparison of `go doc -all` shows one removal from `client` and none from `embed`: the option `RejectExpired`, which the changelog names.
