# K909: an administrator's command times out while its first endpoint is cut off

**Found by** a tester, on bde1430.

**How it showed.** The former writer's region was cut off. With one of its voters as the first endpoint, `admin revoke`, `permissions withdraw` and `purge-history` exited with 4 every time, although the other voters had a writer.

**Cause.** That voter sent the command's barrier to the deposed writer beside it, and waited 15 s for a result. The command never reached its second endpoint.

**Fix.** A voter that has applied no batch for 2 s sends nothing, and redirects the command to the other voters. A stale voter that still gets batches, as on slow disks, handles it as before.

**Review.** A voter that restarted during the partition still held commands. Its silence now counts from its start.

**Test.** `voter.TestVoterWithoutAWriterRedirectsACommand`.
