# K876, K877: a retired voter stays in the roster, and fails every confirmation

**Found by** two testers, on bde1430.

**How it showed.** K876: `replace-voter` of a running voter, or with TLS a `set-voters` that exchanges one with a full disk, left its entry. K877: a replaced machine booted once, and registered in the 100 ms before its exit.

**Cause.** `ErrRetired` stops the node's forwarder before `Deregister` runs. In K876's second case, the writer also ends the voter's certificate without waiting for it. In K877, a voter registers before it knows that it has a slot.

**Status.** Open, and no fix has been built. The voter could deregister before its parts stop, and register only once it is admitted.

**Test.** `node.TestRunningVoterThatIsReplacedLeavesTheRoster` is expected to fail. It shows the common cause. K877's own trigger is a race, and has no test.
