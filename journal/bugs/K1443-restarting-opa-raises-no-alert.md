# K1443: an OPA that rejects every bundle and restarts often raises no alert

**Open in part. Found by** a reviewer of the fix of [K1390](K1390-starting-agent-hides-a-stalled-one.md).

**How it showed.** An OPA rejected a module and was restarted every 40 s, under two writes a second. Every confirmation failed, and no alert fired in 8 minutes.

**Cause.** Without `--opa-count`, the agent does not wait for a disconnected OPA that has activated nothing. Until the next one connects, it has no consumer and acknowledges every change.
A voter that receives that report counts the pending index from the next OPA's start, and `TidemarkAgentStalled` needs an index that is constant for 5 to 7 minutes. After an immediate restart only some voters receive the report, so in another run the alert did fire.

**First fix.** A change of the agent's row keeps the index while the agent has activated nothing. That covers an OPA which sends no status, but not this case.

**Rejected without an attempt.** Keeping the index across every change of the row would bring K1390 back for each restart of a healthy OPA, and the metric would still be 0 between two OPAs.
The alert needs another signal, such as a count of rejections.

**Test.** `agenthost.TestOldestPendingIndexStaysAcrossTheRestartOfARejectingOPA` is expected to fail.
