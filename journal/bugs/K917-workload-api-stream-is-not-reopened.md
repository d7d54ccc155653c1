# K917: one `CANCELLED` from the Workload API ends the renewal of certificates

**Found by** an independent model tester.

**How it showed.** After the Workload API had ended one stream with that status, an agent opened no other, and refused reads once its SVID had expired. Nothing named the cause.

**Cause.** go-spiffe's `X509Source` gives up on `CANCELLED` and `INVALID_ARGUMENT`, and reports that to nobody.

**Fix.** A loop of our own watches until the source is closed. If the certificate has expired meanwhile, the handshake's error has that of the Workload API.
That source also keeps all SVIDs, which settles a lead: a workload whose first SVID is of another trust domain now presents the first one whose CA the node trusts.

**Cost.** A Workload API that refuses the very first request now fails a command at its timeout, and not at once.

**Tests.** `auth.TestWorkloadAPIIsFollowedAfterItCancelsAStream` and `auth.TestClientPresentsTheFirstSVIDThatTheNodeTrusts`.
