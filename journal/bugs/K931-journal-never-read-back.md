# K931: a corrupt journal object is found only by a restore

**Found by** a reading of the manual's limits.

**Symptom.** After one object was truncated, or confirmed and not stored, the follower reported cursors that no restore reached, until the next snapshot.

**Cause.** It read back only snapshots.

**Fix.** It reads each journal object back before it reports the cursor, and stores it again if that fails. Each listing, at least hourly, reads the objects since the previous one,
and the first reads those since the newest snapshot. Damage causes a snapshot and an alert, and the object is copied again if an endpoint has its batches.

**Cost.** Each journal object is downloaded twice, and the lag grows by one download. `experiments/backuplag` ran for 10 s at 3,000 writes/s, alternately,
with four voters and SeaweedFS 20 ms away, on three cores:

| Follower | Lag p50 | Lag max | Its CPU time |
|---|---|---|---|
| bde1430 | 0.69, 0.71, 0.68 s | 1.38, 1.38, 1.32 s | 1.35, 1.21, 1.21 s |
| With the read | 0.77, 0.79, 0.79 s | 1.45, 1.54, 1.47 s | 1.45, 1.44, 1.44 s |

**Remainder.** Damage after the second read shows only in a restore. Reading a week's journal again and again would cost terabytes a day at the peak.

**Test.** `continuous.TestJournalObjectIsReadBackAndRepaired`.
