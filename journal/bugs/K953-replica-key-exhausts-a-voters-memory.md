# K953: a valid replica's key can exhaust a node's memory

**Found by** `test.TestCostliestRequestsStayWithinAMemoryCap`. The manual already said that calls between nodes have no limits for each caller.

**How it shows.** One request of 6 MB with 3 million empty elements makes a voter allocate 440 MB, in `Fleet/SendReports` and `Fleet/ForwardRegistration`, and about 200 MB in `Replication/Attach` and `ReadValues`.
Any number of them can run at once. A revocation ends it ([K854](K854-revoked-key-exhausts-memory.md)).

**Cause.** Calls between nodes are exempt from admission, so that no client's load can refuse them. Only `Forwarding/Forward` measures a message before it decodes it.

**Fix.** The mechanism that bounds clients' messages in transit now has a second instance, of 512 MiB, for the calls between nodes that a replica's certificate makes. It counts each connection and call, unread requests, decoded requests and unsent responses.
A request is measured before it is decoded, and may have 524,288 fields. A forwarded request is compressed, so it is measured while it is decoded, by at most one goroutine for each processor. It counts, with its decoded values, until it is ordered.

No call is refused. Beyond the limit, the node closes a connection of the caller that holds the most, and a caller is a certificate's name at one IP address. With the name alone, the victim would be the fleet's busiest healthy connection.
A limit for each host without a total was rejected, because it bounds nothing for a key that is used from many hosts.

**The same mistake elsewhere.** Two errors quoted the whole cluster ID of a request, which made `History/ReadArchive` allocate 142 MB.

**Cost.** One more pass over each request other than a forwarded one, and a few locks for each message. This was not timed by itself.

**What remains.**

- A connection counts as 16 KiB and a call as 8 KiB, which is about a third of their memory. A response counts as at most 2 MiB, so that a small relay can send the largest batch.
- A key that is used from more hosts than the fleet has, or from behind the fleet's proxy, can get healthy connections closed. They reconnect.
- CPU time and file descriptors are not bounded. Voters and administrators are trusted.

A reviewer did not list these as a known issue: the memory is bounded, and [the manual](../../docs/security.md) promises no more against a valid key.

**Tests.** `server.TestReplicaHostThatHoldsTheMostIsDisconnected`, `server.TestFinishedMessagesOfAReplicaHoldNoMemory`, and the subtest `replica` of `test.TestCostliestRequestsStayWithinAMemoryCap`.

**A reviewer's lead, not followed.** In one run without a control, on starved cores, 50 honest replicas of one host with 20 pending puts of 1 MB each filled the writer's 512 MiB. It closed 9 connections, and all nodes recovered.
Each replica may send 8 MiB for each class before it has measured the path, so about 30 suffice. By the code, a closed forwarder resends its deltas as whole values, which adds to the overload. 40 replicas with edits of 1 MB held 200 MiB, because decoded sizes count.
