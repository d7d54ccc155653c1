# K266: `import` never completes on a link below about 5 MB/s

**Found by** an independent model tester of the operator's tools. Release 0.2.0 has it too.

**How it showed.** Through a proxy that passes 2 MB/s, every import of 30,000 values of 1 KiB timed out after 10 s, although one transaction needs 0.25 s.

**Cause.** `bulk.SaveChunks` started 48 MiB at once, and each transaction's timeout ran while it waited behind the others. `migrate-etcd` shares that code.

**Fix.** The bytes in flight start at 512 KiB. Each saved chunk adds its size if it took under a quarter of the timeout, and otherwise subtracts it.

**A failed attempt.** A window that counted chunks and started at one made the small chunks of a migrated delete wait for each other, which `migration.TestLargeDeleteIsSavedInConcurrentChunks` caught.

**Cost.** An import needs about seven round trips to reach its full rate. With a `--timeout` below four times the commit latency, it sends one full chunk at a time.

**Test.** `bulk.TestChunksFillTheLinkWithoutExceedingTheTimeout`.

**Real processes.** The tester's case failed three imports in a row before the fix. The first import now completes, at 2 MB/s and at 0.5 MB/s.
