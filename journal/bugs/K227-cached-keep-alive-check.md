# K227: a cached check lets a keep-alive renew keys that its caller or node may not write

**Found by** an independent model tester of the clients. It is a regression from the fix of K37.

**How it showed.** A lease with 20 keys was renewed once. A key outside the grant of the owner, or of the replica that took the keep-alives,
was then attached. All 12 later keep-alives succeeded.

**Cause.** The node cached its check by lease, caller and policy. That assumed that every later put has the same caller and node.

**Fix.** The index gives each lease a generation, which changes whenever a key is attached. It is part of the cache key, and is read before the scan.

**Cost.** The first keep-alive after a put with a large lease scans its keys again. A lease with keys takes one more map entry.
As in 0.2.0, the node checks the keys that it has applied, so a keep-alive can pass until the put reaches its node.

**Test.** `serving/service.TestKeepAliveChecksAKeyThatIsAttachedAfterACachedCheck`, with two mutations.
