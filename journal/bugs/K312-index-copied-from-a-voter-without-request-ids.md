# K312: a voter copies its index from a voter that lacks the request IDs

**Found by** an independent model tester of the core. Both voters of one region started on clones of a replica's store, and one copied the other's index. As the writer, it answered `unknown` to every
write with a client's own request ID (3 of 4).

**Cause.** A catch-up preferred a source in its own region, even one that had yet to copy the IDs itself ([K126](K126-voter-from-replica-store.md)).

**Fix.** Admitted voters rank first among the usable sources.

**Failed attempts.** Ranking admission below a working link in both directions left 2 of 4 runs failing, because the neighbor answers first. Recognizing the incomplete snapshot on its receiver left 3 of 8:
once its source has applied a later batch, it looks like one of a cluster that was restored without IDs. Refusing the export was not tried, since voters that all lack the IDs could then never catch up.

**Cost.** Two voters that are rebuilt together in one region each copy from another region. If every admitted source fails, the copy can still come from such a neighbor, which gives `unknown` for at most 24 hours and no wrong result.

**Still open.** An independent model tester of the fix replaced only `store/` with the clone, and kept `wal/`. That voter resumes as admitted, so its neighbor still copies from it (9 of 9).
Its reports would need to say that it lacks the IDs, which has not been tried. `TestCatchUpAvoidsAnAdmittedNeighborThatLacksRequestIDs` is expected to fail.

**Test.** `consensus.TestCatchUpPrefersAnAdmittedVoterToANeighborThatMayLackRequestIDs`. The real-process case passes 12 of 12.
