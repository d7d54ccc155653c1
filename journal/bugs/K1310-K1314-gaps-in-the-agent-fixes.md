# K1310 to K1314: gaps in the agent's fixes

**Found by** a reviewer, on e3349186, with real processes.

## K1314 and K1311: an OPA that starts during an outage confirms for an earlier one

**How it showed.** An OPA was paused. Its agent, with `--allow-stale`, restarted while it was cut off, and a second OPA started. After the outage `delete --wait-fleet` exited with 0, and the first OPA allowed the revoked user. K1311 needs a second restart.

**Cause.** Equal counts were taken for the same OPAs. In K1314 the mirror and the agent ignored the journal's count at the registration unless it was greater than their own.
In K1311 a process that had never read the journal's count saved a local one without it, and the successor took the maximum of both.

**Fix.** Any count in the row drops the earlier activation, and the agent inherits it as soon as it has read it. A local count that is saved before then makes the successor wait for the expiry.
A sum of both counts would have needed another field in the file, since a local count that is saved later includes the journal's.

**Cost.** Without `--opa-count`, confirmations fail for `--opa-validity` after the restart of an agent that has served an OPA, has not yet registered, and has run for less than that duration.

**Tests.** `opa.TestOPAThatStartsDuringAnOutageDoesNotConfirmForAnEarlierOne` and `mirror.TestLateRegistrationConfirmsNothingPastTheConsumersOfAnEarlierProcess`.

## K1312: a restart replaces a valid bundle by an invalid one

**How it showed.** Behind a round trip of 1.3 s, beside steady expiries, OPA denied everyone for 1.3 s after each restart of its agent.

**Cause.** While a TTL of the first view is unknown, the snapshot has no safe time. The agent offered it anyway.

**Fix.** Such a snapshot is not offered before the OPA's bundle has expired. Giving it the earlier bundle's validity would be wrong, since it can contain a key that has ended.

**Cost.** If an agent restarts while TTLs are suspended, OPA keeps its bundle for up to `--opa-validity`, as beside an agent that is down. Confirmations fail meanwhile.

**Test.** `opa.TestSnapshotWithoutASafeTimeReplacesNoValidBundle`.

## K1313: on a full volume, an early deletion keeps every expired file

**How it showed.** A put failed with `ENOSPC`, and a temporary key was deleted. The file of another key still existed 10 s after its TTL.

**Cause.** The deleted key's file [becomes permanent](K834-invalid-key-keeps-an-expired-file.md), which is another mode, so the agent wrote its value again. That failed the whole removal.

**Fix.** The agent links the existing file, and changes its mode. The retired trees share that mode, which only the agent interprets.

**Test.** `files.TestChangeOfATTLWritesNoValueAgain`.

## K1310: an upgrade step adds a second agent

**How it showed.** The changelog advised `--data-dir` for an agent with `--allow-stale`. That changes its identity, and the former entry failed every confirmation.

**Fix.** The step now includes the removal of that entry.
An empty data directory does not adopt the derived identity: two agents with equal host names and addresses, which only their directories tell apart, would then share one entry.

**Test.** `test.TestConfirmationsSucceedAfterTheUpgradeStepThatAddsADataDirectory` runs the `fleet` commands of that step, and fails with the earlier text.
