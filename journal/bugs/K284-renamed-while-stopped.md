# K284: a replica that was renamed while stopped never regains its stale start

**Found by** an independent model tester of the fix of [K232](K232-renamed-certificate-leaves-expired-entry.md). The last release has it too.

**How it showed.** A `--serve-stale` replica got a certificate with another name while it was stopped, and the operator removed its earlier entry. At its next start, cut off, it refused reads. It then left one more expired entry.

**Cause.** The process registered at a private location, which no successor inherits. It returned to the usual one only if its name had changed while it ran.

**Fix.** A process returns to its usual location once another certificate's row has left it. One that a clone has replaced still stays away, or the clone's next start would replace it again.

**Limits.** Only an operator can remove the earlier entry, because the node no longer has that certificate. No voter can tell that both entries stand for one directory, so the command asks for `--data-erased`. The manual now says so.

**Cost.** Two more roster updates.

**Test.** `roster.TestMemberRenamedWhileStoppedReturnsToItsUsualLocation`.

**Real processes.** In the tester's case the replica now answers after its start in a partition, and leaves no expired entry. One run.
