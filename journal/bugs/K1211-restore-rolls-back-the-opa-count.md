# K1211: a restore rolls back an agent's number of OPAs

**Found by** a tester, by reading. It was shown only in a unit test.

**Cause.** The restored row has the count of the backup. An agent that keeps running corrects it. One that restarts before it has registered in the restored cluster does not wait for a disconnected OPA that it first served after the backup.

**Status.** Open. Keeping the count in `--data-dir` at all times would cover only agents that have one, and would make the count outlast `fleet remove`.
A complete fix lets the registration say that the cluster was restored, so that the agent waits for `--opa-validity`. That needs a new field, and has not been built.

**Failed attempt.** The restore could give each agent's row the greatest surplus, which needs no new field. In the unit tests' model, the restarted agent then waited for the expiry, and recovered.
It still confirmed falsely if the backup lacked its row. And an agent of 0.4.0 would read that count as 65,536,000 OPAs, and fail every confirmation after a restore. It was not kept.

**Test.** `opa.TestRestoreForgetsNoOPA` is expected to fail.
