# Recovery under a constant load

Several overloads outlasted their cause, because being behind cost more than being current: [K868](bugs/K868-relay-drops-healthy-voters.md), [K891](bugs/K891-clients-never-finish-their-handshakes.md), [K892](bugs/K892-replaying-watches-never-catch-up.md) and [K893](bugs/K893-lagging-watches-multiply.md).
The fault tests missed them. Their writers wait for each result, so the load falls when the cluster slows, and they have few watches and clients.

`TestClusterRecoversFromEachFaultUnderLoad` writes at a fixed rate through all six regions, with TLS, beside the checked workload. A tenth of the writes are edits of documents of 15 KB. Its watches, clients and mirrors use three replicas of a region without voters.
After each fault it requires that every region saves a write, that every node, watch and mirror is live beyond that write, that every client reads it, and that no write fails for 3 s. Its timeouts only detect a backlog that never ends. It takes eight minutes, so it runs only with `-recovery-rate`.

```sh
go test ./test -run RecoversFromEachFault -v -full -timeout 20m -recovery-rate 4000 -recovery-watches 3000 -recovery-outage 15s
```

That command ran once, before the test had edits and its last five faults, on 7 shared cores, and violated no promise. The times are seconds from the repair, and the test checks the columns in turn. Its six writes take 0.9 s without a fault, and one that times out takes 3 s.

| Fault, for 15 s | Writes | Nodes | Watches | Mirrors | Failed writes |
|---|---|---|---|---|---|
| None | 0.9 | 1.6 | 1.6 | 1.9 | 0 |
| The clients' replica is paused | 1.2 | 2.5 | 2.5 | 2.5 | 0 |
| Two of the three replicas are stopped | 1.2 | 1.9 | 1.9 | 2.3 | 0 |
| That region is cut off | 5.1 | 6.5 | 6.5 | 6.5 | 11,568 |
| All its replicas are wiped | 5.1 | 6.3 | 8.2 | 8.2 | 12,335 |
| A region with voters is cut off | 4.5 | 5.4 | 5.4 | 5.5 | 9,647 |
| The writer is killed | 1.2 | 1.6 | 1.6 | 2.1 | 1,167 |
| A voter's disk is slow | 1.3 | 1.8 | 1.9 | 2.3 | 0 |
| A voter is wiped | 1.2 | 3.6 | 3.6 | 3.6 | 0 |

A region offers 10,000 writes in 15 s.

That version had no fault of the relays alone, of a link, or of a consumer, and it never used the watches' clients for anything else. The completed test ran once, with 1,200 writes/s, 500 watches and faults of 6 s, on four saturated cores. It violated no promise.

| Added fault | Writes | Nodes | Watches | Mirrors | Clients | Failed writes |
|---|---|---|---|---|---|---|
| The region's relays are killed | 1.3 | 3.5 | 3.5 | 3.5 | 4.0 | 73 |
| Its links carry 1 Mbit/s | 4.6 | 6.7 | 6.7 | 6.7 | 7.3 | 956 |
| The watches read nothing | 1.6 | 5.0 | 5.0 | 5.1 | 5.6 | 0 |
| A client imports through that region | 4.7 | 8.0 | 8.0 | 8.0 | 8.7 | 699 |
| The region is cut off, and the writer is killed | 4.8 | 8.1 | 8.1 | 8.1 | 9.8 | 2,079 |

A second cluster shared the cores during the first four faults of that run. Recovery then took up to 82 s, after the region was wiped, and 107 writes failed without a fault.

The test has not run at the peak, or on the release that had these bugs. Its mirrors are small, and it pauses no client's process. [`experiments/overload`](../experiments/overload) has single overloads with large mirrors and narrow links.
