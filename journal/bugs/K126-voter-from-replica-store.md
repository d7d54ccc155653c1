# K126: a voter on a clone of a replica's store is admitted, and refuses writes as the writer

**Found by** two independent model testers, of the write path and of failures that other systems have published. Ten of ten puts failed with `request_id_expired`.

**Cause.** A replica's store has no request IDs. It was complete and current, so the voter needed no snapshot, which is the only source of those.

**Fix.** A voter's store recognizes a checkpoint that marks both of its tables of IDs as incomplete through its cut. The voter then copies the index from a peer before it is admitted, and keeps its values.
It waits for a working writer first, because otherwise every peer may be behind it.

**Rejected.** Discarding such a checkpoint is shorter, but after a disaster it may be the last copy of the data.

**Wrong guess.** The first version looked only at the table of recent IDs. A busy voter's own checkpoint can have evicted all of those too, and about one simulator seed in 350 then caught up forever.

**Cost.** One copy of the index. Format version 1 has no such mark. A clone that has already written a checkpoint with later IDs, as under release 0.2.0, is not recognized. It answers `unknown` for at most 24 hours.

**Test.** `voter.TestVoterOnTheStoreOfAReplicaCopiesTheRequestIDsBeforeItsAdmission`.

**Real processes.** Both cases pass: a repeated ID returns its first result, and no put fails.

## Elections before the copy

A tester of the store saw that such a voter could still win an election that preceded its copy, as in a cold start. It then never copied the IDs, because only a follower does.

**Fix.** It stands last. If it wins anyway, because its log is the longest, it hands over as soon as a follower qualifies, and copies the IDs from the next writer.
A successor that has just begun a catch-up declines the handover.

**Rejected.** Forbidding its candidacy would stop a cluster in which it has the longest log.

**Cost.** One handover, and 1 s more if the successor lacks the IDs too. While no follower qualifies, the writer answers `unknown` as before. A voter that copies its index from such a store inherits the incomplete tables (K312).

**Tests.** `consensus.TestVoterWithoutRequestIDsIsTheLastCandidate`, and `TestWriterWithoutRequestIDsHandsOverBeforeItsFirstWrite` with a mutation. No case with real processes forces this election.
