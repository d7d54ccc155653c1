# Changing the voters by joint consensus

## Problem
I16 needs four or six voters, and every existing cluster has three or five. `replace-voter` keeps the number of slots, so the only way to
six was a backup and a restore, with an outage and without the history.

## Options
| Option | Result |
|---|---|
| Add or remove one slot at a time | Not built. From 1+1+1 to 2+2+2 it passes through 2+1+1, which does not survive the loss of a region. A move within six voters passes through five or seven, which ends I16 meanwhile |
| A record with two lists of voters | Not built. Every rule and every reader of the membership would need their union, and one slot's incarnation would be stored twice |
| One list in which each slot has a transition (chosen) | The quorum function keeps its signature. Replicas, forwarders, the history and the checks of certificates needed no change to follow the new voters |
| A numeric ID for each slot | Not built. Reports, certificates and peers are already keyed by the name, and only two places used a slot's index across records. The name is the stable ID. It can be reused safely, because a removal retires the disk. The cost is that a voter in another region needs another name |
| Express `replace-voter` as a joint change | Not built. It works in format 3, takes the old voter out at once, and can reuse its address. Its record is that of an admission, so it adds no rule |

## The three records
Each follows only when all earlier records are saved, and any writer continues from its log.

1. **Prepared.** New slots are learners, and slots that will go are marked. The quorums are unchanged, so a command may replace this record at any time. That is how a change is amended or abandoned.
   A learner has a slot, so its certificate counts and it is admitted like any rebooted voter.
2. **Joint.** It follows once every learner and a majority of the new voters have acknowledged a batch that was sealed after they looked ready. A quorum is a majority of both sets.
3. **Final.** It omits the old slots and retires their disks. An outgoing writer leaves it to a successor, so a writer always has a slot.

A joint record cannot be undone. One log could hold an unsaved final record, which needs only the new voters, while the old voters saved the reversal.

## Cold starts
A cold start needs every voter of the candidate's latest record, except learners. Take the first saved batch that the candidate lacks, and the record P before it.
The candidate's latest record is P or one step later, since a second step would prove the first saved. If P is not joint, a majority of the old voters holds the batch, and
both records include all of them. If P is joint, the same is true of the new voters. So an intact participant refuses the candidate.

For the same reason, `force-quorum` under a joint record needs both majorities, and a minority suffices only if it intersects every majority of the *new* voters.

The fault model applies to each set of voters. Two of six may be restored from backups, but not from backups of the time when they were two of three, if the third was removed without learning it and still runs.

## What was wrong at first
- **A voter that cannot stand can have the best log.** The final record reaches only the removed voter C, and the writer fails. B still has the joint record and needs C's vote, which C refuses.
  The same happens if only learners receive the first batch of an epoch. Raft lets such a server stand without its own vote, which would give writers without a slot. Here it passes its batches on, as a witness does.
- **A removed voter stayed in the roster** with TLS, because its certificate no longer counted when it learned of the removal. Every later confirmation failed. An exception for its certificate would have touched the
  connections, the forwarding and the writer. Instead it stops serving and leaves the roster under the joint record, which is final, and the writer waits up to 5 s for that.
- **Exchanging all voters would lose the history,** since a learner is admitted long before it has copied the archive. A running voter is now removed only once a majority of the new voters has copied it.
  The first version still lost it on real nodes: changes in a source's unfinished file counted as impossible to copy.
- **`remove-voter` could not tell a repeat from a typing error.** The record keeps the last 16 removed names.

## Checks
| Check | Result |
|---|---|
| `TestLargeSearch`, with the writer exchanged: any two actions at any transitions | 2,277,328 states, no violation |
| The same change, then four power losses, full disks, wipes or forced quorums, one at any transition | 1,640,861 states, no violation |
| Those four actions after a forced start and the exchange of the absent voter | 1,225,180 states, no violation |
| `TestVoterChangeSeeds`, 1,200 seeds from 1,000 | 9 did not end. In the five that were traced, the cluster was healthy and the simulated operator waited for the writer's store to be the most advanced one |
| 2,500 seeds from 10,000, after that correction | No failure in 2,060 completed and 585 abandoned changes, with 263 cold starts and 260 failovers under a joint record |
| 13 mutations | All caught |

The searches ran before the wait for outgoing voters and before reports had hashes. The bounds `VoterAdded` and `VoterExchanged` were not run.
