# K872: a grant of 5,000 prefixes stalls the writer and a node's mirrors

**Found by** an independent model tester.

**How it showed.** A push of 10,000 operations took 2 s instead of 0.04 s, and two at once caused failovers. A change of such a grant made another client's agent refuse reads.

**Cause.** Each key or prefix was compared with every rule, so a check cost their product, on the writer's ordering goroutine and under the hub's mutex. A manager's edit had the same product.

**Fix.** A list of over 512 bytes has a sorted index of the rules that no other covers, so one binary search finds the only candidate.
The writer changes its client for nearly every write, so it cannot sort each time. A cache of 8 MiB, keyed by the list's content, keeps the indexes across clients and changes of other grants.

**Result.** The push takes 0.03 s, and the slowest small put beside 16 of them 0.15 s.

**Cost.** A short list, as in the main job, is still scanned, now to its end. Timed alternately with bde1430 on three cores of a busy machine, in ns:

| Benchmark | Before | After |
|---|---|---|
| `AuthorizeWrite`, 40,000 clients | 1154, 1246, 1428 | 1120, 1376, 1587 |
| `CheckCall`, a later call | 624, 627, 788 | 631, 799, 951 |

So a check may cost 0.1 to 0.2 µs more, which is within the spread of these runs.

**Tests.** `access.TestLongGrantIsIndexedOnce` and `access.TestIndexedRulesDecideLikeTheirList`.
