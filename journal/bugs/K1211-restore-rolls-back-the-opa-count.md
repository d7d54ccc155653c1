# K1211: a restore rolls back an agent's number of OPAs

**Found by** a tester, by reading. It was shown only in a unit test.

**Cause.** The restored row has the count of the backup. An agent that keeps running corrects it. One that restarts before it has registered in the restored cluster does not wait for a disconnected OPA that it first served after the backup.

**Status.** Open. Keeping the count in `--data-dir` at all times would cover only agents that have one, and would make the count outlast `fleet remove`.
A complete fix lets the registration say that the row is from before a restore, so that the agent waits for `--opa-validity`. That needs a field in the row and in the status, and has not been tried.

**Test.** `opa.TestRestoreForgetsNoOPA` is expected to fail.
