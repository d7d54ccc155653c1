# K931: a corrupt journal object is found only by a restore

**Found by** a reading of the manual's limits.

**Symptom.** After one object was truncated, or confirmed and not stored, the follower reported cursors that no restore reached, until the next snapshot.

**Cause.** It read back only snapshots.

**Fix.** It reads each journal object back before it reports the cursor, and stores it again if that fails. Each listing, at least hourly, reads the objects since the previous one,
and the first reads those since the newest snapshot. Damage causes a snapshot and an alert, and the object is copied again if an endpoint has its batches.

**Cost.** Each journal object is downloaded twice, and the lag grows by one download.

**Remainder.** Damage after the second read shows only in a restore. Reading a week's journal again and again would cost terabytes a day at the peak.

**Test.** `continuous.TestJournalObjectIsReadBackAndRepaired`.
