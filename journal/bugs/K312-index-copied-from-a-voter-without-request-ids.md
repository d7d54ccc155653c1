# K312: a voter copies its index from a voter that lacks the request IDs

**Found by** an independent model tester of the core. Both voters of one region started on clones of a replica's store, and one copied the other's index. As the writer, it answered `unknown` to every
write with a client's own request ID (3 of 4).

**Cause.** A catch-up preferred a source in its own region, even one that had yet to copy the IDs itself ([K126](K126-voter-from-replica-store.md)).

**Fix.** A voter reports that it lacks the IDs, and then ranks last among the usable sources. Admitted voters rank before the others, because the previous release reports only that.

**Failed attempts.** Ranking admission below a working link in both directions left 2 of 4 runs failing, because the neighbor answers first. Recognizing the incomplete snapshot on its receiver left 3 of 8:
once its source has applied a later batch, it looks like one of a cluster that was restored without IDs. Refusing the export was not tried, since voters that all lack the IDs could then never catch up.

**Cost.** Two voters that are rebuilt together in one region each copy from another region. If every admitted source fails, the copy can still come from such a neighbor, which gives `unknown` for at most 24 hours and no wrong result.

**The first fix** used only admission. An independent model tester replaced only `store/` with the clone, and kept `wal/`. That voter resumed as admitted, so its neighbor still copied from it (9 of 9).

**Test.** `consensus.TestCatchUpPrefersAnAdmittedVoterToANeighborThatMayLackRequestIDs`. Its real-process case passed 12 of 12. `consensus.TestCatchUpAvoidsAnAdmittedNeighborThatLacksRequestIDs` covers the second case, which was not repeated on real processes.
