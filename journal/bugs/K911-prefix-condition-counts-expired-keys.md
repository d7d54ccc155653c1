# K911: the condition `unchanged` counts expired keys

**Found by** a tester, on bde1430.

**How it showed.** While 200,000 expired keys awaited their deletes, a current condition on a prefix with one of them was refused. After another client had deleted a key there, the outdated condition held.

**Cause.** The writer dropped expired keys only up to the first unexpired one, which decides a comparison. A condition on the key count also counted those after it.

**Fix.** Such a condition visits all its keys. It leaves out the expired ones, and is refused if one is suspended. A revert's plan, which had matched the writer's count, leaves them out too.

**Test.** `sequencer.TestKeyCountLeavesOutExpiredKeysAndDependsOnSuspendedOnes`.
