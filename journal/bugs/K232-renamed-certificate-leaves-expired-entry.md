# K232: a replica whose certificate gets another name leaves an expired entry

**Found by** an independent model tester of the operator's tools.

**How it showed.** About 10 s after a running replica's certificate was replaced by one with another name, the replica was both live and expired. `admin revoke` exited with 6, and `fleet remove` refused the node as running.

**Cause.** An entry belongs to a certificate's name. The process registered again at a private location, and could not remove its old entry, which has the same process ID.
A second change of the name would have found the private location taken too.

**Fix.** The node keeps its earlier certificate in memory. It registers under the new name, at a location of that name, and removes the earlier entry over a connection
with the earlier certificate. It then moves back to its usual location, so that the next process of a `--serve-stale` node inherits the entry. The earlier entry accounts for its reads meanwhile.

If the earlier certificate is revoked or expired, nothing can prove that both entries are one process, and the entry expires. `fleet remove` now accepts it, because
a process counts as running for each name separately: by its reports, and by the certificate with which it answers a probe.

The writer had the same mistake when it asks other voters about a silent member: the reports for one name kept the entry of another from expiring.

**Options that do not work.**

- Refusing another name until a restart is three lines. But release 0.2.0 accepts one, and a fleet that missed the warning would stop when its old certificates expire.
- The writer could drop an entry whose process ID has a second one. Any replica's key can register any ID, and could then hide a node that is cut off.

**Cost.** A change of the name replaces all of the node's connections to other nodes at once, instead of over 10 s. It takes up to four roster updates. No format changes.

**Tests.** `node.TestReplicaWhoseCertificateIsRenamedKeepsOneEntry`, with a mutation, `TestEntryOfARevokedNameIsRemovedWhileItsProcessRuns`,
`roster.TestMemberWhoseCertificateIsRenamedKeepsOneEntry` and `TestReportsUnderANewNameDoNotDelayTheExpiryOfTheEarlierEntry`.

**Real processes.** At round trips of 200 ms, one entry was left in each of these cases: a plain change, `--serve-stale` with a later start while cut off, a restart 0.7 s and 2 s after the change,
voters of 0.2.0, and an immediate revocation followed by `fleet remove`. None of about 260 reads in each was refused or stale.
