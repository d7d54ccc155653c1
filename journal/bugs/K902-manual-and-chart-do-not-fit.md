# K902: three commands of the manual do not give their result, and the chart does not fit the full size

**Found by** a tester, on bde1430.

**How it showed.** The systemd unit names a replica `HOST:7460`, so `fleet remove HOST` removes nothing. The chart's guide issues certificates for `tidemark`, while clients use `tidemark-replica`. Changing the CA needs a second directory, which the manual omits.
By reading, a replica's memory limit of 2 GiB includes its page cache, its 50 GiB of storage are below 2.2 times 30 GB, a rollout does not wait for complete replicas, `monitor` gets no grant, and all agents share one name's quota.

**Cause.** These pages and defaults were never run as written at that size.

**Fix.**

| Fault | Change |
|---|---|
| The replica's name | The unit passes `--name ${HOST}` |
| The certificates' hosts | The guide lists the Services |
| Changing the CA | The manual says to issue into a new directory |
| Memory and storage | A replica has no memory limit, like a voter, and requests 75 GiB. The example values give a voter 100 GiB. The default stays, because Kubernetes refuses a change of a StatefulSet's claims |
| The rollout | It keeps every old pod until a new one has been ready for `replica.minReadySeconds`. Readiness at `complete` was rejected, because it would delay the autoscaler's pods by minutes |
| `monitor`, the agents' quota and a lost region | The guide has the grant, the advice to use several names, and the procedure |

**Cost.** Each step of a rollout takes five minutes.

**Test.** The three tests in `test/chart/manual_test.go` read the unit, the guide and the values. The rollout and the procedure for a lost region have not run, since no test has Kubernetes's controllers.
