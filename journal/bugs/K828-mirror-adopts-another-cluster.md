# K828: a new mirror adopts another cluster at the address of a crashed replica

**Found by** a tester, on bde1430.

**How it showed.** A node of another cluster listened at a crashed replica's address. Up to 9 of 16 new agents served its records as live. With `--cluster-id` they exited, although their endpoint was healthy.

**Cause.** An endpoint named the region's nodes without naming its cluster, and the mirror adopted whichever stream committed first.

**Fix.** The first response has `cluster_id`. Until the mirror has a cluster, a discovered node must have the cluster of the node that named it, and its refusal does not end `OpenMirror` before it has shown that.
The mirror also keeps no addresses from a node of another cluster. A node of bde1430 names its cluster only in its snapshot, so mirrors stay on such an endpoint instead of spreading.

**Test.** `mirror.TestOnlyAnEndpointDefinesTheCluster` and `TestAddressesOfAnUnnamedClusterWaitForItsSnapshot`.
