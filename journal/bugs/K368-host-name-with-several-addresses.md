# K368: one host name with several addresses never fails over

**Found by** a model tester who repeated public bug reports of similar systems.

**How it showed.** A get through a name whose first node was paused failed. A replica whose `--join` name listed itself first never joined.

**Cause.** The dialer always takes the first address that accepts TCP.

**Fix.** The dialer tries last the addresses that have failed most recently. The client reports a session that did not open, the pool a failed call, and a joining replica a seed that is not live.
An address that was reached only after a wait for another is not demoted, or a distant node behind a broken IP family would time out in every attempt.

**Rejected.** A random order would put one client's connections on different nodes. Making each address an endpoint of its own would change the lists of seeds at run time, which several state machines index.

**Later.** Commands that call each endpoint once, such as `status`, still failed if the first address was paused. They now repeat the call once for each address, through `Dialer.TryEachIP`.

**Test.** `rpc.TestDialAfterAFailureReachesAnotherAddressOfTheHost`, `client.TestClientLeavesASilentAddressOfItsHost`, `client.TestGetStatusLeavesASilentAddressOfItsHost` and `cli.TestCommandsLeaveASilentAddressOfTheirHost`.
