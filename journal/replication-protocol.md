# The replication protocol: one report instead of a message for each step

## Problem
The protocol needs pre-vote, vote, a two-round cold start, acknowledgements to all voters, admission and handover. With a
request and a response for each, that is about a dozen message types, each with its own retransmission and its own
handling of stale copies. Most of the known ways to break such a protocol are a stale message that is taken for a current one.

## Options
1. **Requests and responses, as in Raft.** Not built. Acknowledgements already go from every voter to every other, so
   there would have been two mechanisms that tell a voter about its peers.
2. **One idempotent report (chosen).** Each voter broadcasts its whole control state, and every rule is a function of the
   log and the latest reports. Votes and acknowledgements are facts that stay true, so an old report cannot mislead. The
   queue for a peer has one slot.

What option 2 gave for free:
- The pre-vote costs half a round trip, not a whole one, because voters announce that they have no writer.
- Every voter sees every log's end, so all agree on the best candidate. No random timeouts are needed.
- The writer needs no search for a follower's point of divergence. It resends from the follower's watermark, which is at most one window back.
- Every voter knows which saved batches a peer still lacks, so a healthy cluster keeps almost none in memory.

It costs about 300 bytes for each acknowledgement, where 20 would do: 1.2 MB/s from each voter at 1,000 batches/s.

## Failover in virtual time
`go test ./internal/voter/consensus -run TestFailoverTakesOneElection -v`: 2+2+1 voters, round trips of 80 and 140 ms, 5 ms for
each sync, from the fault until the new writer has saved a batch of its own after the epoch start.

| Fault | Time |
|---|---|
| Sync failure, or graceful shutdown | 290 ms |
| Crash, with closed connections | 370 ms |
| Pause | 920 ms |
| Loss of the writer's region | 1,130 ms |
| Stalled disk | 1,285 ms |

A timeout alone cannot meet 1 s for a crash: four round trips and a remote forwarder leave under 400 ms for it, which TCP's
recovery from two lost packets can exceed. So closed connections end the wait at once, and the timeout stays at 600 ms.

## Wrong guesses
- **A separate verification round for the cold start.** The first version had a pre-vote, a vote, and a round in which
  each voter showed the same incarnation again. Scripting the schedule that it guards against showed that the schedule
  already failed one step earlier: the pre-vote fixes each slot's incarnation, and the vote must come from it. Both answers
  bracket the moment at which the candidate stood, which is all that the proof needs. The round was removed.
- **A cold start admits everyone who voted.** With an unsaved replacement of B by B2 in the winner's log, B can still be
  running and admitted: {B, C, E} and {A, B2, D} are then both quorums. A cold start now admits only voters whose slot has
  had an incarnation and whose disk is intact. The others go through ordinary admission.
- **A voter that applies saved batches is live.** The multi-process history checker caught a voter that resumed from a 4 s
  pause, applied what was in its socket buffers, and served 4.6 s old data as live for 300 ms. Reports now echo the
  recipient's timestamp, and liveness needs a dated watermark. The simulator then broke that rule twice: a follower trusted
  the echo of a deposed writer, and a writer that a quorum answered took its own watermark for the head, although another
  voter had published more. The writer now dates a saved batch by when it sealed it, and its lag counts against its followers.
- **The nearest voter is the best source for a catch-up.** The simulator found a blank voter that copied for ever from a
  replaced voter that was reachable but stale. Sources are now ranked by their reported watermarks first.
- **A writer that reports is working.** One whose disk stalled before its epoch-start batch was synced could not hand over,
  and nobody stood against it. Reports now carry the state of the disk.
- **Admin requests are relayed to the writer.** A replica would then need an operator's rights. Nodes redirect instead,
  which was also half the code.

## Left as it was
Replaced voters that returned could form a second cluster while they could not reach the first. That was judged to take a
majority with lost data, but the manual's own procedure led there; see `voter-identity.md`.

## The proof that a voter is live

The writer's proof is a
saved batch and the time at which it sealed it. A follower's is a watermark from the writer's report, which echoes the
follower's own latest timestamp and states the writer's lag.
