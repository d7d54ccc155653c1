# K840: `apply --wait-fleet` succeeds while an earlier revocation is unenforced

**Found by** a tester, on bde1430.

**How it showed.** One run deleted a rule while its agent was down, and exited with 6. The next run also changed a key that this agent does not hold, and exited with 0.

**Cause.** A push was confirmed only for its own keys. Only a run without changes, or in parts, confirmed the prefix.

**Fix.** `apply` and `revert` always confirm the prefix. The push still asks for its own confirmation first, so that an unknown region is refused before anything is written. That costs one more confirmation.

**Test.** `cli.TestApplyConfirmsTheRevocationOfAnEarlierRun`.
