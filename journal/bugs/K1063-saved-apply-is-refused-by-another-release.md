# K1063: in a rolling upgrade, a saved `apply` is reported as refused

**Found by** a tester of the fix of [K1016](K1016-applies-mix-beside-an-ignored-key.md), who dropped the response of a push. It was never released.

**How it showed.** Beside an ignored key, the retry on a node of the other release was refused for a reused request ID. The command exited with 3, "nothing was changed", in 8 of 8 runs.

**Cause.** A current node turns `excluded_keys` into several conditions, and an earlier one ignores the field. So one request has two fingerprints.

**Fix.** The client reports that refusal of a retry with excluded keys as an unknown outcome. An `apply` of up to 1,000 changes sends excluded keys only after its condition has failed once, so ignored keys that do not change leave its retries resolvable.

**Rejected.** Removing the field brings K1016 back. The writer computes the fingerprint and may run the earlier release, so the two forms cannot be given the same one.
Nor can a current node alone report the refusal as unknown: if the retry reaches the earlier node, that release's code answers. So no complete fix exists while 0.4.0 runs.

**Cost.** One more push and comparison beside a changing ignored key. While releases are mixed, a lost response can then end in exit status 4. A program that sets the field without the Go client must interpret the code itself, as the field's comment says.

**Test.** `client.TestRetryWithExcludedKeysOnAnotherReleaseIsUnknown`.
For other programs, `native.TestRetryThatLosesItsExcludedKeysRepeatsTheOutcome` is expected to fail. It imitates the earlier node by omitting the field.
