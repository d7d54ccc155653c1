# K354: a gateway client stays on a live node that cannot reach the writer

**Found by** an independent model tester of the clients, as a lead.

**How it showed.** On real processes, only the link between a replica and the writer was cut. 14 clients renewed leases of 30 s through the replica's JSON gateway, and changed their endpoint
only after a timeout of 3.33 s, as Patroni does. From 11 s after the cut, each call failed after 3.1 s. The three clients whose first call came that late stayed, and lost their leases.

**Cause.** The delay of [K39](K039-etcd-tools-fail.md) applied only to a stale, starting or stopping node. This replica stayed live through another voter.

**Fix.** The gateway also delays an `Unavailable` or `Aborted` error if the call itself has taken 1.75 s.

**Cost.** Such an error comes 7 s after the call began, unless the call has `hasleader` or a `Grpc-Timeout` header.

**Test.** `serving/etcd.TestGatewayDelaysErrorsOfALiveNodeThatCannotReachTheWriter`. On real processes all 14 leases now survive. Patroni itself was not run.
