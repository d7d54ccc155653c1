# K333: a conditional put through a node that applies the upgrade from format version 1 late removes a TTL

**Found by** two independent testers, with a replica that was partitioned during `admin upgrade`. A put with `if_version`, or an etcd put with `ignore_lease`,
through that replica made a temporary key permanent. After any later failure of the writer, the repeat of such a saved put was refused with `request_id_reused`.

**Cause.** That of K320. A node omits `KeepLease` while its own format version is 1, but the writer executed the write in the cluster's version.

**Fix.** The writer drops a conditional or nested transaction whose message precedes the upgrade by its `AppliedIndex`, also if it was deferred for a scan.
A node of format version 1 builds both forms of the write. When it reads the upgrade, it resends at once, with `KeepLease`. Both copies have one sequence number,
so a writer of any release orders at most one. No message or format changes.

**Rejected.** The writer cannot set `KeepLease` itself: without it, a conditional put equals a permanent put, whose key would then expire.
K320's two special cases stay, because an earlier release as the writer or the forwarder still needs them.

**Cost.** A conditional write that is in flight during that upgrade takes one more round trip. Through a node of an earlier release it waits for the periodic resend:
2 s, or 10 s for a bulk write. In format version 1, such a write is converted twice.

**Limit.** K334.

**Tests.** `forward.TestWriteBuiltForFormatVersion1KeepsTheTTL` and `forward.TestCloseRequestReturnsTheResultOfAWriteBuiltForFormatVersion1`.

**A further cost,** found by an independent model tester of the fix. A write that waits for a scan during the upgrade is delayed by 2 s, or 10 s if it is bulk (5 of 6 runs), because its immediate resend counts as a duplicate.
Unmarking it at the upgrade was not tried: the first copy would then have to leave the second one's mark alone, or the write could be ordered twice.
