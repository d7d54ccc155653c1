# Identities that services already have

## Problem
A SPIFFE certificate was refused, because it has no organizational unit. All grants were one row of at most 4 MiB, which only a full administrator could replace,
so of ten teams that were added at once, nine were refused. Each change made every node decode all grants.

## Decisions
| Question | Choice | Rejected |
|---|---|---|
| A certificate with both a role and a SPIFFE ID | Keeps its common name, unless it is a client's and has none | The ID: it would rename existing clients |
| What a clients' CA may sign | Clients, and only of its own trust domain if it has one | A setting for each trust domain: the CA's certificate already names it |
| When a client reloads | At each handshake | A polling goroutine: only a handshake uses the result |
| Concurrent changes | The writer evaluates each edit in order | A conditional write of the row: edits of one grant would conflict |
| The lookup | In the cluster state's B-tree, on encoded rows | A hash map: each change would copy it, or it would need locks and versions |
| Templates | Their own table and a trie, rebuilt only when one changes | Matching each in turn: every check would cost their number |
| A variable in a prefix | A whole segment, followed by a slash | Anywhere: `svc/{name}` gives `bill` the keys of `billing`, and `{a}-{b}/` has collisions |
| Saved grants with `*` or braces | Stay literal, and are shown with `literal = true` | An escape character: it would change the meaning of other saved text |
| A large `apply` | Steps of 1,000 rows, each conditional on a digest of all grants | One write: 200,000 rows exceed a request, and would stall the writer |
| A replica's clients | One row for each pair, and no list means every caller | One list for each replica: two grants would widen each other |
| The audit trail | An entry for each grant, in the batch of its change. Three categories keep 2 MiB each | The history archive: it is optional, and holds only keys. One list: a manager displaced revocations. A refusal while the list is full: one manager would block all |
| A manager's calls | Refused before the request is read unless the client manages a prefix, and then limited like any client's | The exemption of calls between nodes: it has no limits |
| The cost of a check | A connection keeps its identity and its rights until the policy changes | A cache of names on each node: it needs a bound, and a replica can claim any name |

`apply` now downloads the grants to compute the difference, so `TestApplyDownloadsNoGrants` is deleted. A cluster of format version 3 keeps the single list and its nonce.

## Figures
The tests are in `test/service_identities_test.go`, and ran with `-full`. Their three voters and one replica share a process, without injected delay.

### Certificates
One run each, on three cores of a busy machine.

| Test | Result |
|---|---|
| `TestOneTemplateSeparatesEveryService` | Each of 80,000 SPIFFE certificates listed its own prefix over HTTP, and was denied its neighbor's, in 286 s |
| `TestClientsOutliveTheirCertificates` | Ten minutes on certificates of 60 s, with no failed call and no gap. The client with files made 41,415 puts, gets and events, and the one with a mock Workload API 41,425 |

### 200,000 grants
Six runs on an idle machine with 32 AMD EPYC cores. `TestConcurrentChangesAmongManyGrantsSucceed` measures one other client, which writes in a loop.

| Phase | Duration | Writes | p99 | Slowest |
|---|---|---|---|---|
| Idle | 1 s | 369 to 476 | 2.9 to 4.2 ms | 5.9 to 10.9 ms |
| `apply` of all grants | 8.3 to 9.5 s | 1,900 to 2,025 | 18.7 to 29.3 ms | 39 to 71 ms |
| 100 concurrent changes, all saved | 66 to 100 ms | 6 to 27 | the slowest | 11.5 to 29.0 ms |

The target is a rise of p99 by at most 25 ms, and no write over 250 ms. Each phase missed the first in one of six runs: `apply` with 25.1 ms, and the changes with 26.1 ms.
On three cores of a busy machine, the slowest writes took 315 ms and 79 ms.

`BenchmarkCheckCall` in `internal/serving/auth` checks a read for a random one of 80,000 connections:

| | Idle machine, six runs | Busy machine, six runs |
|---|---|---|
| A connection's first call after a change of the policy | 2.2 to 3.2 µs | 4.8 to 5.8 µs |
| Its later calls | 0.55 to 0.82 µs | 0.95 to 1.1 µs |

Before connections kept their rights, every unary call paid for the lookup and also parsed its certificate: 11 to 12 µs on the busy machine.
The target of 1 µs is still missed by each lookup: in that first call, in each HTTP request, and on the writer whenever the client differs from that of the previous write.

### Certificates and grants of cfa861c
Three voters and a replica of cfa861c, as processes, had its certificates, a revocation, and grants with `svc/*`, `{a}` and a replica's `read` list. Its CLI made 44 reads and writes as four clients.
Each had the same exit status with one voter upgraded, with all nodes upgraded, after `admin upgrade`, and after applying the output of `show`.
The same cluster then served reads, writes and a manager's commands to the CLI with `--workload-api`, a mock API on a Unix socket, and a clients' CA. No real SPIRE agent has been tried.

## Wrong guesses
- Delegation was written as a rule of the role check, and never worked: an earlier check refused every client on the services between nodes. A manager could not wait for the fleet either.
- A clients' CA seemed confined by looking at the root of each chain ([K480](bugs/K480-nested-client-ca-signs-for-any-role.md)).
