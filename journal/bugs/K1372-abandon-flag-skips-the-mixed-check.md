# K1372: beside a voter of 0.4.0, `--abandon-history` for a dead voter also loses a running one's history

**Found by** a tester who read the fixes of [K1180](K1180-abandon-history-waives-every-check.md) and [K1320](K1282-K1320-earlier-writer-removes-the-history.md).

**Symptom.** `set-voters --abandon-history` removed a dead voter and the running holder of the oldest history. The change waited for the holder. After a handover to a voter of 0.4.0 it completed, and 26 of 100 changes remained.

**Cause.** The flag skipped the refusal of changes that must wait in a mixed cluster, although it waives the wait only for the dead voter.

**Fix.** That refusal uses the same abandoned voters as the wait. The tester's command is now refused, and all 100 changes remain.

**Cost.** In a mixed cluster, remove the dead voter and the running one in separate commands.

**Test.** `consensus.TestAbandonsHistoryStartsNoWaitBesideAVoterOfThePreviousRelease`.
