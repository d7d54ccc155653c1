# K1125: behind a load balancer, a new client's write reaches a voter that is cut off

**Found by** a tester, on 7a364663. bde1430 has it too.

**How it showed.** With one endpoint that balanced over three voters, 11 of 12 `put` commands were refused while the former writer was isolated.

**Cause.** The fix of [K910](K910-new-client-writes-to-an-isolated-node.md) held a new client's writes only if it had several endpoints.

**Fix.** It holds them with one endpoint too. The search for a live node already dials that endpoint again.

**Cost.** The first write of a new client whose only node is stale waits about 250 ms and one handshake.

**Limit.** The search dials once for the write connection. A balancer that selects the isolated voter twice in a row still gets that write refused.

**Test.** `client.TestNewClientSendsNoWriteToAStaleNodeBehindALoadBalancer`.
