# K955: large schemas displace revocations from the audit trail

**Found by** a model tester, as a lead from one run, and confirmed by the test below.

**How it showed.** After 36 `schema set` commands of 60 KB, the trail lacked the same administrator's revocation, although it keeps about 10,000 such entries.

**Cause.** An entry holds the whole schema, and shared 2 MiB with revocations and settings.

**Fix.** Schemas have a category of their own. Setting an unchanged schema adds no entry. The previous release lists the new category, and only does not trim it.

**Cost.** The trail can take 10 MiB instead of 6, with the category for the locks of [K859](K859-revoked-client-keeps-its-locks.md).

**Test.** `cli.TestLargeSchemasDisplaceNoRevocationFromTheAuditTrail`.
