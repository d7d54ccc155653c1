# One transport between regions

## Problem

Over real packets at 0.1% loss, release 0.1.0 saved 4,800 of 20,000 writes a second, with a p99 of 21 s. More TCP connections
and second copies ([packet-loss.md](packet-loss.md)) cannot close that: every loss stalls an ordered stream for a round trip.

## Options

One emulated link with an 80 ms round trip, 1,000 messages of 10 KB a second for 10 s (`experiments/transports`), on a shared machine.
p99 over the link's delay in ms. Bytes are IP bytes for each byte written, and cores those of both ends, at 0.1% loss.

| Transport | No loss | 0.1% loss | 1% loss | Bytes | Cores |
|---|---|---|---|---|---|
| TCP, CUBIC | 1.8 | Carries a quarter | Carries 4% | 1.04 without loss | 0.32 without loss |
| TCP, BBR set on the socket | 230 | 286, 316, 320 | 284, 312, 313 | 1.04 | 0.28 |
| The same, each message on two connections | 2.0 | 70, 73, 175 | 84, 144, 291 | 2.07 | 0.43 |
| kcp-go 5.7.6, 10+3 | 1.9 | 3.5, 3.7, 7.3 | 2.8, 3.6, 5.4 | 1.42 | 1.13 |
| kcp-go, 2+2 | 5.0 | 3.2, 40, 46 | 2.4, 3.1, 24 | 2.24 | 1.15 |
| **Ours** | 2.3 | 1.9, 2.1, 2.1 | 1.9, 2.5, 3.9 | 1.12 | 0.63 |

kcp-go reaches the latency on this steady stream. We did not take it because those figures are with its congestion control off.
It has no pacer that several connections share, its blocks close only when full, and it has no way to move a live stream to TCP.
Adding those would have replaced most of it. On a clean link ours costs 8% more bytes than CUBIC, twice the CPU, and 0.1 ms at the median.

## Design choices

- **A session starts on TCP and can return to it at any time.** Both carriers move the same numbered segments, so the TLS handshake,
  blocked UDP and closing are one mechanism. It is also the only retransmission timeout.
- **No additional round trip.** The hello precedes the TLS handshake without waiting.
- **TLS stays on top, and datagrams carry only a GMAC.** Encrypting them instead would save one AES pass, and make secrecy depend on our code.
- **One datagram size, 1,232 bytes.** Release 0.2.0 probed for up to 1,452. A segment cannot be cut again once parity covers it, so an MTU that shrank
  sent everything in flight through TCP's slow start, and stalled writes for up to 5.9 s. The fixed size costs 18% more datagrams and 1% more bytes, and needs no probing.

## What went wrong

- **One socket buffer was too small.** We expected a dedicated reader to keep up with 208 KiB. With random values (27 MB/s a stream) it
  holds 9 ms, and longer stalls dropped 3,200 datagrams in 20 s, for a p99 of 277 ms on 32 cores. A reuseport BPF program now
  stripes each session over eight sockets, which one reader drains and sorts. On separate machines no socket then overflowed, random values included.
- **TCP keepalive killed healthy sessions.** The TCP connection is idle while UDP works, and with `TCP_USER_TIMEOUT` one lost
  keepalive probe ends it. Two feeds died that way on 108 machines. A frame every 10 s prevents the probe.

- **A send blocked the reader** when a local shaper filled the socket's buffer. Sends now drop instead, and each path has a socket of its own if there are at most 32.
- **The end of the TCP connection read as the end of the stream,** even with bytes missing. Only an end packet does so now.

## When UDP is blocked or throttled

Release 0.2.0 had one TCP connection for each stream, and used it only if no datagram was answered. That was slower than 0.1.0, which had eight.
One stream of 2 MB/s over an 80 ms round trip, with the kernel's TCP:

| Link | 0.2.0 | Now |
|---|---|---|
| UDP blocked, 0.1% loss | 0.8 MB/s, and a growing backlog | All, with a p99 of 8-15 ms over the link's delay |
| UDP policed to 2 Mbit/s | 0.2 MB/s, and a growing backlog | All, with a p99 of 2-9 ms after a stall of 0.7 s |

- **Stripes carry the same numbered segments,** so they need no ordering of their own. In simulation at 1.5 MB/s and 0.1% loss, the p99 is 11 s with one connection,
  75 ms with eight, and under 1 ms with a repair for every three segments. Each small write also gets a repair of full size, which brings the bytes to 1.8 times the stream's.
- **BBR on the socket** was rejected, because by default only a privileged process may select it.
- **Switching to the faster carrier** needs trials that delay the stream, and was not built. A throttled session uses both: TCP takes what it can, and UDP the
  backlog. Without a backlog UDP carries one repair for each segment, which shows when it could carry the stream again. A policer for all protocols at one to two times the journal's rate can hold a session in that state.
- **Wrong guess: use stripes once TCP carries twice as much as UDP.** On a link that twenty paths overload, stripes starve UDP, which then confirms the rule. They are
  now used only while the primary connection's window shows less than about 0.3% loss.

In the whole cluster, with UDP policed to 2 Mbit/s, traces showed four more faults:

- **UDP took the oldest missing segments of the backlog, and lost them again,** so the stream stood still for a second. It now takes no data unless TCP is congested too.
- **Each timeout resent what TCP already had, and turned the stripes off for a second.** Only unframed segments are resent now, and stripes open after two round trips.
- **Control packets overdrew the journal's budget.** At the minimum rate they starved a window update of gRPC for 5 s, until the writer's stream stopped for 400 ms. We first
  blamed the end of the throttled state, twice. Control packets are no longer charged, and an idle session checks the path before it sends.
- **On a link that limits both carriers, TCP added 7 points of loss** to the 6% of twenty paths. A session whose TCP connection is congested and slower than UDP now stops using it for 10 s.

A stripe that goes silent ends after 2 s through `TCP_USER_TIMEOUT`. Without that option the stream stalled for about 19 s, until the session closed its idle stripes.

## Results on separate machines (release 0.2.0)

Fifteen VMs, TLS, an MTU of 1,500, 20,000 keys, one run of 6 to 17 s each. The worst replica's time over the floor, in ms:

| Load | Loss | p50 | p99 | p99.9 |
|---|---|---|---|---|
| 100 writes/s: what the machines add | 0.1% | 14.7 | 24.2 | 27.9 |
| 5,000/s with joins | 0.1% | 16.1 | 29.4 | 35.3 |
| 20,000/s | 0.1% | 17.2 | 53.9 | 129 |
| 20,000/s with joins | 0.1% | 20.7 | 56.0 | 106 |
| 20,000/s with joins | 1% | 18.4 | 36.9 | 57.8 |
| A step from 100 to 20,000/s | 0.1% | 16.6 | 30.5 | 39.3 |
| 20,000/s of random values (saved 15,500/s) | 0.1% | 2,094 | 5,452 | 5,612 |

The injected loss no longer sets the tail. In each run at peak, four voters retransmitted under 200 datagrams, and one had a single
timeout or about 3,000 retransmissions. The senders' tunnel devices had dropped packets, but we did not match those drops to these events.
With random values three voters sent more than the 65 MB/s that such a machine can; see [wire-bytes.md](wire-bytes.md).

## The rules in full

This is the behavior when format version 4 was introduced. The manual has what users rely on.

### TCP fallback

A connection moves to TCP without an error in two cases. `tidemark status` on either node then has a warning, and the alert `TidemarkTCPFallback` fires.

| Warning ends with | Cause | Return to UDP | Remedy |
|---|---|---|---|
| `UDP does not pass` | No datagram was answered for a round trip plus 120 ms. The dialing node tries another of four source ports every 2 s | Within a second of UDP passing | Open the port. A TCP proxy or load balancer between nodes has the same effect |
| `UDP is throttled` | The path drops datagrams without queueing them, so that it limits the journal or a bulk transfer to less than 3 MB/s. Only the sending node warns | 5 s after UDP could carry the journal again | Remove the limit on UDP. A policer for all protocols gives this warning at times |

After two round trips on TCP, or a second if UDP has never passed, each connection for the journal or for control messages spreads over eight TCP connections. Parity hides
the stall of one of them, and adds up to 80% to the bytes. A bulk transfer has one TCP connection for each stream, so packet loss slows it greatly.
When a limit on UDP appears under load, writes are late by over a second while TCP starts. A limit on UDP that is above 3 MB/s, or that queues instead of dropping, is taken for a slow link, and TCP is not tried.

### Priorities and congestion

The journal's connections to one node share a limit on their rate and on their bytes in flight, and so do the bulk transfers.

| Priority | Traffic | Initial rate | Slows down when |
|---|---|---|---|
| Control | Reports of voters, status of upstreams | Not limited | Never |
| Journal | Live batches, forwarded writes | 48 MB/s | The queue has grown by 100 ms, or loss has exceeded 2.5% and the path's random loss for two round trips. Once the link has limited the journal, a queue of 8 ms suffices |
| Bulk | Snapshots, bulk writes | 16 MB/s | The queue has grown by 8 ms, or loss exceeds 0.2% and the path's random loss. While the link limits the journal, bulk transfers get a sixteenth of the journal's rate |

A load that the link delivers is not slowed down: congestion only lowers its limit to 1.8 times that load. A rate in use grows by up to 30% in each round trip.
Jitter and a longer route do not count as a queue. If the paths to the quorum are too slow, writes wait or are refused at the node that received them.

Random loss of up to 15% is ignored if the path has measured it without a backlog. With a backlog from the start, the journal ignores about 4% and a bulk transfer about 5%, and both are very slow above that.

After a link has become faster, a rate takes about 30 round trips to resume that growth. A bulk transfer that met a policer or a very small buffer takes up to about 200 round trips, and at least 20 s.

On a link that buffers 10 ms or more, a competing TCP flow gets most of what the journal and its parity leave, but its queue can make relays open further feeds over the link.
Beside a bulk transfer it gets about half of a link with a small buffer, most of one with a large buffer, and about a fifth of one with a policer.

A bulk transfer delays the journal for a few round trips when it first reaches the link's rate. It keeps causing occasional
retransmissions if the link buffers less than about 25 ms.

### Redundancy

Parity adds at least one datagram for every 32, and 13% at 1% loss. A batch of eight datagrams or more ends with one. A slower stream gets one every 4 ms, or every 2 ms above 0.3% loss. A burst that it cannot restore costs a round trip. For 30 s after
such a burst, a node resends as soon as an acknowledgement is late. On a path that reorders packets, a node waits up to 50 ms before it reports a loss.

Under load, most reports between voters are single datagrams without parity or retransmission, because the next report replaces a lost one.
The TLS stream carries every change of a voter's role or health, the last report before a pause, and one report every 40 ms.

### Security

Each datagram is authenticated with a key from its connection's TLS handshake. A report outside the TLS stream is also encrypted with that key, by AES-GCM,
and passes the same checks as one inside it. Forged, damaged and replayed datagrams are dropped
without an answer. A further TCP connection joins by a token from the same handshake, and carries only the TLS stream.
Without TLS, whoever can read a TCP connection can also forge its datagrams.
