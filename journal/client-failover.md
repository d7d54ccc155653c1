# Clients and nodes that join, stop or are cut off

## A load balancer in front of the replicas
A Go client has one connection for writes and up to eight for reads. Only the first was probed, and behind a load balancer each
reaches another node. So a client read stale data for good while its probe said live, even with a second, healthy endpoint.
It also never dialed its own endpoint again.

| Option | Result |
|---|---|
| One connection for everything | Gives up the read throughput of several |
| Dial until all reach the same node | About 200 dials each, with 200 replicas |
| Replace the session until all are live | With half of the nodes cut off, one session of nine connections in 512 is |
| **Probe each; in the next session, dial each until it is live** | Chosen. A read connection that is in use costs one more idle stream |

Read connections are dialed only once the write connection is live, so in a full outage a client makes one handshake for each endpoint and round.

## etcd clients and a node that is not serving
etcd accepts no client connection until it is ready. A node cannot do that: other nodes and `status` use the same port, and
without TLS nothing shows who connects. `clientv3` spreads calls over every open connection, and repeats a transaction on almost no error.

| Option | Result |
|---|---|
| Hold the call until the node serves | A join takes seconds to minutes |
| gRPC health checking | `clientv3` does not enable it |
| HTTP/2 `REFUSED_STREAM` | gRPC repeats the call only once, possibly on the same node |
| **`Unavailable`, "there is no connection available"** | Chosen: `isSafeRetryMutableRPC` in `clientv3` 3.7.5 repeats on this text |

The price is a vague message for a client with one endpoint. Only the last option was built. The Go client's write stream
ends without a result instead of refusing, and a stopping node waits up to 2 s for the writes in flight.

## Require-leader
Every stale notice, however short, used to end these watches. They now end 1.75 s after the last batch that the node applied while live.
Counting from the stale notice instead would not work: a crash is noticed at once and a partition after 1 s, so no single
delay both outlasts a failover and keeps the 2 s bound on notices.

With 2,200 callers that never retry, a rolling restart of 11 nodes failed none of 447,673 rounds of a put, a read and a watch event.

## The rules in full

This is the behavior when format version 4 was introduced. The manual has what users rely on.

| Situation | What the client does |
|---|---|
| The node's connection fails, or it is silent for 2 s | Moves to the next endpoint |
| The node is stale for 2 s | Moves to a live endpoint if there is one; otherwise stays, and results are marked `Stale` |
| The node is live, but fenced or without a path to the writer | Moves to a live endpoint on which the failed read, or a barrier, succeeds. Stays if its own node then succeeds too and no write is stalled |
| An endpoint is a load balancer | Probes each connection, and dials again until all of them reach live nodes of its cluster |
| One call is silent for 4 s, or one stream is stale for 2 s | Repeats it, since an HTTP/2 load balancer can route it to another node. Each repeat doubles the 4 s |
| The node asks for a new connection | Connects to the same endpoint again. Watches resume without a notice |
| The endpoint is nginx | Sends under 1 MiB on each write stream. A larger transaction needs a larger client_max_body_size |
| The node has trimmed the cursor of a read or a watch | Asks the other endpoints before it returns `ErrTrimmed` |
| The node refuses a read as unavailable | Repeats it after 50 ms, 200 ms and then every 500 ms. While the node is stale the pauses grow to 10 s, and end when it is live again |
| The next node is behind | Waits up to 3 s for it to reach the greatest cursor seen, then tries another. No read goes back |
| A write's result was lost | Resends it with the same request ID until the context ends |
| A watch's connection is lost, or silent for 1.5 s, or for less if its node lags or was about to become stale | Yields a `Stale` update, then resumes without a gap or a repeat |
| The endpoints serve a restored cluster | Fails every call with `ErrClusterChanged`. If some endpoints are unreachable, it does so after 5 s, and only until a node of its own cluster answers |
