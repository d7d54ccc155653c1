# K953: a valid replica's key can exhaust a node's memory

**Open.**

**Found by** `test.TestCostliestRequestsStayWithinAMemoryCap`. The manual already said that calls between nodes have no limits for each caller.

**How it shows.** One request of 6 MB with 3 million empty elements makes a voter allocate 440 MB, in `Fleet/SendReports` and `Fleet/ForwardRegistration`, and about 200 MB in `Replication/Attach` and `ReadValues`.
Any number of them can run at once. A revocation ends it ([K854](K854-revoked-key-exhausts-memory.md)).

**Cause.** Calls between nodes are exempt from admission, so that no client's load can refuse them. Only `Forwarding/Forward` measures a message before it decodes it.

**Why it is open.** No fix was built. Measuring each message would cut the factor of 70 to about 4, but the key's holder could still send a thousand unfinished messages, which gRPC buffers.
Bounding those means metering the connections of replicas, which bypass gRPC's reader, and choosing one to close among thousands that share the name. A wrong choice there cuts off a healthy region.

**Test.** The subtest `replica`, which is expected to fail.
