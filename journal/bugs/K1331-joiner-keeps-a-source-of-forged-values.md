# K1331: a joiner stays incomplete behind a relay that forges values

**Found by** a tester of the fixes for [K1220 to K1223](K1220-K1223-gaps-in-the-signatures.md), with [a faulty proxy](../../experiments/forgery/proxy/main.go) in front of a region's only relay.

**Symptom.** The joiner refused the forged value ten times a second, and never became complete. It showed no wrong value, since reads fetched theirs from a voter.

**Cause.** A wrong value counted as a failed transfer, so the next probe made its source usable again. Only a relay copies from voters, so the joiner had no other source.

**Fix.** The joiner logs the source and fails its probes for a minute, as after a forged batch or snapshot. While a replica above it is in that state, it copies from voters too, and asks that replica for no urgent value.

Damage on an honest source's disk was the reason to leave this at first. But after a mismatch the joiner already asks again, with verification, and an honest source then omits the value. Only a mismatch in such a response counts.
It counts only from format version 5 on: in version 1, a staged index can need a dictionary that the joiner does not have yet.

**Cost.** Values can cross regions for each joiner below the forger. A source with faulty memory is avoided for a minute too. A replica can still [withhold values](../batch-signatures.md#what-remains).

**Real processes.** Behind the proxy, the joiner was incomplete after 20 s and 398 forged responses. It is now complete after 0.4 s and two.

**Tests.** `replica.TestCopyLeavesASourceOfForgedValues`, `replica.TestFetchedValueThatOnlyAParentHasMadeIsRefused`.
