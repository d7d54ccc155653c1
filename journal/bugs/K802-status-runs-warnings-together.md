# K802: `status` prints several warnings as one sentence

**Found by** an independent model tester, who ran `tidemark status` during packet loss.

**Symptom.** `[the path to A uses TCP, because UDP is throttled the path to B uses TCP, ...]`.

**Cause.** The text output used Go's default format for a slice.

**Fix.** The warnings are joined with ` | `. The JSON output is unchanged.

**Test.** `cli.TestStatusSeparatesWarnings`.
