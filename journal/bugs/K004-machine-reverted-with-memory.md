# K4: a machine that is reverted with its memory forgets its acknowledgements

**Found by** an independent model audit of the voters, by reading. It was not run under a hypervisor.

**Cause.** The snapshot restores the disk, the resume record and the boot ID together, so the incarnation continues.

**Partly fixed** in 6146573. The voter exits if the hypervisor's generation counter has changed, or if a peer echoes a report that it does not remember; see [voter identity](../voter-identity.md#a-machine-that-is-reverted-with-its-memory).
The tests are `voter.TestSnapshotOfTheMachineEndsTheIncarnation` and `consensus.TestRevertedMachineHaltsWhenAPeerRemembersMore`.

**It stayed open** without that counter. A and B save a write while C is cut off. B is reverted and then reaches only C. Both are in exactly the state in which A had crashed before the write,
where they must elect a writer. Only the wall clock differs, and it may step by any amount. A fix needs state outside the machine, or elections that include every voter.

`deploy/compose.yaml` passes the device only if the operator uncomments it, since a container does not start if a listed device is absent. That was not run.

**Second reading.** A model reader who did not write that argument agrees with it. B's memory and disk are restored, and C has received nothing since the snapshot, so no message between them can differ.
The closed connections also occur in a partition. A jump of a hardware clock is no evidence, because a hypervisor may restore that clock too, and a pause, which must cost no admission, shows the same jump.
Requiring every voter in each write would work as well as requiring all in elections, and both stop writes when one region is lost.
With the counter, a snapshot between its check and the sending of a cycle's messages is harmless: those messages repeat what was true at the snapshot, and the next cycle halts.

**Third reading.** Another model reader looked for a refusal. B would have to require an admission after every lost connection or pause, so the crash of A would stop writes while B and C are intact. No fix is left to try.

**Fixed** for four and six voters. All three readings assumed that two quorums share one voter, and missed that a reverted writer also forks its epoch. See [the design](../reverted-voter.md).
The argument still holds for three and five voters, which `init` refuses unless the operator waives the protection.
The tests are in `consensus/revert_test.go` and `forward/revert_test.go`, with the mutations of `test/mutation/revert.go`, and `sim.TestRevertSeeds`.
