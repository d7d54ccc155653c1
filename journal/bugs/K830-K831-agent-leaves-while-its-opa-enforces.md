# K830, K831: an agent leaves the fleet while its OPA still enforces

**Found by** a model tester, who stopped agents beside an OPA with `persist: true` (K830), and after a pause of 13 s (K831).

**Symptom.** The agent deregistered on SIGTERM. A revocation was then confirmed, and OPA allowed the user: after its restart from the persisted bundle, or without ever having stopped.

**Cause.** The agent took a poll that the client had closed for the end of OPA, and the end of OPA for the end of its policy.

**Fix.** The inference is removed. An agent deregisters only with `--deregister-on-stop`, or if it has no files, has served no OPA, and has no OPA in its entry. It closes its listeners before it decides.
[What an agent takes as proof](../agent-proofs.md) has the options and the cost.

**Test.** `test.TestFaultOfAnAgentFailsTheConfirmation`. Its last step asserted the earlier behavior, and now requires the failure, and success after `fleet remove`.
