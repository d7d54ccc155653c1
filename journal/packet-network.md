# The benchmark's packet-level network

## Problem
With delay added inside each process, the main job had a p99 of 22 ms over the floor. Over real packets at an MTU of 1,500 and 0.1% loss it had 21 s.
The kernel's TCP had never seen a round trip or a loss, so the benchmark hid slow start, congestion control and retransmission, for the peers too.

## Options
| Option | Result |
|---|---|
| `tc netem` | Not in this kernel |
| A namespace for each region | Shows the faults, but cannot partition one node from its neighbours, or count one node's bytes |
| **A namespace for each node, and a TUN device for each ordered pair of regions** | One goroutine owns a path's descriptor and queue, so packets cross no channel. Traffic inside a region stays in the kernel |
| Passing 64 KiB offloaded packets through the TUN device | Not built. It would cut the emulator's CPU, but give receivers an offload that many paths lack |

The paths now run in a child process, and read their packets from a ring of a packet socket with the kernel's timestamps. An arrival wakes no thread, and a late read delays no packet.
[The main job's tail](main-tail.md#changes) has the gains. The table below precedes that.

The process executes itself again under `unshare`, so the kernel deletes every device and tmpfs however it ends.

## What the emulator adds
| Measurement | Result |
|---|---|
| `BenchmarkAddedDelay`: 45 MB/s on one path of an idle machine, from send to receive | p50 0.24 ms, p99 0.72-0.84 ms, p99.9 1.6-2.1 ms in three runs |
| Delivery lateness at p99, peak without joins, 32 cores of which 25 are busy | 1.5-2.0 ms in four runs |
| The same during joins | 3.0-7.8 ms in five runs |
| The same without joins on 14 saturated cores | 7 ms |

The generator's timers are as late as the emulator's, so this is the wait for a core, which every node has too. The two use 6 cores together at peak,
about half of that in the kernel's network stack. Each report has `emulator_lateness_p99_ms`, `stolen_cores` and `queued_threads`.

## Wrong guesses
- **That the emulator should have priority.** At nice -15 on 14 saturated cores its lateness fell from 7.1 to 5.1 ms, but the nodes starved, 38,000 datagrams overflowed
  their sockets in 8 s, and the p99 rose from 63 to 376 ms. `SCHED_FIFO` left the lateness at 2.7 ms against 3.0, and made the generator 270 ms late. One run each.
- **That a namespace can have any default congestion control.** Its sysctl accepts only what the machine allows to unprivileged sockets. A route accepts any,
  but replaces an algorithm that a socket selects before it connects.
- **That it can cap socket buffers.** `net.core.rmem_max` is global. The datagram transport asks for only 208 KiB, so it behaves alike everywhere.

## Faults without the program's help
A full disk is the node's tmpfs remounted at its current size. A partition is a routing rule. A CPU limit is one core, with SIGSTOP for 90 ms in every 100,
since a cgroup would outlive the process. So etcd and NATS get the same faults, except the slow disk and the failed sync.
