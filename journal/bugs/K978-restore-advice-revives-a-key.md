# K978: after a restore to an earlier state, the advice for `resume-ttls` brings back an expired key

**Found by** an independent model tester, who followed the runbook with `--to-cursor`.

**Symptom.** A key with a TTL of 25 s, which readers had seen absent, was served 40 s after its put.

**Cause.** `restore`, the command's help and the manual asked for the age of the backup. The restored TTL clock is that of the restored state, which can be days older.

**Fix.** For a directory or S3, `restore` prints the time of the restored state as the start of the outage. The help and the manual say the same.

**Rejected.** Advancing the TTL clock to the backup's end. The restored state would then depend on that end, so voters that restore one cursor while a follower runs would differ, and elect no writer.

**Tests.** `cli.TestRestoreOfAnEarlierStateMeasuresTheOutageFromThatState`. `experiments/restore/outage_advice.py` is the tester's script, changed to follow the printed advice.
