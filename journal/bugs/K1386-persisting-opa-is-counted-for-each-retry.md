# K1386: beside a rejected module, an OPA with `persist` is counted once for each retry

**Found by** a tester's random faults, on 10bfdb47. It was never released.

**How it showed.** An agent restarted, and its OPA crashed before it had reported to the new process. `tidemark_agent_opas` then grew each second, and after another restart the agent expected that many for good. No answer was wrong.

**Cause.** The dead OPA's entry had no label yet, and took that of the new OPA, which reported the same persisted revision. So the new OPA's rejections vacated no entry, and each retry without an ETag became another one.

**Fix.** An entry without a connection takes a label only from a report of one of this process's bundles.

**Rejected.** Saving an OPA with an unreported first bundle only as a holder, so that no miscount lasts. A restarted agent would then forget such an OPA at its bundle's expiry, which is too early for a rule without `data.tidemark.valid`.

**Test.** `opa.TestOPAThatRestartsWithAPersistedBundleAndRejectsTheNextCountsOnce`.
