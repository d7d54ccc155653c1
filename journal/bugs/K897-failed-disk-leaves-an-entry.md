# K897: after the runbook "Failed disk", every confirmation fails

**Found by** a tester, on bde1430.

**How it showed.** A voter whose store had stopped was shut down, and its machine rebooted with a new disk. The runbook's checks passed, but its old entry had expired and failed every confirmation.

**Cause.** `Deregister` gave up after 1 s if the node's own store did not advance, which it took for a partition. A longer wait would not suffice:
the update is conditional on the entry in the node's own store, and the writer changes that entry when it expires the node.

**Fix.** If the forwarded removal has no success, the node calls `Fleet/Deregister` on all other voters. A voter passes a barrier, and removes the rows of that process which the caller's certificate name owns, as its own store shows them.
A voter without a quorum refuses within 2 s. The warning now names the remedy, and the runbook has the step for a node that did not stop gracefully.

**Cost.** A node that is cut off takes up to 3 s longer to stop. Voters of 0.4.0 lack the method, so the fix needs one upgraded voter.

**Test.** `roster.TestNodeWhoseStoreHasStoppedLeavesTheRoster`, whose forwarded request now never gets a result, as with a stopped store. `node.TestVoterDeregistersOnlyTheCallersOwnProcess` covers the permissions.
