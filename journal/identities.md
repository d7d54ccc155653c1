# Identities that services already have

## Problem
A SPIFFE certificate was refused, because it has no organizational unit. All grants were one row of at most 4 MiB, which only a full administrator could replace,
so of ten teams that were added at once, nine were refused. Each change made every node decode all grants.

## Decisions
| Question | Choice | Rejected |
|---|---|---|
| A certificate with both a role and a SPIFFE ID | Keeps its common name | The ID: it would rename existing clients |
| What a clients' CA may sign | Clients, and only of its own trust domain if it has one | A setting for each trust domain: the CA's certificate already names it |
| When a client reloads | At each handshake | A polling goroutine: only a handshake uses the result |
| Concurrent changes | The writer evaluates each edit in order | A conditional write of the row: edits of one grant would conflict |
| The lookup | In the cluster state's B-tree, on encoded rows | A hash map: each change would copy it, or it would need locks and versions |
| Templates | Their own table and a trie, rebuilt only when one changes | Matching each in turn: every check would cost their number |
| A variable in a prefix | A whole segment, followed by a slash | Anywhere: `svc/{name}` gives `bill` the keys of `billing`, and `{a}-{b}/` has collisions |
| Saved grants with `*` or braces | Stay literal, and are shown with `literal = true` | An escape character: it would change the meaning of other saved text |
| A large `apply` | Steps of 1,000 rows, each conditional on a digest of all grants | One write: 200,000 rows exceed a request, and would stall the writer |
| A replica's clients | One row for each pair, and no list means every caller | One list for each replica: two grants would widen each other |
| The audit trail | The latest 10,000 entries, in the batch of each change | The history archive: it is optional, and holds only keys |

`apply` now downloads the grants to compute the difference, so `TestApplyDownloadsNoGrants` is deleted. A cluster of format version 3 keeps the single list and its nonce.

## Figures
All are from three cores of a busy machine. `BenchmarkCheckRead` in `internal/model/access`, three runs:

| | 200,000 rows | One template |
|---|---|---|
| A check, once the caller's rights are known | 46 to 55 ns | 29 to 39 ns |
| The lookup of one busy caller's rights | 0.25 to 0.36 µs | 0.55 to 1.0 µs |
| The lookup for a random one of 200,000 callers | 3.0 to 3.4 µs | 1.1 to 1.9 µs |

A stream looks its rights up once for each change of the policy, and a unary call every time. The target of 1 µs holds for the check, and is missed by a random caller's lookup.
