# Recovery under a constant load

Several overloads outlasted their cause, because being behind cost more than being current: [K868](bugs/K868-relay-drops-healthy-voters.md), [K891](bugs/K891-clients-never-finish-their-handshakes.md), [K892](bugs/K892-replaying-watches-never-catch-up.md) and [K893](bugs/K893-lagging-watches-multiply.md).
The fault tests missed them. Their writers wait for each result, so the load falls when the cluster slows, and they have few watches and clients.

`TestClusterRecoversFromEachFaultUnderLoad` writes at a fixed rate through all six regions, with TLS, beside the checked workload. Its watches, clients and mirrors use three replicas of a region without voters.
After each fault it requires that every region saves a write, that every node, watch and mirror is live beyond that write, and that no write fails for 3 s. Its timeouts only detect a backlog that never ends. It takes four minutes, so it runs only with `-recovery-rate`.

```sh
go test ./test -run RecoversFromEachFault -v -full -timeout 20m -recovery-rate 4000 -recovery-watches 3000 -recovery-outage 15s
```

That command ran once, on 7 shared cores, and violated no promise. The times are seconds from the repair, and the test checks the columns in turn. Its six writes take 0.9 s without a fault, and one that times out takes 3 s.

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

A region offers 10,000 writes in 15 s. The test has no narrow links, large values or two faults at once, and has not run at the peak or on the release that had these bugs.
