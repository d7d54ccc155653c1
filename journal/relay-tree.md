# The relay tree

## Problem

Thousands of replicas come and go, and neither the writer nor an operator may have to know them. About two copies of the
journal should enter a region, from the voter that delivers soonest, and a replica that falls behind must say so within 2 s.

## Membership

| Option | Verdict |
|---|---|
| Register replicas in the journal | Every join and death becomes a write that all replicas apply, and a death needs a failure detector anyway |
| Gossip in each region | A second protocol with its own timers, and it still cannot pick exactly one replica to bootstrap an empty region |
| **A slot is an open stream** | Chosen. A crash frees the slot with the TCP reset, a pause after 1.5 s. The same stream is the out-of-band probe |

The first design expired relay slots by time alone. On paper that already left a region stale for 1.5 s after both relays
were killed, which is why the slot is tied to the stream. A voter grants relay slots because fifty empty replicas that rank
each other would first need to agree on who is there.

A replica finds a slot by a random descent, not a breadth-first search, which would probe 42 nodes in a region of 170. With 1,002
replicas in six regions, all started within 10 s, the depth was 6 and fell to 5 within 40 s as deep replicas moved up (4 is the
least possible for most regions). The fan-out is 4 because a parent's egress at peak is then 87 MB/s.

## Choice of voter

The nearest voter is wrong for sa-east (140 ms against 125) and a topology file would be one more thing to keep right, so relays
measure. Racing all five voters with header-only streams was rejected before it was built: the probes already exist, and a status
that says how old the voter's head is gives the same number.

- Waiting for five samples left far relays on the first voter for 3.5 s after a start (ap-south at 182 ms against a floor of 100).
  One sample now suffices if the gain is over 20 ms.
- Comparing medians with a 4 ms margin was fine on one machine. On separate machines with BBR, relays switched between two equal
  voters every 15-20 s, each time onto cold connections. Now every sample of the challenger must beat every sample of the
  incumbent. In the next run of 80 s each relay chose twice, counting its first choice.
- That was not enough at 5,000 writes/s over 120-180 ms: one relay changed voter 25 times in 3 minutes. New connections lagged for
  seconds in slow start, after a fixed overlap of 1 s had ended, and the backlog distorted the single samples that caused the next
  change. Now only the first change in an epoch may rest on few samples, none is made during a backlog, and the old subscription
  lasts until the new one keeps up.

## Liveness

Silence alone is not enough, because a slow link keeps delivering. Passing an upper bound on staleness down the tree was rejected:
each hop adds a probe interval, so a healthy replica at depth 5 would be stale. Silence is therefore detected at every level at
once, and only observed lag adds up.

Three mistakes in the first version let a replica be live more than 2 s behind. The history checker found the first two and the
simulator the third:

1. Reports were dated on arrival, so after a pause the buffered ones looked fresh. A delay of 200 ms before turning live was a
   guess that failed under load. A report is now dated by its request, and reads check the expiry themselves.
2. Reaching the head of a *stale* upstream earned 1.3 s of liveness, which was spent as soon as the replica moved to a live one.
3. A voter reported no lag, although it stays live for 1.2 s behind the writer.

The simulator then showed that the allowances of the hops still add up to just over 2 s, so the rejected upper bound came back as a
second condition, with a limit of 1.9 s. To keep it from growing with depth, a node passes a newer proof to its children at once.
With 60 replicas behind a 200 ms link, the bound reached 1.47 s at depth 7 without that, before the voter's own 0.4 s, and 0.61 s at every depth with it.

[two-paths.md](two-paths.md) describes the state machine, the second paths and the ranking that have since replaced parts of this design.
