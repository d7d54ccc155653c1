# K895: an agent never reconnects once its endpoint is gone

**Found by** a tester, on bde1430.

**How it showed.** An agent moved from a replica that was scaled down to the region's other one. After that one restarted, the agent dialed only the removed endpoint, and OPA denied everyone.

**Cause.** A round of attempts omitted the discovered node of the last commit, instead of trying it last. And a stream never learned of replicas that started after it.

**Fix.** That node ends each round. A node sends `node_addresses` again, beside a renewal, when its region's nodes have changed. All streams of a node share one scan of the roster a second.

**Review.** A stopping node names only the others, so after its restart the mirror had forgotten it. The last node now ends each round whether or not it is listed.

**Test.** `mirror.TestMirrorReturnsToItsDiscoveredNodeOnceItsEndpointIsGone` and `test.TestOpenStreamLearnsOfANewReplica`.
