# K289: `replace-voter` succeeds although the slot went to another region and address

**Found by** an independent model tester of the fix of K244, in four of four runs.

**How it showed.** The writer changed while `replace-voter B E west ADDRESS1` waited for a quorum. The command kept waiting after the quorum was back.
A second command replaced B by E in another region, and both exited with status 0.

**Cause.** The wait compared only the names, and ignored that its voter was no longer the writer.

**Fix.** The call succeeds only if the saved slot has its name, region, address and previous name. When its voter stops being the writer, it ends without a redirect,
so the CLI repeats it and treats the first attempt's outcome as unknown.

**Cost.** A command that has waited for over 5 s when the writer changes exits with status 4 at once, instead of at its timeout.

**Test.** `voter.TestReplaceVoterSucceedsOnlyForItsOwnArguments`.

**Real processes.** The first command takes effect through the new writer, and the second is refused.
