# K246: a node drops clients that read at 50 KB/s

**Found by** an independent model tester of the clients, as a lead.

**How it showed.** Four clients each read 7.7 MB through a proxy at 50 KB/s. After about 20 s the node closed the connections of `tidemark list`, `tidemark watch` and an etcd range through HTTP.
It logged "it does not read a large response" for one of them, and nothing for the others.

**Cause.** A socket accepted up to 4 MiB at once, and Linux resumes a write only when a third of that is free, which takes 27 s at that rate. The node saw no progress for its 10 s.
By reading, the other two were closed by gRPC's keepalive, whose ping waited behind the same data.

**Fix.** Accepted sockets have a `TCP_NOTSENT_LOWAT` of 64 KiB. It does not limit the data in flight. The same run then lost no connection in 70 s.

**Cost.** A sender that waits for its link is woken more often, also for connections from other nodes. The effect on throughput was not measured. Data that the kernel used to hold for a slow reader now counts as the node's memory in transit.

**Limit.** A ping still waits in the buffers of a proxy, and has 10 s. At 20 KB/s one of the four clients lost a connection once in 70 s.

**Test.** `node.TestAcceptedSocketQueuesLittleDataForASlowReader`.
