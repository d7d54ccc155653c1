# Injected delay and partitions

## Problem

The latency target is 5 ms over the physical floor at p50, and a write crosses up to three delayed links. So the delay
that the local cluster injects must be accurate to well under 1 ms, at hundreds of MB/s, without root.

## Options

| Option | Result |
|---|---|
| `tc netem` | Not tried: it needs root, and `tidemark dev` must need only Go |
| A proxy process between regions | Not built: two more socket hops for every message, and one process that carries all WAN traffic |
| The dialer delays both directions, with `time.Sleep` | Late by 0.79, 0.83 and 0.74 ms at p50 |
| The same, with a `timerfd` in the runtime's poller | Late by 0.08, 0.11 and 0.06 ms at p50. Chosen |

The figures are from `go test -bench DelayError ./internal/dev/netfault`, three alternating runs of 3 s on a shared 32-core
VM, and include the loopback hop itself. p99 was 1.13, 1.91 and 0.99 ms with `time.Sleep`, and 0.21, 0.25 and 1.80 ms
with the `timerfd`; other jobs ran on the machine. One connection with 40 ms of delay carries 1.65 GB/s, which is the
limit of its 64 MiB queue.

An idle Go process waits for its next timer in `epoll_wait`, whose timeout is in whole milliseconds. A `timerfd` wakes
that call on time. A busy process has the opposite problem: it checks timers at each scheduling decision but polls the
network only when a processor is idle. So the sleep uses both, the descriptor and a read deadline on it.

## Partitions

Blocking `Write` during a partition looked simplest, but a kernel accepts writes into its send buffer, and grpc-go
waits for its writer before it closes a connection. So a blocked link queues writes instead. Links inside a region use
the socket directly until they are first blocked, so that bootstrap copies pay nothing.

Faults are declared in one file that all nodes read, and not sent as commands. Otherwise a node that restarts inside a
partition would run healthy until the supervisor reached it.

## Ports

A node must keep its ports while it is down, on a machine where other tests open thousands of connections. The
supervisor binds each port with `SO_REUSEADDR` and never listens. Linux then lets the node listen on it, refuses
connections while the node is down, and assigns the port to nobody else.

The first version asked the kernel for those ports. In a test, another cluster was then given one of them in the second
between a stop and a start, and a node could not listen. With 22 ports on each side, drawn from about 7,000, that happens
7% of the time. Ports now come from below the kernel's ephemeral range, and the search starts at an offset that advances
with the time of day.

## Further limits of the injected faults

- A bandwidth limit is shared by the connections that one node has dialed to another.
- When a process is killed, the bytes in flight on connections that it dialed are lost, and those peers see the
  connection close without the link's delay.
