# K889: `withdraw --replica` keeps that replica's grants for named clients

**Found by** an independent model tester.

**How it showed.** The command was confirmed, and the replica's key still wrote in the name of a client that a second grant listed.

**Cause.** Each named client has a row of its own, and the command edited only the row for every caller.

**Fix.** Without `--for-client`, the CLI lists the replica's rows, and withdraws from all of them. `--for-client '*'` selects the one row, as before.
The writer could have expanded a new kind of edit, but a writer of the previous release takes an unknown kind for a grant.

**Second fix.** A model tester of the fix delivered an abandoned `grant` between the listing and the edit, and it stayed. The command now lists again after its first edit, whose marks refuse any later arrival (`cli.TestWithdrawalFromAReplicaCoversAGrantThatFollowsItsListing`).

**Cost.** The command downloads the grants twice. It is atomic up to 1,000 rows or 32 KiB.

**Tests.** `access.TestWithdrawalFromAReplicaCoversItsNamedClients` and `cli.TestWithdrawalFromAReplicaLeavesNoneOfItsGrants`.
