# K571: a manager displaces other managers' audit entries

**Found by** a model's review of the fix of [K483](K483-manager-displaces-the-audit-trail.md), and confirmed by an independent model tester.

**Symptom.** After 64 changes of 32 KiB by the manager of `shop/`, the audit trail lacks an earlier change by the manager of `billing/`. A manager can displace its own earlier entries in the same way.

**Cause.** All managers share the 2 MiB of one category.

**Status.** Open. Administrators' entries, revocations and settings are not affected, and the voter that takes a command also logs it. A fix needs a share for each manager.

**Test.** `audit.TestManagerDisplacesNoEntryOfAnotherManager` is expected to fail.
