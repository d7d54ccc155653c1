# Fifty joiners at once

## Problem

[On separate machines](deep-fleet.md) one joiner was complete in 2.8 s, and the last of fifty in 26.7 s. The target is twice one alone. Half had their index after 1.4 s, and the last after 14 s.
Two joiners shared each machine's link there, which by itself doubles the time.

## The index

An index passes through about four generations of joiners. Each source meanwhile serves up to 16 streams of values, so an export got a small share of its link and its processors.
A joiner without an index neither serves nor sends, and the index is about 5% of the bytes. So the copies of values now wait while their source exports, for at most 2 s. Fetches for reads do not.

`experiments/paths/limited-machines.sh` ran 50 joiners of 300,000 records beside 200 writes/s, with 300 Mbit/s for each. One alone had its index after 0.3 s, and was complete after 5.5 s.
The runs alternated. A second cluster shared the 32 cores, which were saturated, and the host withheld much of them in the first run. The later build also has [K750's fix](tree-congestion.md).

| | Median index, s | Last index, s | Last complete, s |
|---|---|---|---|
| 53f8db6f | 3.2, 1.9, 2.1 | 6.2, 4.8, 5.0 | 20.8, 13.9, 14.8 |
| With the priority | 1.6, 1.6, 1.7 | 2.4, 2.6, 3.0 | 13.8, 14.0, 13.6 |

The last joiner serves in half the time, and is complete hardly sooner.

## The values

The crowd finished together, which suggested that the relays' last partitions set the time. **A model does not confirm that.** That model, in `experiments/bootstrap/ten-streams.patch`, runs the production `Schedule` on links
of equal bandwidth, and takes 14 s too, while its relays use only about 70% of their links. Joiners prefer the sources that are furthest ahead. Those then serve 16 streams at a
sixteenth of a link each, and hold their clients' workers, while other links are idle.

Seconds until the last of 50 is complete, in four seeds. One alone takes 6.4 s on equal links.
In the second column a machine's two directions share 1.4 times that bandwidth, and every eighth machine has half of it; that variant and the other changes were not kept.

| Streams that a joiner serves | Other change | Equal links | Shared and unequal links |
|---|---|---|---|
| 16 | | 13.9-14.5 | 15.8-17.2 |
| 16 | Rarest partition first | 13.7-14.1 | |
| 16 | No preference among joiners | 12.6-13.6 | |
| 12 | Rarest of four | 11.7-12.5 | 14.3-15.7 |
| 10 | | 10.7-11.9 | 13.1-13.9 |
| 10 | Rarest of four | 10.6-11.0 | 12.9-15.0 |
| 8 | | 9.7-11.2 | 13.9-14.4 |
| 8 | Rarest of four | 9.6-9.7 | 14.5-15.2 |
| 4 | Also on complete nodes | 10.4-11.8 | |

**The limit stays at 16, and T6 is still missed, at 2.5 times one alone.** Ten streams meet it in the model, but [real machines were slower with eight than with 16](bootstrap.md#who-sends),
which the model does not reproduce. One pair of runs with processes on five cores was limited by those cores, and decided nothing. A run on separate machines should compare the two.

## Not built

- **Relaying an index while it arrives.** A joiner can serve only a committed index, so this needs a second kind of export. With the priority the index takes a fifth of the time.
- **Waiting at a busy source instead of searching again.** About 30 of 50 joiners are still refused once, and lose up to 0.5 s.
