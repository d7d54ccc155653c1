# K461: an upgraded node cannot write through a writer of 0.3.0

**Found by** an independent model tester during a rolling upgrade. No release had it.

**How it showed.** An upgraded replica beside voters of 0.3.0 passed no barrier, and refused every read.

**Cause.** The fix of K380 added a nonce to each forwarded write, on the assumption that the old writer ignores unknown fields. It refuses them, so that it never saves a write that it only half understands.

**Fix.** A session sends the nonce only with `Features.HasWriteNonces`.

**Test.** `TestRollingUpgradeLosesNothingAndFailsNoCall`. It existed, and had not been run on that change.
