# K914: a mirror never tries the other IP addresses of its endpoint

**Found by** a tester, on bde1430.

**How it showed.** The endpoint was a name of two replicas, of which the first was paused or still starting. `OpenMirror` and the agent dialed that one for good.

**Cause.** The dialer prefers the address that last accepted a connection, until its caller reports a failure. Mirrors never did.

**Fix.** Each further stream to an endpoint first reports one, since a mirror opens it only when the previous stream has not sufficed.

**Test.** `client.TestMirrorLeavesASilentAddressOfItsHost`.
