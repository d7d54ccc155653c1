# K269: `GetStatus` describes a node of another cluster, and `fleet wait` waits for its cursor

**Found by** an independent model tester of the clients, by reading.

**How it showed.** With `--cluster-id` and a first endpoint of another cluster, `fleet wait` named every healthy node as unconfirmed, and exited with 6.
Behind a load balancer, a Go client returned the status of either cluster.

**Cause.** `GetStatus` calls an endpoint without a session, and only sessions checked the cluster ID.

**Fix.** `GetStatus` skips a node of another cluster than the configured or adopted one, and dials a load balancer again as a session does.
It returns `ErrClusterChanged` only if no endpoint was unreachable. A node that has joined no cluster still answers.

**Failed attempts.** The first passed cursor 0 from `fleet wait`, which then reports that cursor. The second raced with the adoption of the first node's cluster.
The third took the client's mutex, and its test hung. That was no deadlock: the test's client had no certificate in the run with TLS.
An immutable copy of the option would have missed the adopted cluster, so the ID is an atomic pointer.

**Cost.** None.

**Test.** `client.TestGetStatusSkipsTheNodesOfAnotherCluster`, `client.TestGetStatusKeepsTheAdoptedClusterBehindALoadBalancer` and `cli.TestFleetWaitTakesNoCursorFromAnotherCluster`.
