# Schemas for prefixes

**Problem.** The truncated value `{"allow": [web` was saved and confirmed by 11 of 11 nodes. A schema must stop that through every API, without work for the writer, whose event loop is the bottleneck.

## Who decides

| Option | Result |
|---|---|
| The writer validates | 20,000 writes/s of 1 KiB would need 1.3 cores with the library alone, and 15 KiB would need 18 |
| The node validates and refuses | A lagging node lets a write escape a new schema, and refuses under a deleted one. It also refuses the retry of a write that was saved before the schema, which breaks I4, and an etcd transaction for a branch that does not run |
| The node validates, and the writer decides | Chosen. A refusal costs a commit |

A forwarded write carries the version of the node's schemas, and the indexes of the puts that violate them. The writer looks at the operations that it ran. If the version is outdated and
a put has a newer schema or a violation, the entry is `OutcomeSchemaChanged`, without the request ID. The node reads that entry from its own journal, so it has the new schema, and validates again.
A change of another prefix causes no second attempt. The journal holds only the index of a refused operation (P2), and the node adds the key, the field and the rule.

**Increments.** Only the writer knows the sum. A condition on the version would starve a hot counter, and a compiled schema on the writer would put a compilation into its loop.
Without `multipleOf`, the result for an integer changes only at a number that the schema names. So `admin schema set` validates one integer between each pair, and the row holds the allowed ranges.

**Puts that keep the value.** The node validates the version that it has. If the writer finds a later one, that was ordered under the same schemas and meets them, so no retry is needed.

**Nested prefixes.** All schemas apply. With "the longest wins", a schema of `policy/web/` would silently switch off that of `policy/`.

## Bounding the cost

The library cannot be canceled, and a schema of 80 bytes takes 2^64 steps on a value of 400. A timeout would make refusals depend on the load. The library's extensions run after
a subschema, and not after every failure. Its `format` callback runs before it descends, so each subschema gets one that counts steps and panics at the limit.
`$dynamicRef` can reach subschemas that are not exported, and is refused. `uniqueItems` is an extension of this package, because the library's takes quadratic time on items that collide in its hash ([K690](bugs/K690-schema-cost-is-not-bounded.md)).

## Speed

One core at 2.8 GHz, with the benchmark's policies and a schema that constrains every field:

| Validation | 1 KiB | 15 KiB | Garbage for 1 KiB |
|---|---|---|---|
| A tree of `any`, and the library | 64 µs | 898 µs | 18 KB in 337 objects |
| The scanner first | 7.6 µs | 112 µs | None |

The first guess was that parsing would dominate. It took a quarter; the library's three allocations for each subschema and its exact fractions took most of the rest.
The scanner checks the common keywords of the compiled schema while it reads tokens. It can only accept: the library decides every other keyword, and every refusal.
A subschema with a field that the scanner does not list goes to the library, so an upgrade of that cannot open a hole. `TestScannerAcceptsExactlyWhatTheLibraryAccepts` compares the two on random schemas and values.

`tidemark-bench main --records 200000 --loss 0.1 --duration 20s`, alternately without and with `--schema`, on 32 cores of an AMD EPYC. The host took 3.5 cores in the first three runs:

| Run | Schema | p50, p99 over the floor | Permanent replicas' p99 | Cores: writer, node with clients | Stolen cores |
|---|---|---|---|---|---|
| 1 | No | 14.6, 35.8 ms | 34.0 | 2.17, 1.05 | 3.5 |
| 2 | Yes | 11.5, 41.4 | 41.4 | 2.16, 1.12 | 3.5 |
| 3 | No | 12.8, 52.2 | 44.6 | 2.12, 1.05 | 3.7 |
| 4 | Yes | 8.4, 23.2 | 17.5 | 2.26, 1.20 | 0.4 |
| 5 | No | 8.0, 24.0 | 21.8 | 2.26, 1.17 | 0.1 |
| 6 | Yes | 7.7, 32.3 | 14.9 | 2.24, 1.20 | 0.1 |

No rise shows, but these runs cannot resolve 2 ms in the p99. The library alone was not run in the fleet.
