# K348: with TLS, `replace-voter` fails through the new voter

**Found by** an independent model tester of the fixes to the operator's tools, as a lead. With the new voter as its only endpoint, the command exited with status 1 after 5 s:
"no voter can carry out the request" (4 of 4). It passed without TLS. The manual says that it works through any node.

**Wrong guess.** The lead said that the command took effect. It did not in any run: the tester's script repeats it through a replica.

**Cause.** A redirect names the voters in the node's store. With TLS, a new voter receives no batch until it has a slot, so its redirect was empty.

**Fix.** A voter whose store has no membership, and that is not the writer, redirects to the addresses of its configured slots.

**Cost.** None.

**Test.** `cli.TestReplaceVoterWorksThroughTheNewVoter`. The real-process case passes (4 of 4), and so do the tester's disaster runbooks.
