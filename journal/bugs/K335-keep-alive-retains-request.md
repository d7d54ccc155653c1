# K335: an idle keep-alive stream keeps its last request in memory

**Found by** a model that investigated a failure of `TestEveryRouteStaysWithinAMemoryCap -full`. The replica had 4,085 MiB resident, for a cap of 2 GiB.
`LeaseKeepAlive` alone reached 5,149 MiB, with 1,000 streams that each sent a padded, compressed request.

**Cause.** A pending renewal stored the method value `request.Release`, which holds a copy of its receiver, and so the decoded message with its unknown fields.
The response ended the charge for that message, but the array behind the queue of renewals still referred to it. The other two handlers that call `Release` do not store it.

**Fix.** The handler drops the message once it has read the lease's ID.

**Cost.** None.

**Test.** `etcd.TestIdleKeepAliveStreamRetainsNoRequest`. At full size, that route now passes with 889 MiB resident.

**What remains.** The test's subtest `together` also exceeded the cap by itself before this fix, with 2,538 MiB resident, and it sends no keep-alive. It ran without `-cgroup`,
and the [budget that the quotas share](../../docs/fairness.md#what-one-client-can-hold-on-a-node) exists only under a cgroup limit.
A build that was patched to assume a limit of 2 GiB passed twice, with 1,445 and 1,376 MiB. So without `-cgroup` that subtest still fails at full size. The whole test was not run again.
