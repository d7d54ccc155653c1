# K1401: random loss gives the warning `UDP is throttled`

**Found by** [a tester](../newcomer-check.md), with 25% loss.

**Symptom.** On three voters at 15 writes/s, the warning appeared within 4 s of a loss of 10% or 25%, and not in 25 s at 5%. It ended within 5 s of the fault. The manual's only remedy was to remove a limit on UDP.

**Cause.** Heavy loss without a queue is the sign of a policer, so the path adds TCP. That part of the warning is true, but the node cannot know the reason for the loss.

**Fix.** The warning ends with `UDP is throttled or lossy`, and the manual names both causes. The transport is unchanged.

**Test.** None, since only text changed.
