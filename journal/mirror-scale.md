# Mirrors at scale

**Problem.** 10,000 mirrors on one replica at the peak added 4.0 cores, where the target is 2, and their p99 was 706 ms over the floor. A run with 40,000 did not end.
A read took 231 to 433 ns, where the target is 200. Unless stated, a figure is one run on a 32-core AMD EPYC VM.

## The roofline

The benchmark's workload is that of T19. A mirror holds 2 to 10 of 40,000 services, each of which gets a mean of 0.5 writes a second. The one that all hold gets one.

| For each mirror and second | Count | System calls on the node | TLS records |
|---|---|---|---|
| Responses with changes | 3.5 | 1 write | 1 |
| Heartbeats, each with its renewal | 1 | 2 reads, 1 write | 2 |
| Acknowledgements | 0, or one for each change within 2 s of a confirmation | 2 reads | 1 |

A write to a socket takes 16 to 20 µs here, since the sender also pays for the delivery to the other namespace. A heartbeat's reads take 5 µs, and its wakeup 11.
So 10,000 mirrors need at least 1.0 cores at the peak, and 0.36 when idle. Everything else is cache misses: each message touches a connection that no cache holds.

The shared prefix sets the latency, since it makes 29% of the deliveries, all at once. One write to it costs 40,000 mirrors and their nodes at least 40,000 × 30 µs.
That is 38 ms of all 32 cores, of which the cluster and its load keep 25 busy. **One such machine cannot show T19's 50 ms with 40,000 mirrors.**

## The replica

The first profile, of 4.8 cores, had 1.6 in the garbage collector, 1.0 in system calls, and about 1.1 in gRPC's goroutines. The hub had 0.5.

| Change | Gain by itself |
|---|---|
| [Frames directly on TLS](../docs/subscribe-protocol.md#without-http2): two goroutines for each mirror in place of five, and one wakeup for each response in place of two | Idle: 0.95 to 0.69 cores for 10,000 mirrors. Their own processes shrank from 2.6 to 1.1 GB, with a quarter of the records |
| The collector's headroom is three times the bytes that it scans beyond 64 MiB | Measured only with the previous change. At the peak, the collector fell from 1.6 to 0.5 cores, and the mirrors' whole cost from 4.0 to 2.6 |
| Heartbeats arrive at multiples of 25 ms | Idle, with 5,000 mirrors on four cores: 0.39 to 0.31 cores, and 5,000 to 1,900 context switches a second |
| The hub yields after each 32 notifications | With the changes above and below, and without a profile in the run: the worst replica's own p99 fell from 97 to 35 ms, and the mirrors' p50 from 72 to 38. Not measured by itself |
| A snapshot's part is encoded in a pooled buffer | Its appends had allocated 15 GB for 3 GB of snapshots. The time was not measured by itself |

The direct frames reach the same handler through the same limits, as a `grpc.ServerStream`. gRPC stays for plaintext, for proxies and for other languages.

| Not built | Why |
|---|---|
| Writing HTTP/2 frames beside gRPC's writer | Both would have to share the flow control of one connection |
| A heartbeat every 1.5 s | It would save a third of the idle cost. But a renewal that is 300 ms late would then mark reads stale, and at the peak some are |
| A renewal that waits for the next change | At most a tenth of the writes, and `WaitForCursor` would need its own request |
| Several hubs | The mutex has 0.1 cores |

Wrong guesses: the hub's mutex was a suspect, and is small. Removing gRPC was expected to halve the idle cost, and saved 27%. The kernel now has 38% of a heartbeat, and no function has over 2%.

## A read

`go test ./client -run '^$' -bench MirrorGet`, two runs of each version, in ns:

| | Zipf | Uniform | Absent |
|---|---|---|---|
| Before | 236, 269 | 303, 481 | 319, 331 |
| After | 169, 175 | 197, 244 | 195, 201 |

The clock takes 40 to 65 ns of that, since a lease must count a suspend. Filling the result in place showed no gain beyond the noise by itself.
A copy of the key inside its record saves one of three dependent cache misses, and a hash lookup of the prefix replaces a binary search for absent keys.

## Results

[The manual](../docs/performance.md) has the figures. What they showed beside those:

- 40,000 mirrors at the peak overload the machine: writes were refused within 5 s, and the run had no figures. At 5,000 writes/s they run, with every answer right.
- The first attempt with 40,000 had too little time in any case. The import takes 30 s, and the starts 40.
- On four contended cores, a start of 3,000 mirrors made the replica stale, so the mirrors reconnected up to 12 times, and it took 28 s. Nothing limits the CPU time of TLS handshakes.
- The mirrors' p99 is far above their replica's even with 800 on each: 141 against 20 ms. 2,500 mirrors share each process of four threads, and its collections are the suspect. That was not examined.
- A node reports 64 lagging prefixes, and merges further ones. When dead mirrors exceed that, other keys' confirmations also wait for their leases. No run showed it.
- `watch-idle` with 10,000 Go clients of one watch each did not finish on four cores, for a cause that is not known, so the scenario leaves that case out.

## All changes together

`main --loss 0.1 --duration 15s --records 500000 --mirrors 10000 --mirror-regions ap-south --join-interval 0`, alternating, each version with its own benchmark. The later one also has the event loop and a lighter load generator.

| | 600ff07 | 2f1d069 | Target |
|---|---|---|---|
| Mirrors' p50 over the floor, ms | 89, 57, 77 | 35, 45, 36 | |
| Their p99 | 487, 262, 469 | 385, 224, 352 | 50, with 40,000 |
| Cores that they add to their replica | 4.2, 4.2, 4.0 | 2.4, 2.5, 2.3 | 2 |
| Memory that they add, MB | 712, 713, 702 | 581, 618, 609 | 1,000 |

The ranges of the p99 overlap, so it shows no gain. No read was refused, but two of the later runs had 171 and 296 stale periods.
