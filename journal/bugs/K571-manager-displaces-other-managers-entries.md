# K571: a manager displaces other managers' audit entries

**Found by** a model's review of the fix of [K483](K483-manager-displaces-the-audit-trail.md), and confirmed by an independent model tester.

**Symptom.** After 64 changes of 32 KiB by the manager of `shop/`, the audit trail lacks an earlier change by the manager of `billing/`. A manager can displace its own earlier entries in the same way.

**Cause.** All managers share the 2 MiB of one category.

**Fix.** Each author has a queue in its category. While a category exceeds 2 MiB, the largest queue loses its oldest entry, so an author keeps everything within an equal share.
The trim precedes the addition: otherwise one large entry could evict itself at once, or displace smaller queues. The same rule covers administrators.

**Rejected.** A fixed share for each manager has no bound on the total, because a template can appoint any number. Refusing edits while a queue is full would also block withdrawals.

**Cost.** Each change reads the row of every queue in its category: 3 µs with 10 authors, 0.26 ms with 1,000 and 4.2 ms with 10,000 (`BenchmarkListChanges`).

**Limit.** An author still displaces its own oldest entries, as in any bounded log. The voter that takes a command also logs it.

**Test.** `audit.TestManagerDisplacesNoEntryOfAnotherManager` and `audit.TestEachManagerKeepsItsNewestEntriesWithinAnEqualShare`.
