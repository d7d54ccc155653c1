# K280: one voter's size limit ends a history that the other voters have

**Found by** an independent model tester of the fix of [K177](K177-read-error-drops-history.md), which made it likely.

**How it showed.** A voter's disk was replaced, and the voter copied 48 MB of history into an archive of at most 64 MiB. `history` on it, and on the replicas near it, then showed 11 of a key's 16 changes and reported the rest as trimmed.

**Cause.** A copied file refers to no other file, so it can be twice as large as the original. The voter removed its oldest files, and reported their changes as expired.
A history takes that answer as final, because it assumed that every voter removes the same changes.

**Fix.** Only the age limit and a purge count as expiry. Changes that exceed `bytes` are absent, like those removed for free space, so the other voters are asked.

The same tester saw that a voter of an earlier release could block a copy by answering first, without details. The fetcher now takes such a page only if no other voter supplies one.

**Rejected.** References from a copied file to earlier ones would shrink it, but that is new logic in the archive, and voters would still differ by a file.

**Cost.** A history that reaches the size limit asks every voter, and waits up to 6 s for one that does not answer. A copy still takes more space than its original.

**Tests.** `archive.TestArchiveStaysWithinItsSizeAndLeavesSpaceFree`, which required the wrong error and now requires the right one, and `history.TestFetcherPrefersAVoterThatSuppliesDetails`.

**Real processes.** The tester's case passes, in one run. The mixed cluster was not run again.
