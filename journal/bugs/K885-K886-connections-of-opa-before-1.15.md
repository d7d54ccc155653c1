# K885, K886: OPA before 1.15 is counted many times, and exhausts the connections

**Found by** a model tester, who ran OPA 1.14.1. It opens a connection for each request, and keeps it for 90 s.

**Symptoms.** An OPA that rejected its first bundle was counted as 15, so confirmations failed after the correction (K885). With a busy prefix, the agent refused all requests after 40 s (K886).

**Cause.** The agent recognized an OPA without an ETag by its connection, and closed no idle connection.

**Fix.** Each report of a rejected first bundle frees one entry, which the next poll without an ETag continues. That poll waits up to 500 ms for the report.
The agent keeps 32 idle connections of OPAs and two more for each OPA. Beyond that it closes the oldest one that is not that of an OPA's latest poll. After 85 s under load it had 44 descriptors.

**Cost.** If the report of a rejection is lost, confirmations wait until that bundle has expired.

**Tests.** `opa.TestOPAThatRejectsItsFirstBundleCountsOnce`, `opa.TestRepeatedRejectionDoesNotEndTheWaitForAnotherFirstBundle` and `opa.TestIdleConnectionsOfAnOPAAreBounded`.
