# K876, K877: a retired voter stays in the roster, and fails every confirmation

**Found by** two testers, on bde1430.

**How it showed.** K876: `replace-voter` of a running voter, or with TLS a `set-voters` that exchanges one with a full disk, left its entry. K877: a replaced machine booted once, and registered in the 100 ms before its exit.

**Cause.** `ErrRetired` stops the node's forwarder before `Deregister` runs. In K876's second case, the writer also ends the voter's certificate without waiting for it. In K877, a voter registers before it knows that it has a slot.

**Fix.** A voter that exits with an error leaves through `Fleet/Deregister` ([K897](K897-failed-disk-leaves-an-entry.md)), which needs no forwarder, and accepts an unrevoked voter's certificate that has lost its slot.
It also does so after a registration with an unknown outcome. A voter that finds itself restored from a memory snapshot does not, because the original has the same entry and may still run.

Registering only after the admission was rejected: a voter with a failed disk is never admitted, and still serves reads.

**Cost.** A removed voter's key can remove that name's entries until it is revoked. If it is revoked first, or the process is killed, the entry expires and `TidemarkFleetMemberSilent` pages.

**Test.** `node.TestRunningVoterThatIsReplacedLeavesTheRoster`. `roster.TestRetiredVoterRemovesARegistrationThatItsStoreLacks` forces the order of K877's race. The tester's four cases and their controls pass.
