# K844: the restore runbook leads to a false confirmation

**Found by** an independent model tester, who followed it with TLS and an agent that was newer than the backup.

**Symptom.** `put --wait-fleet` exited with 0 while that agent's file had the discarded value.

**Cause.** The runbook removed `replicas-before-restore` before `permissions approve`. That removal attests that replicas and agents have registered again, which none can before the approval.

**Fix.** The cluster refuses the removal during the review, and the runbook has it last. Revocations before the approval pass `--wait-fleet=false`: nobody but the reviewer is admitted then.

**Tests.** `cli.TestRestoredClusterAdmitsOnlyItsReviewerUntilTheApproval` requires the refusal. Three calls in `test` had the old order, and now have the new one.
`experiments/restore/review_order.py` is the tester's script with the new runbook.
