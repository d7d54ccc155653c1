# The latency of mirrors and agents

**Problem.** At the peak, 10,000 mirrors on one replica had a p99 of 224 to 385 ms over the floor (T19: 50). A revocation took 1.5 s at p99 with 500 agents and 50 OPAs
(T21: 500 ms), and an agent used 0.09 cores (T20: 0.05). [The earlier runs](mirror-scale.md) could not say which part was the product's, since the benchmark shares its machine.

So the report now has the CPU time of the mirrors, the agents and the OPAs, and divides the latency by prefix and by the size of the worker process.
With `--mirrors 10050`, the last worker has 50 mirrors, and shows the latency without 2,450 neighbours.

Unless stated, a figure is **one run** on a 32-core AMD EPYC VM with `--loss 0.1 --records 500000 --duration 15s`.

## An agent's CPU time was thread wake-ups

In a profile of 30 agents, the Go scheduler and its monitor thread had 66% of the time. Each message woke three goroutines in turn, each of those woke a thread that found no work, and the monitor polled meanwhile.

| Change | Gain by itself, on five busy cores |
|---|---|
| One processor while the agent uses under half a core | 0.105 to 0.045 cores at 200 writes/s, with `GOMAXPROCS=1` on an unregistered agent |
| A timer slack of 1 ms, as on a node. The reload command does not inherit it | 0.045 to 0.039 there. An agent of T21: 0.0026 to 0.0020 cores, and 66 to 33 context switches a second |
| The collector's pacer polls every 250 ms, in the same wake-up as the processor count, and not every 50 | Not measured by itself |
| A renewal causes no report. It had changed the activation's position, which the mirror advances anyway | One message a second. Not measured by itself |
| An acknowledgement no longer starts the 10 ms between two reports | Up to 10 ms of each confirmation, and one timer for each change. Not measured by itself |
| 64 gRPC workers, and not 64 for each CPU | 14 to 8 MB for an empty agent on 32 CPUs |

Together: 0.071 to 0.040 cores at 200 writes/s, and 0.010 to 0.002 for an agent of T21. The price is that a burst of local reads has one core for up to 250 ms,
and that below half a core a read can wait for one time slice (10 ms) of a bundle's encoding.

OPA is the largest consumer in T21, at about 18 ms for each bundle. 28% of that encodes the Prometheus metrics in its status report, which OPA 1.22.4 has no setting to omit.

## The hub stood still during a fan-out

The worker of 50 mirrors had the same p99 as those of 2,500 (317 and 314 ms), so **the earlier suspicion of the workers was wrong**: the delay arose before their sockets.
And the prefixes that few mirrors hold had a p99 of 282 ms. The hub notified mirrors from its own goroutine, and yielded after each 32, so its next step waited until
the change of the shared prefix had gone to all 10,000. Two such changes in a row took twice as long, and no report for a confirmation left meanwhile.

Now each step's notifications have a goroutine of their own. Later steps overtake a fan-out, and a second change joins the responses that have not been sent.

| Other option | Why not |
|---|---|
| A fixed number of senders, each of which wakes the next | A sender that blocks on a full socket would keep its slot, so paused mirrors would slow the others |
| Several hubs | Goroutines wait for the mutex, 7 ms each on five saturated cores, but hold it for 4% of a delivery's time |
| Acknowledgements only for the keys of a confirmed write | It would save about 2 cores in T21. But a report is about all keys, and its 64 prefixes cannot list the unacknowledged ones. It needs another report format |

The B-tree of prefixes took 12 µs for each write with 40,000 of them, since each comparison missed the cache. A hash lookup for each length of prefix
took the replica from 3.48 to 3.17 cores. The rest of the profile is flat: half of a delivery is the kernel's, and no function of ours has over 2%.

## TLS handshakes

A handshake takes a node 1.2 ms, most of it before the client has shown a certificate, and nothing limited their number. Now each CPU admits 500 a second, hosts take turns, and one that has waited 4 s is refused.

| Other option | Why not |
|---|---|
| A slot from the hello to the end | A client that stops sending would keep it |
| A slot for each step between two reads | The second step would queue again behind new hellos, so in a long burst none would finish within the socket's 5 s |

Nodes cannot be told from clients before the handshake, so in a burst from thousands of hosts a node's new connection waits with theirs. A handshake counts as one, whatever the client's certificates cost to verify.
The limit is not reached in T22, where 1,000 mirrors a second start on nodes that may use 32 CPUs. So handshakes were not the cause of that miss.
