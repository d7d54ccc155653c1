# K833: a restarted OPA confirms in the place of a paused one

**Found by** a model tester, who paused one of two OPAs, and restarted the agent and then the other OPA.

**Symptom.** The confirmation succeeded, and the paused OPA allowed the revoked user when it resumed.

**Cause.** The new process replaced the first entry without a connection, which was that of the paused OPA. The entry of its dead predecessor counted as the second OPA.

**Fix.** A missing OPA is forgotten only once enough others are proven to have run together. [What an agent takes as proof](../agent-proofs.md) has the argument and the cost.

**Tests.** `opa.TestRestartedOPADoesNotStandInForAnother` and `opa.TestUncountedOPAReplacesNoneWhoseBundleIsValid`. `opa.TestNoOPAEverEnforcesLessThanTheAgentHasAcknowledged` now also closes the connections of running OPAs.
`test.TestFaultOfOneOfTwoOPAsFailsTheConfirmation` now passes `--opa-count`, since its restart of OPA would otherwise take 30 s.
