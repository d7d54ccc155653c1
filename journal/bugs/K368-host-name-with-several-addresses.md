# K368: one host name with several addresses never fails over

**Found by** a model tester who repeated public bug reports of similar systems.

**How it showed.** A get through a name whose first node was paused failed. A replica whose `--join` name listed itself first never joined.

**Cause.** The dialer always takes the first address that accepts TCP.

**Open.** A random order would put one client's connections on different nodes. The likely fix treats each address as an endpoint of its own.

**Test.** `rpc.TestRepeatedDialsReachEveryAddressOfAHost` is expected to fail.
