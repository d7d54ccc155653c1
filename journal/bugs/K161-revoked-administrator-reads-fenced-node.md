# K161: a revoked administrator can back up a fenced node

## Found by
An independent model tester of the operator's tools, on the commit that added format version 3.

## Symptom
`admin revoke` exited with 0 beside a fenced replica, from which that administrator then copied every key with `backup --allow-stale`.

## Cause
A fenced node exempts administrators by the revocations that it last received, but counted as enforcing the new one.

## Fix
With TLS, a fenced node exempts only the administrators whose key is in `recovery.pem` in its data directory. Whoever can write that file
has the data anyway, so a restore after the loss of the voters stays possible.

A fenced replica also exempted every voter's key, although voters catch up only from voters. It now needs that file for a voter's key too.

At first it stayed open for a voter's key on a fenced voter. Fenced voters must copy from each other to regain a quorum, and cannot know of a revocation that they
missed. Such a voter sees the same messages in two cases: a valid voter needs its data to form a quorum, or a thief sends them with that voter's revoked key.
Refusing both would keep a cluster with a bound from recovering without an operator. The revocation of a voter or an administrator exits with status 6 while a fenced node is in the roster.

That argument missed that a catch-up is of use only beside a quorum. A fenced voter now serves a voter's key only while it is connected to a quorum in which no log but the caller's
has a batch that its own lacks, and its own log, applied or not, does not revoke the key. The most advanced voter always qualifies, so the cluster recovers by itself.
A thief that also sends reports can be one member of that quorum. With four or six voters, another member has the revocation. With three or five, none need have it.

## Rejected and failed attempts
The first fix was only status 6. A fenced node leaves the roster some seconds later, and the command then cannot know of it.

A fenced voter could dial the caller's slot, and require the same key there. That was not built: it does not stop a compromised voter machine, and it would block
the catch-up of voters that have moved to other addresses.

## Cost
The backup of a fenced node needs access to its disk. `admin revoke` can exit with status 6 where it succeeded before.

## Test
`TestFencedNodeDoesNotConfirmTheRevocationOfAnAdministrator` in `internal/cli`, which fails under its mutation.
`TestFencedNodeIsCopiedOnlyByAReplicaInItsRecoveryFile` in `internal/node` ends with the voter's key on a voter, which is refused, and has a mutation.
`TestFencedReplicaIsNotCopiedWithAVoterKey` has a mutation.

## Real processes
The tester's case and its control pass. The script was changed to accept status 6 from `admin revoke`, and to check that another
administrator, listed in the file, gets a backup.

A voter's key opened a snapshot of a fenced replica before the second fix, and is refused after it.

## Remainder
A second model reader agrees that three or five voters cannot close it: the thief and the voters that missed the revocation send exactly what a recovering quorum sends. The fault model states it.
