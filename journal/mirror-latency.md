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

## The fan-out

The worker of 50 mirrors had the same p99 as those of 2,500 (317 and 314 ms), so **the earlier suspicion of the workers was wrong**: the delay arose before their sockets.
And the prefixes that few mirrors hold had a p99 of 282 ms. The hub notified mirrors from its own goroutine, and yielded after each 32, so its next step,
and its next report for a confirmation, waited until the change of the shared prefix had gone to all 10,000.

Now each step's notifications have a goroutine of their own. Later steps overtake a fan-out, and a second change joins the responses that have not been sent.
These are p99s in ms of alternating runs on five cores, with 4,000 mirrors and two shared changes a second:

| | The shared prefix | The others |
|---|---|---|
| The hub notifies | 125, 101, 120 | 69, 72, 72 |
| **A goroutine for each step** | 108, 80, 93 | 58, 41, 57 |
| The same, and it waits for the hub's mutex between two groups | 94, 101, 94 | 57, 51, 50 |

**With 10,000 mirrors at the peak it shows no gain,** and the other prefixes still have a p99 of about 200 ms. So that was not the main cause.
The remaining suspects are the replica's garbage collections and the queue at the hub's mutex. An execution trace of that replica on 32 cores would decide.

| Other option | Why not |
|---|---|
| A fixed number of senders, each of which wakes the next | A sender that blocks on a full socket would keep its slot, so paused mirrors would slow the others |
| Several hubs | Goroutines wait for the mutex, 7 ms each on five saturated cores, but hold it for a few percent of a delivery's time |
| Acknowledgements only for the keys of a confirmed write | By estimate it would save 2 cores in T21. But a report is about all keys, and its 64 prefixes cannot list the unacknowledged ones. It needs another report format |

The B-tree of prefixes took 12 µs for each write with 40,000 of them, or 0.24 cores at the peak, and is now a hash lookup for each length of prefix.
The whole replica used 3.48 cores before, and 3.17, 3.40 and 3.43 after, so that gain is within the noise. The rest of the profile is flat: half of a delivery is the kernel's, and no function of ours has over 2%.

## TLS handshakes

A handshake takes a node 1.2 ms, most of it before the client has shown a certificate, and nothing limited their number. Now each CPU admits 500 a second, hosts take turns, and one that has waited 4 s is refused.

| Other option | Why not |
|---|---|
| A slot from the hello to the end | A client that stops sending would keep it |
| A slot for each step between two reads | The second step would queue again behind new hellos, so in a long burst none would finish within the socket's 5 s |

Nodes cannot be told from clients before the handshake, so in a burst from thousands of hosts a node's new connection waits with theirs. A handshake counts as one, whatever the client's certificates cost to verify.
The limit is not reached in T22, where 1,000 mirrors a second start on nodes that may use 32 CPUs. So it changes nothing there.

## The benchmark

- The scenarios of mirrors and agents lacked the main job's limits on the load generator's collections and threads, and now have them.
- A worker's collection delays 2,500 mirrors at once, which no real mirror does. A worker now has at least 2 GiB of headroom, about what it has with 2M records, and the report counts its collections.
- Agents run with their defaults, and no longer with `GOMAXPROCS=2`.
- **Failed:** `nice -n 10` for the mirrors, agents and OPAs. The replicas' p99 in T21 fell from 454 to 69 ms, but the consumers starved, and revocations took 2,269 ms in place of 742. It was reverted.

## The roofline on one machine

The cluster, its load and the emulated network use about 20 of the 32 cores at the peak. A delivery costs the node and the mirror about 45 µs each, so the mirrors' costs are:

| Case | Cores in all | One change of the shared prefix | Least time for it |
|---|---|---|---|
| T19 with 10,000 | 25 | 0.9 core-seconds, on about 9 cores | 100 ms, and twice that for two in a row |
| T19 with 40,000 | 40 | 3.6 core-seconds | The machine is overloaded |
| T21, with acknowledgements and 50 bundles | 30 or more | 2.5 core-seconds, on about 8 cores | 300 ms, beside the floor of 195 |

Even with mirrors on machines of their own, a replica needs 0.45 core-seconds to write to 10,000 sockets, so T19's 50 ms need over ten free cores, or about 3,000 mirrors on a replica of four.

## Results

Each cell is one run, so only large differences mean anything. Both later commits include changes of the benchmark, so **the gain of T21 is not the product's alone.**

| | 80142c3 | c4b61f0 | 30487af | Target |
|---|---|---|---|---|
| `agents`: p50 and p99 of a revocation, ms | 698, 2,002 | 307, 845 | 348, **742** | 500 |
| The worst replica's own p99 over the floor | 1,526 | 273 | 454 | |
| Cores of 500 agents; 50 OPAs; 10,000 mirrors | 3.7; 4.2; 4.3 | 2.0; 4.2; 4.3 | 1.7; 3.8; 4.5 | |
| `agents --rate 5000`, which leaves idle cores: p50 and p99 | | | 208, 438 | |
| `main --mirrors 10050 --mirror-regions ap-south --join-interval 0`: the mirrors' p50 and p99 | 44, 314 | 22, 224 | 30, **289** | 50 |
| That replica's cores, of which about 1.1 are not for mirrors | 3.48 | 3.17 | 3.40 | 2 more |
| `mirrors-replica-kill --duration 8s`, 5,000 mirrors: the others' p99 before and after | 90, 81 | 113, 108 | | 25 more |
| The affected mirrors are current after, s | 1.1 | 1.1 | | 5 |
| `mirrors-surge --mirrors 10000 --duration 11s`: the others' p99 before and after | | | 79, **150** | 25 more |

T19 and T21 at the peak, and T22's surge, are still missed. After the surge the machine has 20,000 mirrors, and its replicas' own p99 over the run is 101 ms. 40,000 mirrors were not run again.
