# K792: the audit trail shows a purge as binary data

**Found by** an independent model tester, with real processes. No release had the bug.

**How it showed.** `admin purge-history` appeared as `"history-purge-cursor" = "\xee\x01"`, and `admin resume-ttls` likewise.

**Cause.** The entry quoted the value of the setting's row, which these two settings encode as varints.

**Fix.** The entry has the cursor of the purge, or the total downtime.

**Test.** `sequencer.TestAuditEntryDecodesBinarySettings`.
