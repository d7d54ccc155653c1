# What etcd clients see of a stale node

## Watches without require-leader
etcd never tells such a watcher that its member has no leader, and release 0.2.0 did the same. That is failure F1. The options come from
the source of `clientv3` 3.7.5, and only the last was built.

| Signal | What `clientv3` does |
|---|---|
| Metadata, or a field of a progress response | Nothing. An unrequested empty response also breaks programs that read `Events[0]` |
| Cancel each watch with a reason | It drops the reason, and closes the channel as if the program had asked for that |
| `etcdserver: no leader` | It closes every channel for good. Programs that did not ask for this do not reopen them |
| `Unavailable`, and refuse new streams | It moves to its next endpoint. With no live one it retries every 100 ms, `Watch` blocks, and a lagging node's events are withheld |
| **`Unavailable`, and new streams last 1.75 s** | The same move, with one attempt every 1.75 s. Patroni, which lists and watches again without a pause, needs that limit too |

`clientv3` hides this error from the program, so one with a single endpoint still needs require-leader to learn of it.

## Patroni stayed on a partitioned endpoint
Patroni 3.0.2 changes its endpoint only after a connection error or a timeout, which is 3.33 s with three endpoints. A partitioned etcd holds a
call for 7 s. Tidemark answered "no writer is reachable" after 3 s, so Patroni stayed, and demoted its database.

Raising the forwarder's 3 s to 7 s would turn the refusals of gRPC clients, whose usual deadline is 5 s, into unknown outcomes. Closing the connection
would hide the reason from `curl`. So only the gateway holds such an error back until 7 s have passed. In three network namespaces, Patroni then moved
after one timeout and kept its lock.

## The gateway dropped its options
The default header matcher of the grpc-gateway release in use forwards no `Grpc-Metadata-` header, and no test sent one. One table now sends every option through
every API. It also showed that `min-cursor` was ignored on writes, whose responses can hold records.

## Require-leader calls during a failover
A write used to be sent as long as the outage was under 1.75 s, and its outcome was then unknown if no writer came. It now waits on the stale node until that is live or
the 1.75 s have passed, and is then refused with etcd's own error.

## History in one response
etcd sends up to 1,000 revisions of history in one response, and five of its tests depend on that. Tidemark sent about 240 KiB. Joining for every client would
break those that accept only gRPC's default 4 MiB, so a watch joins up to 16 updates only with fragments or for `clientv3`.

## etcd's server tests
The 78 tests in nine files of etcd's `integration` package, which call the API without the client's retries, are not part of `test/upstream/run`. They were run by hand with its
adapter. They found that `RangeStream` ignored a sort target and sent a small range in one message, and that a require-leader stream without watches never ended.
With these fixed, 61 pass. The other 17 need larger limits or a quota (5),
TLS files or Auth (6), `Hash` (2), etcd's metrics or internals (2), a full TTL after a leader change (1), or no refusal during a failover (1).

## Puts applied twice behind HAProxy in HTTP/2 mode
An independent model tester saw this with stock `clientv3`. Tidemark does not cause it, and etcd does the same. When a backend dies with calls in flight, HAProxy 2.6.12 resets some of them with
`REFUSED_STREAM`, which by RFC 9113 says that the call was not processed. grpc-go then repeats the call by itself, below `clientv3`. A put has no request ID, so no server can recognize the repeat.

32 writers of one client put distinct keys for 40 s, while three nodes were stopped in turn, eight times in all. Each row is one run. A stats handler showed such a transparent retry for every key that had version 2.

| HAProxy | Signal | Tidemark: applied twice, of all puts | etcd 3.7.5 |
|---|---|---|---|
| `mode http`, `proto h2` | SIGKILL | 27 of 46,467 | 17 of 51,662 |
| The same with `http-reuse never` | SIGKILL | 36 of 53,215 | Not run |
| The same with `http-reuse always` | SIGKILL | 19 of 38,984 | Not run |
| `mode http`, `proto h2` | SIGTERM | 0 of 39,008 | 0 of 39,011 |
| `mode tcp` | SIGKILL | 0 of 85,498 | 0 of 66,416 |
