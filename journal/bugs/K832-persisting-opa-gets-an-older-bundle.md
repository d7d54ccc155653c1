# K832: a persisting OPA receives an older bundle

**Found by** a model tester, who restarted OPA and an agent with `--allow-stale` whose replica was cut off.

**Symptom.** OPA loaded its persisted bundle of cursor 5, activated the agent's bundle of cursor 4, and allowed a revoked user.

**Cause.** After loading a persisted bundle, OPA sends no ETag, and it reports the revision only after its first poll has ended. The agent's guard waited for no report.

**Fix.** A registered agent has every write that an earlier process delivered. Until then, a poll without an ETag gets status 304 with a probe ID as its ETag, which makes OPA report.
A report names no probe, so a round of probes counts as answered once as many OPAs have reported. An unanswered round starts again after 1 s.

**Cost.** An OPA that polls periodically, beside an agent that starts while it is cut off, gets its first bundle one interval later.

**Tests.** `opa.TestUnregisteredAgentServesOnlyOPAsThatHaveReported` and `opa.TestProbeOfAnOPAThatEndsDoesNotBlockTheNext`.
