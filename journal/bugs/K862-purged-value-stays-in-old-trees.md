# K862: a purged secret stays in an agent's old trees

**Found by** a model tester, who deleted a key, purged the history and searched the output directory.

**Symptom.** The value stayed in `DIR/.trees` until the agent's keys had changed three more times.

**Cause.** A retired tree was updated only when its turn came again.

**Fix.** One second after the latest switch, the agent renames each retired tree and removes the files that the current one lacks. With more frequent switches, their turns come within about 3 s.

**Test.** `files.TestRetiredTreesLoseDeletedAndReplacedValues`.
