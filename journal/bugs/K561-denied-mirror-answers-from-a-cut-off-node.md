# K561: a denied mirror answers again from a node that is cut off

**Found by** an independent model tester, who read the two paths of a denial and reproduced it on a cluster with TLS.

**Symptom.** A grant is withdrawn while a mirror with `AllowStale` has no stream. The mirror reconnects, is denied, and fails its reads.
It then reaches a node that is cut off, and answers again for as long as that lasts. A mirror that had a stream at the withdrawal does not.

**Cause.** `denial_index` keeps a lagging node from accepting the mirror, but only a running stream gets one. A new stream is refused with a status.

**Fix.** After any denial, reads resume only once a node has proved a safe time after it. That node has the withdrawal, and has still accepted the mirror.
An index in the status would not cover a revoked certificate, which is refused before the call reaches the hub.

**Test.** `mirror.TestDenialEndsOnlyWithALaterSafeTime`.
