# K214: a concurrent revocation and replacement of two voters stop all writes

## Found by
An independent model tester of the fixes to revocation, in three of three runs with real processes.

## Symptom
With three voters, `replace-voter v2 v4` and `admin revoke` of v3 started together, and both succeeded. No write was saved until `force-quorum`
and a new certificate for v3. In sequence, the revocation is refused.

## Cause
The revocation reads the slots and probes them on any voter, and then saves an update that is conditional only on other revocations.
The replacement's check of the quorum knows of no revocation in progress.

## Rejected fixes
None was built.
- Reading the slots again after the probes only shortens the race: the voter's view lags the writer's.
- A condition on the membership covers one order. A replacement can still follow a revocation that is ordered but not applied.
- A lock around both commands on the writer covers neither a change of the writer nor a replacement that outlives its call.

## Fix
Two rules in the writer, one for each order.
- The batch of a replacement also changes the setting on which revocations of voters are conditional. A revocation that counted the voters earlier fails, and counts again.
- While a change of that setting is unapplied, the writer changes no membership. Afterwards the other slots must acknowledge a later batch, which a revoked voter cannot.

## Cost
One row in the batch of a replacement. A replacement that loses the race times out. At first it stayed pending ([K244](K244-pending-replacement-blocks-another.md)).
A writer of an earlier version has neither rule.

## Test
`node.TestRevocationIsRefusedIfAConcurrentReplacementNeedsTheVoter` and `sim.TestReplacementWaitsUntilAnEarlierRevocationIsApplied`, each with a mutation.
With real processes the revocation is now refused, and writes continue.
