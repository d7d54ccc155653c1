# K1380: an agent that goes back to 0.4.0 expects 1,000 OPAs

**Found by** a tester, on 10bfdb47. The fix of [K1120](K1120-K1121-K1126-K1210-restart-forgets-an-opa.md) caused it.

**How it shows.** An agent without `--opa-count` was replaced by 0.4.0 within `--opa-validity` of its upgrade, or of a restart of its OPA. It refused that OPA with status 429, and failed every confirmation.
It then saved 1,000 as its count, which the next upgrade inherited. No answer is wrong.

**Cause.** The surplus is in the upper bits of the journal's count, which 0.4.0 reads as one number.

**Status.** Open. With `--opa-count`, either release ignores the count and replaces it, and the manual now requires that flag for going back.
No encoding helps: 0.4.0 gives every value of that field a meaning, and its nodes drop any other field when they rewrite the row. Saving no surplus brings back the false confirmations of K1120, which are worse.

**Test.** `opa.TestEarlierReleaseCanReadTheCountAfterARestartOfOPA` is expected to fail.
