# K981: `revert --cursor` is not refused when a later write has restored one of its keys

**Found by** a tester, on bde1430.

**How it showed.** The manual said that the command changes nothing if one of the keys has changed again. It succeeded when that later write had put back the key's earlier value.

**Cause.** The manual. The refusal keeps a revert from overwriting a later write, and this revert does not write that key. It also lets a repeated or interrupted revert succeed.

**Fix.** The manual names the exception. The behavior is unchanged, so there is no new test.
