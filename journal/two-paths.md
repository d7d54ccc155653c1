# Two paths to every replica

## Problem

In 0.1.0 a paused relay or voter delayed a region by 1.5 s, because the second path was opened only after a timeout.
A relay with a full disk, or a first replica with an unreachable address, stopped its region for good. The logic was spread over
goroutines with timers, so no simulator ran it.

## Shape of the second path

| Option | Verdict |
|---|---|
| Two disjoint trees, one under each relay | Rejected on paper. A failed relay moves half the region to the other tree, and each of those replicas then needs a new second parent. A new relay's tree is too small to back up the other |
| Any second parent | Rejected on paper. If it is below the failed node too, the pulls chain and their delays add up |
| **A second parent outside the first one's subtree** | Chosen. Only the failed node's children lose their stream, and their second parents are not below it. The rule is local |

The two parents may share an ancestor. If that fails, its own children pull, and everything below them is fed as before. The
second parent is the grandparent or one of its other children, so a failure further up delays both parents alike and starts no pull.

## Two streams, or announcements with a pull

Both were built; the loser is `experiments/paths/two-streams.patch`. Latency: `tidemark-bench relay-pause --loss 0.1 --rate 5000`, eight
replicas in the region, three alternating runs on a quiet 32-core machine. CPU: three leaves of one cluster, one of each kind,
at 20,000 writes/s with TLS and no delay between regions, three runs on 14 reserved cores.

| | p99 over the floor, ms | Slowest write, ms | Cores of a leaf |
|---|---|---|---|
| One parent | | about 1,500 in 0.1.0 | 0.258, 0.258, 0.246 |
| Two streams | 19.0, 15.6, 23.0 | 36, 40, 80 | 0.360, 0.354, 0.333 |
| **Announcements** | 18.1, 11.6, 25.9 | 47, 28, 48 | 0.241, 0.242, 0.226 |

The 5 to 9 ms of a pull disappear in the noise of the tail, and the second stream's cost does not. Announcements cannot really be
cheaper than nothing: the leaves had different parents, which may explain it. On a saturated machine, where batches were few and large, they added 0.010 to 0.017 cores.

- An announcement for each batch races with the batch itself, and needs a timer on the receiver half of the time. The sender instead announces
  the head that it had 4 ms ago. One timer is then both the rate limit and the grace period.
- A pull lasts until the first parent has caught up. A pull of a fixed range would add the delay again and again below a slow parent.
- A replica that is busy applying batches does not pull, or one that is short of CPU would double its own load.
- Between regions a pull costs a round trip of 80 to 200 ms, so redundant feeds stream. Above 15 MB/s they announce, because a
  machine that sends 65 MB/s cannot carry five copies. Those two thresholds are computed, not tuned.

## Which voters feed a region

The first plan gave each relay a different voter. For eu-west that means 40 ms and 110 ms, so the loss of the first *relay* would
cost 70 ms. Both relays therefore follow a voter that is clearly the earliest, and split only among equals. The senior relay adds a
feed from another voter region. The price is that the only voter of eu-west feeds five regions.

The ranking used to compare each voter with the relay's own apply times, so a backlog distorted it, and each switch reset it. Voters
now report the ages of batches at round indexes, and the relay compares their reports with each other. The first reports suffice.

## What the simulator found

The first version passed every test with real sockets. `TestTree` then failed it in these ways:

| Finding | Change |
|---|---|
| A relay that was 400 ms late stayed live, so it kept its position, and its region had no second path | A relay that is behind the other one steps down, and a late backup parent is replaced |
| The senior relay dropped its extra feed when the other relay *selected* that voter region, a handshake before batches came | A replaced feed lasts at least 1 s |
| A new relay did not subscribe to the other for a second, because that had refused it as a child, or had been its backup parent | Only a failure starts a backoff |
| Replicas with full disks took all four positions under the only healthy relay | An unfit replica attaches to a leaf, and does not move up |
| Moved replicas kept a relay as their backup parent, until it refused its own nephews | A crowded backup parent is left by those that have a choice |
| A healthy replica stayed below two late former relays, until its next search 20 s later | The children of a relay that steps down search at once |
| The return to a resumed voter took 2.6 s, because five samples had to agree | Two suffice for a large gain |

Fixing the first one showed a worse flaw. A relay that was stale below a live voter counted as unusable, so a saturated path
between regions would have been given up to eight relays. Now only a replica whose own store is the bottleneck counts so.

With 10,000 replicas, five seeds and 538 faults in each, one fault delayed a batch by at most 12.9 ms, hops included. Under churn a healthy
replica was stale for at most 2.5 s, and a join took at most 11.5 s. The mean depth was 6, but the greatest was 12 to 14, because an
orphan attaches with its whole subtree. Moving a leaf into the failed node's position would bound that, and was not tried.

### Further seeds

Two of three new seeds with 10,000 replicas failed the check at the end of the run.

- One fleet was 17 deep, because several failures fell into one interval between searches for a shallower parent. A replica whose depth grows past 9 now searches after about 2 s.
  Four fleets then ended 10 to 12 deep, with 3-13% more probes.
- In the other, a replica at depth 8 was stale, and the age of the proof grew by exactly 200 ms at each level. That was the simulator's fault: its host dropped an urgent report
  that fell between two requests, which a real node does not. The first change alone left two of four seeds failing.

With 60 replicas, 6 of 60 new seeds fail the bound for one fault, and 4 of 40 did before these changes. Two causes are known, and the first is repaired as [K1173](bugs/K1173-relay-stays-with-a-later-region.md):

- After a voter's pause, one relay of sa-east stays with a voter that is 5 ms later, which the margins allow. A fault of the other relay then costs that and a pull: 15.2 ms, for a bound of 14.8.
- A replica that applies batches 400 ms late stays live, and remains in the tree. In one seed a joiner took one such replica as its parent, and another as its backup parent.

## What the matrix of faults found

The first benchmarks ended with the fault. `faults-TARGET` also measures the seconds after it, and the worst cells were there.
The figures are the slowest write over the floor, at peak, in one run each on a busy machine, whose control case had 50-65 ms.

| Finding | Change | Before | After |
|---|---|---|---|
| A relay that resumed read its backlog of 3 s from two voters at the transport's 48 MB/s. The other relay's feed shares that path | A replica that is 256 batches behind a neighbor has no feed from a voter | 107, and 111 after a throttled CPU | 45 and 47 |
| In a failover the voters turn stale and live one after another. Relays changed their voter up to four times in 100 ms, and each replaced feed lasts a second. The traffic between regions rose by half, and writes were 150-300 ms late for a second *after* the election | A relay ignores the staleness of its voter for 700 ms, as a child does that of its parent | After a pause of the writer, 14 changes of voter in 0.6 s | None |

The first finding had been put down to "the shared machine", because no relay changed its feed at that moment. The sign was an excess of exactly 70 ms in
us-west and 50 ms in ap-northeast, which are the delays of their feeds from eu-west, and an emulator whose p99 lateness was 25 ms instead of 2. The emulator carries
about 55 MB/s between two regions, and a separate machine sends about 65 MB/s. A faster network would hide the fault. [The writer had it too](takeover.md#a-follower-that-returns).

Two other conditions for dropping the feeds were rejected on paper. A relay that is *stale* is so for a moment after every outage, and would drop feeds that it needs.
Two relays that are *late* by their own score can both be so, and the region would then have no feed. Only one of two relays can be ahead of the other.

## At high rates

Above 15 MB/s only each relay's first feed streams; the others
announce, and a failed voter then costs a round trip. A relay then also keeps its voter unless another is 100 ms earlier.

That bias also held a relay on its fallback voter after a pause of one second, 45-80 ms later than before, for as long as the rate stayed high. So it no longer applies
to the voter that the relay has followed for most of the last 30 s. Requiring a steady gain instead of the bias was rejected on paper, since an overloaded voter can be steadily late.
