# K1100: a key that a reader hides early offsets a delete in the condition `unchanged`

**Found by** a tester, by reading. It is what remained of [K911](K911-prefix-condition-counts-expired-keys.md), and bde1430 has it too.

**Symptom.** A distant replica listed a prefix just before a TTL there ended, and hid that key. Another client deleted a permanent key. The outdated condition held, in 24 of 24 rounds.

**Cause.** The condition finds a delete only by the number of keys. A reader counts by the upper bound of the TTL clock, and the writer by the exact clock, so the writer counted the hidden key instead of the deleted one.

**Fix.** While a counted key is within 1 s of its deadline, the count alone is no proof. The writer then also requires that the store had as many keys at the condition's cursor as it has now, and that no unsaved write deletes one.

**Rejected.** Failing every such condition during that second would refuse all of them under a prefix with a TTL that is renewed each second.

**Cost.** One count of a prefix that has a key with a TTL. During that second the condition also fails if its cursor is trimmed, or after the delete of a key that had already expired.

**Test.** `sequencer.TestKeyThatAReaderHidesEarlyDoesNotOffsetADelete`.
